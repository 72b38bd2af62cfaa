package io.wimbrel.codec;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.InputStream;
import java.security.MessageDigest;
import java.util.HexFormat;
import java.util.Objects;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * Pins piece format 2. An independent implementation of docs/formats/piece.md produced the stored
 * pieces and the digests.
 */
class StoredPiecesTest {
  private static final long CHUNK_ID = 0x0123456789abcdefL;
  private static final byte[] KEY =
      new MasterKey(1, createBytes(32))
          .unwrapKey(
              CHUNK_ID,
              HexFormat.of()
                  .parseHex(
                      "5dbc828cc3d00b1a78cf367a396f7fa7cecbdc34eb24e3e201e73a8f6f9961c17fbf3d60a062b713"));
  private static final ChunkCodecFactory FACTORY = new ChunkCodecFactory(ProductMatrixCode.SCHEME);

  @Test
  void readsAndRepairsStoredPieces() throws Exception {
    ChunkCodec codec = FACTORY.createProductMatrixCodec(CHUNK_ID, KEY, 1000);
    long storedMask = 0x1_0108_2410_2409L;
    byte[][] pieces = new byte[49][];
    try (InputStream input =
        Objects.requireNonNull(getClass().getResourceAsStream("format-2-pieces.bin"))) {
      for (int index : PieceMasks.toIndexes(storedMask)) {
        pieces[index] = input.readNBytes(codec.getLayout().getSealedBytes());
      }
      assertThat(input.read()).isEqualTo(-1);
    }
    var download = new MemoryDownload(codec, pieces, storedMask);
    byte[] plaintext = new byte[1000];
    download.readRange(0, plaintext.length, plaintext);
    assertThat(plaintext).isEqualTo(createBytes(1000));
    assertThat(download.rebuildPieces(new RepairGoal(1L << 17))[17])
        .isEqualTo(codec.encodePieces(plaintext, 1L << 17)[17]);
  }

  @ParameterizedTest
  @CsvSource({
    "1, 7c90d85de2fb147a9937dff40d1237d4399584b5802bad901328f5ff4cc75653",
    "655361, 124554095d609009778cf143ae5583ca9fc9591a1b5f70d25dad34bb9aee44f5",
    "1474560, 909486bece34c08176c30f55c378ab17b6ca51e109be70b4fe44544e7925fadb",
    "1474561, 926c30b725233647bb07b07d210ea5a398af6403fb7c4d9ecb71de5bdb146704",
    "7864320, 1476dbfbbc6987ae8825b6b0d71fd4e82139ac4e73851def55e421dc57930694"
  })
  void encodesTheSameBytes(int chunkLength, String expectedDigest) throws Exception {
    MessageDigest digest = MessageDigest.getInstance("SHA-256");
    ChunkCodec codec = FACTORY.createProductMatrixCodec(CHUNK_ID, KEY, chunkLength);
    for (byte[] piece : codec.encodePieces(createBytes(chunkLength), (1L << 49) - 1)) {
      digest.update(piece);
    }
    assertThat(HexFormat.of().formatHex(digest.digest())).isEqualTo(expectedDigest);
  }

  private static byte[] createBytes(int length) {
    byte[] bytes = new byte[length];
    for (int index = 0; index < length; index++) {
      bytes[index] = (byte) (index % 251);
    }
    return bytes;
  }
}
