package io.wimbrel.metadata.maintenance;

import static org.assertj.core.api.Assertions.assertThatNoException;

import com.google.protobuf.ByteString;
import io.wimbrel.codec.MasterKey;
import io.wimbrel.codec.ReedSolomonCodec;
import io.wimbrel.protocol.chunk.NewChunks;
import io.wimbrel.protocol.keys.MasterKeyRing;
import io.wimbrel.protocol.v1.ChunkCode;
import io.wimbrel.protocol.v1.ChunkKey;
import io.wimbrel.protocol.v1.NewChunk;
import io.wimbrel.transfer.piece.ChunkCodecs;
import java.util.Arrays;
import java.util.List;

/** A chunk of zeros that has no locations yet, and its sealed pieces by index. */
record EncodedChunk(NewChunk chunk, List<byte[]> pieces) {
  static final MasterKeyRing MASTER_KEYS = MasterKeyRing.createInsecureRing();

  /** Encodes the four pieces of a 2-of-4 code, and the fifth that a repair can build. */
  static EncodedChunk encodeReedSolomon(ChunkCodecs codecs, long chunkId, int length) {
    // Tests encode one chunk several times, so its key is constant.
    NewChunk chunk =
        NewChunk.newBuilder()
            .setChunkId(chunkId)
            .setSalt(ByteString.copyFrom(new byte[MasterKey.SALT_BYTES]))
            .setLength(length)
            .build();
    var codec = (ReedSolomonCodec) codecs.createCodec(NewChunks.createRecord(chunk));
    byte[][] pieces =
        Arrays.copyOf(codec.encodePieces(new byte[length]), codec.getCode().getMaxPieces());
    assertThatNoException().isThrownBy(() -> codec.rebuildPieces(pieces, 0b0011, 0b10000));
    codec.sealPieces(pieces, 0b11111);
    return new EncodedChunk(chunk, Arrays.asList(pieces));
  }

  /** Encodes the 30 pieces of an upload. */
  static EncodedChunk encodeProductMatrix(ChunkCodecs codecs, long chunkId) {
    byte[] plaintext = new byte[3000];
    ChunkCode code = ChunkCode.CHUNK_CODE_PRODUCT_MATRIX;
    ChunkKey key = NewChunks.generateKey(MASTER_KEYS.getKey(1), code);
    NewChunk chunk =
        NewChunks.createChunk(0, plaintext.length, code, key).setChunkId(chunkId).build();
    return new EncodedChunk(
        chunk,
        Arrays.asList(
            codecs
                .createCodec(NewChunks.createRecord(chunk))
                .encodePieces(plaintext, (1L << 30) - 1)));
  }
}
