package io.wimbrel.protocol.chunk;

import com.google.protobuf.ByteString;
import io.wimbrel.codec.ChunkCodecFactory;
import io.wimbrel.codec.MasterKey;
import io.wimbrel.codec.RandomBytes;
import io.wimbrel.protocol.v1.ChunkCode;
import io.wimbrel.protocol.v1.ChunkKey;
import io.wimbrel.protocol.v1.ChunkRecord;
import io.wimbrel.protocol.v1.NewChunk;
import io.wimbrel.protocol.v1.NewChunkOrBuilder;
import java.nio.ByteBuffer;

/** Gives a new chunk its key, and converts an uploaded chunk to its record. */
public final class NewChunks {
  private NewChunks() {}

  /** Returns a new key for one chunk of code. */
  public static ChunkKey generateKey(MasterKey masterKey, ChunkCode code) {
    var key = ChunkKey.newBuilder().setKeyVersion(masterKey.getVersion());
    byte[] plaintext;
    if (code == ChunkCode.CHUNK_CODE_REED_SOLOMON) {
      byte[] salt = generateBytes(MasterKey.SALT_BYTES);
      plaintext = masterKey.deriveChunkKey(salt);
      key.setSalt(ByteString.copyFrom(salt));
      // Below feature level 4 a shard rejects any key_version but 0.
      if (masterKey.getVersion() == MasterKey.FIRST_VERSION) {
        key.clearKeyVersion();
      }
    } else {
      plaintext = generateBytes(ChunkCodecFactory.KEY_BYTES);
      key.setWrappedKey(ByteString.copyFrom(masterKey.wrapKey(plaintext)));
    }
    return key.setPlaintext(ByteString.copyFrom(plaintext)).build();
  }

  /** Returns a chunk with a new id and without pieces. */
  public static NewChunk.Builder createChunk(long epoch, int length, ChunkCode code, ChunkKey key) {
    return NewChunk.newBuilder()
        .setChunkId(ByteBuffer.wrap(generateBytes(Long.BYTES)).getLong())
        .setLength(length)
        .setEpoch(epoch)
        .setCode(code)
        .setSalt(key.getSalt())
        .setWrappedKey(key.getWrappedKey())
        .setKeyVersion(key.getKeyVersion());
  }

  private static byte[] generateBytes(int byteCount) {
    byte[] bytes = new byte[byteCount];
    RandomBytes.fillRange(bytes, 0, byteCount);
    return bytes;
  }

  /** Returns a record with everything that decoding chunk needs, and without locations. */
  public static ChunkRecord.Builder createRecord(NewChunkOrBuilder chunk) {
    return ChunkRecord.newBuilder()
        .setChunkId(chunk.getChunkId())
        .setLength(chunk.getLength())
        .setCode(chunk.getCode())
        .setSalt(chunk.getSalt())
        .setWrappedKey(chunk.getWrappedKey())
        .setKeyVersion(chunk.getKeyVersion());
  }
}
