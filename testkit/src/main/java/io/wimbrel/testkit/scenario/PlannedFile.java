package io.wimbrel.testkit.scenario;

import com.google.protobuf.ByteString;

/**
 * A file to load.
 *
 * @param chunkHealths one byte per chunk: the number of pieces to store
 * @param chunkLosses one byte per chunk: the number of those pieces on the hosts of the replayed
 *     outage, or 0 for any number
 * @param contentSeed the seed of the file's pseudorandom content
 * @param omittedBytes the last chunk is this much shorter than a full one
 */
public record PlannedFile(
    int subscriberIndex,
    String key,
    ByteString chunkHealths,
    ByteString chunkLosses,
    long contentSeed,
    int omittedBytes) {
  /** Creates a file of full chunks. */
  public PlannedFile(int subscriberIndex, String key, ByteString chunkHealths, long contentSeed) {
    this(
        subscriberIndex,
        key,
        chunkHealths,
        ByteString.copyFrom(new byte[chunkHealths.size()]),
        contentSeed,
        0);
  }
}
