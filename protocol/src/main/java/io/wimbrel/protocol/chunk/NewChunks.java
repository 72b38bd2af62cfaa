package io.wimbrel.protocol.chunk;

import io.wimbrel.protocol.v1.ChunkRecord;
import io.wimbrel.protocol.v1.NewChunkOrBuilder;

/** Converts an uploaded chunk to its record. */
public final class NewChunks {
  private NewChunks() {}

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
