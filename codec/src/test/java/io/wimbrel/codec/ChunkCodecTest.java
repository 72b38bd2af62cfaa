package io.wimbrel.codec;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.Random;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.zip.CRC32C;
import javax.crypto.Cipher;
import javax.crypto.Mac;
import javax.crypto.spec.GCMParameterSpec;
import javax.crypto.spec.SecretKeySpec;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ChunkCodecTest {
  private static final ErasureScheme SCHEME = new ErasureScheme(2, 4);
  private static final byte[] SALT = {1, 2, 3};
  private static final long CHUNK_ID = 42;

  private final ChunkCodecFactory factory = new ChunkCodecFactory(SCHEME);
  private final MasterKey masterKey = new MasterKey(1, new byte[32]);
  private final byte[] chunkKey = masterKey.deriveChunkKey(SALT);

  @ParameterizedTest
  @ValueSource(ints = {1, 128, 65_519, 65_520, 65_521, 131_056, 300_001})
  void opensWholePiecesAndRanges(int payloadBytes) throws ChecksumMismatchException {
    ReedSolomonCodec codec = factory.createReedSolomonCodec(CHUNK_ID, chunkKey, 2 * payloadBytes);
    PieceFormat format = codec.getLayout();
    byte[] plaintext = createPlaintext(2 * payloadBytes);
    byte[] piece = sealFirstPiece(codec, plaintext);
    Random random = new Random(payloadBytes);
    for (int iteration = 0; iteration < 20; iteration++) {
      int start = random.nextInt(payloadBytes);
      int end = iteration == 0 ? payloadBytes : random.nextInt(start, payloadBytes) + 1;
      FrameRun run = format.locatePlaintext(start, end).getFirst();
      byte[] sealedFrames =
          Arrays.copyOfRange(
              piece,
              format.getFrameOffset(run.firstFrame()),
              format.getFrameOffset(run.endFrame()));
      var frames = new ReceivedFrames();
      frames.addRun(run, codec.openFrames(run, sealedFrames));
      byte[] output = new byte[end - start];
      codec.decodeRange(frames, new DownloadPlan(List.of(run), 0, 0), start, end, output);
      assertThat(output).isEqualTo(Arrays.copyOfRange(plaintext, start, end));
    }
    piece = codec.getCipher().openPiece(0, piece);
    assertThat(Arrays.copyOfRange(piece, format.getPayloadOffset(), piece.length))
        .isEqualTo(Arrays.copyOf(plaintext, payloadBytes));
  }

  /**
   * Overlapping input and output must also be correct once the cipher's intrinsics are compiled.
   */
  @Test
  void sealsInPlaceAfterCompilation() {
    for (int iteration = 0; iteration < 30_000; iteration++) {
      int length = iteration % 300 == 0 ? 280_000 + iteration : 1 + iteration % 4000;
      ReedSolomonCodec codec = factory.createReedSolomonCodec(CHUNK_ID, chunkKey, length);
      byte[] expected = createPlaintext(codec.getLayout().getSealedBytes());
      byte[] piece = expected.clone();
      codec.getCipher().sealPiece(0, piece);
      piece = codec.getCipher().openPiece(0, piece);
      int offset = codec.getLayout().getContentOffset();
      assertThat(Arrays.mismatch(piece, offset, piece.length, expected, offset, piece.length))
          .isEqualTo(-1);
    }
  }

  @Test
  void followsTheDocumentedFormat() throws Exception {
    byte[] piece =
        sealFirstPiece(factory.createReedSolomonCodec(CHUNK_ID, chunkKey, 2), new byte[] {5, 7});
    Mac mac = Mac.getInstance("HmacSHA256");
    mac.init(new SecretKeySpec(new byte[32], "HmacSHA256"));
    mac.update("wimbrel piece key v1".getBytes(StandardCharsets.US_ASCII));
    Cipher cipher = Cipher.getInstance("AES/GCM/NoPadding");
    cipher.init(
        Cipher.DECRYPT_MODE,
        new SecretKeySpec(mac.doFinal(SALT), "AES"),
        new GCMParameterSpec(128, piece, 5, 12));
    cipher.updateAAD(HexFormat.of().parseHex("01000000000000002a000000020000000000000000"));

    ByteBuffer expected = ByteBuffer.allocate(17);
    // The values of the polynomial 5 + 2x at 0 to 3.
    for (int payload : new int[] {5, 7, 1, 3}) {
      CRC32C checksum = new CRC32C();
      checksum.update(payload);
      expected.putInt((int) checksum.getValue());
    }
    assertThat(piece).startsWith(1, 0, 0, 0, 1);
    assertThat(cipher.doFinal(piece, 17, piece.length - 17))
        .isEqualTo(expected.put((byte) 5).array());
  }

  @Test
  void rejectsEveryFlippedBitAndEveryOtherLength() {
    ReedSolomonCodec codec = factory.createReedSolomonCodec(CHUNK_ID, chunkKey, 100);
    byte[] piece = sealFirstPiece(codec, createPlaintext(100));
    for (int bit = 0; bit < piece.length * 8; bit++) {
      byte[] damaged = piece.clone();
      damaged[bit / 8] ^= (byte) (1 << (bit % 8));
      assertThat(codec.getCipher().openPiece(0, damaged)).as("bit %d", bit).isNull();
    }
    for (int length = 0; length < piece.length + 5; length++) {
      assertThat(codec.getCipher().openPiece(0, Arrays.copyOf(piece, length)) != null)
          .isEqualTo(length == piece.length);
    }
  }

  @Test
  void rejectsOtherIndexChunkSaltOrLength() {
    ReedSolomonCodec codec = factory.createReedSolomonCodec(CHUNK_ID, chunkKey, 100);
    byte[] piece = sealFirstPiece(codec, createPlaintext(100));
    assertThat(codec.getCipher().openPiece(1, piece.clone())).isNull();
    assertThat(
            List.of(
                factory.createReedSolomonCodec(CHUNK_ID + 1, chunkKey, 100),
                factory.createReedSolomonCodec(
                    CHUNK_ID, masterKey.deriveChunkKey(new byte[3]), 100),
                factory.createReedSolomonCodec(CHUNK_ID, chunkKey, 99)))
        .noneMatch(other -> other.getCipher().openPiece(0, piece.clone()) != null);
  }

  @Test
  void rejectsFrameFromAnotherPosition() {
    ReedSolomonCodec codec = factory.createReedSolomonCodec(CHUNK_ID, chunkKey, 400_000);
    byte[] piece = sealFirstPiece(codec, createPlaintext(400_000));
    byte[] secondFrame =
        Arrays.copyOfRange(
            piece, codec.getLayout().getFrameStart(1), codec.getLayout().getFrameEnd(1));
    assertThat(codec.openFrames(new FrameRun(0, 2, 3), secondFrame.clone())).isNull();
    assertThat(codec.openFrames(new FrameRun(0, 1, 2), secondFrame)).isNotNull();
  }

  @Test
  void usesNewNonceForEachWrite() {
    ReedSolomonCodec codec = factory.createReedSolomonCodec(CHUNK_ID, chunkKey, 2);
    assertThat(
            IntStream.range(0, 1000)
                .mapToObj(_ -> HexFormat.of().formatHex(sealFirstPiece(codec, new byte[2]))))
        .doesNotHaveDuplicates();
  }

  @Test
  void detectsWrongRebuiltPiece() throws Exception {
    ReedSolomonCodec codec = factory.createReedSolomonCodec(CHUNK_ID, chunkKey, 999);
    byte[][] pieces = codec.encodePieces(createPlaintext(999));
    byte[] expected = pieces[0];
    codec.rebuildPieces(pieces, 0b1100, 0b0001);
    assertThat(pieces[0]).isNotSameAs(expected).isEqualTo(expected);

    pieces[3][pieces[3].length - 1] ^= 1;
    assertThatThrownBy(() -> codec.rebuildPieces(pieces, 0b1100, 0b0001))
        .isInstanceOf(ChecksumMismatchException.class);
  }

  private static byte[] sealFirstPiece(ReedSolomonCodec codec, byte[] plaintext) {
    byte[][] pieces = codec.encodePieces(plaintext);
    codec.sealPieces(pieces, 1);
    return pieces[0];
  }

  private static byte[] createPlaintext(int length) {
    byte[] plaintext = new byte[length];
    new SplittableRandom(length).nextBytes(plaintext);
    return plaintext;
  }
}
