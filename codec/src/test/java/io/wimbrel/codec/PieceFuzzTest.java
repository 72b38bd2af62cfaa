package io.wimbrel.codec;

import static org.assertj.core.api.Assertions.assertThat;

import com.code_intelligence.jazzer.api.FuzzedDataProvider;
import com.code_intelligence.jazzer.junit.FuzzTest;
import java.util.Arrays;

class PieceFuzzTest {
  private static final ChunkCodecFactory CODECS = new ChunkCodecFactory(new ErasureScheme(2, 3));

  @FuzzTest(maxDuration = "30s")
  void opensOnlyTheUnchangedPieceAtItsOwnIndex(FuzzedDataProvider data) {
    ReedSolomonCodec codec =
        CODECS.createReedSolomonCodec(
            7, new byte[ChunkCodecFactory.KEY_BYTES], data.consumeInt(1, 300_000));
    byte[] sealed = new byte[codec.getLayout().getSealedBytes()];
    codec.getCipher().sealPiece(0, sealed);
    int pieceIndex = data.consumeInt(0, 1);
    byte[] received =
        Arrays.copyOf(
            sealed, data.consumeBoolean() ? data.consumeInt(0, sealed.length + 50) : sealed.length);
    while (received.length > 0 && data.remainingBytes() > 0) {
      received[data.consumeInt(0, received.length - 1)] ^= data.consumeByte();
    }
    boolean authentic = pieceIndex == 0 && Arrays.equals(received, sealed);
    assertThat(codec.getCipher().openPiece(pieceIndex, received) != null).isEqualTo(authentic);
  }
}
