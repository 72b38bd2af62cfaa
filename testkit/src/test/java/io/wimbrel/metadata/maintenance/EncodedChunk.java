package io.wimbrel.metadata.maintenance;

import static org.assertj.core.api.Assertions.assertThatNoException;

import com.google.protobuf.ByteString;
import io.wimbrel.codec.ChunkCodecFactory;
import io.wimbrel.codec.ReedSolomonCodec;
import io.wimbrel.codec.WrappedKey;
import io.wimbrel.protocol.v1.ChunkCode;
import io.wimbrel.protocol.v1.NewChunk;
import java.util.Arrays;
import java.util.List;

/** A chunk of zeros that has no locations yet, and its sealed pieces by index. */
record EncodedChunk(NewChunk chunk, List<byte[]> pieces) {
  /** Encodes the four pieces of a 2-of-4 code, and the fifth that a repair can build. */
  static EncodedChunk encodeReedSolomon(ChunkCodecFactory codecs, long chunkId, int length) {
    byte[] salt = new byte[ChunkCodecFactory.SALT_BYTES];
    ReedSolomonCodec codec = codecs.createCodec(chunkId, salt, length);
    byte[][] pieces =
        Arrays.copyOf(codec.encodePieces(new byte[length]), codec.getCode().getMaxPieces());
    assertThatNoException().isThrownBy(() -> codec.rebuildPieces(pieces, 0b0011, 0b10000));
    codec.sealPieces(pieces, 0b11111);
    return new EncodedChunk(
        NewChunk.newBuilder()
            .setChunkId(chunkId)
            .setSalt(ByteString.copyFrom(salt))
            .setLength(length)
            .build(),
        Arrays.asList(pieces));
  }

  /** Encodes the 30 pieces of an upload. */
  static EncodedChunk encodeProductMatrix(ChunkCodecFactory codecs, long chunkId) {
    byte[] plaintext = new byte[3000];
    WrappedKey key = codecs.generateKey();
    return new EncodedChunk(
        NewChunk.newBuilder()
            .setChunkId(chunkId)
            .setCode(ChunkCode.CHUNK_CODE_PRODUCT_MATRIX)
            .setWrappedKey(ByteString.copyFrom(key.bytes()))
            .setKeyVersion(key.masterKeyVersion())
            .setLength(plaintext.length)
            .build(),
        Arrays.asList(
            codecs
                .createCodec(chunkId, key, plaintext.length)
                .encodePieces(plaintext, (1L << 30) - 1)));
  }
}
