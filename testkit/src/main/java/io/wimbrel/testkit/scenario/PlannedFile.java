package io.wimbrel.testkit.scenario;

import com.google.protobuf.ByteString;

/**
 * A file to load.
 *
 * @param chunkHealths one byte per chunk: the number of pieces to store
 * @param contentSeed the seed of the file's pseudorandom content
 */
public record PlannedFile(
    int subscriberIndex, String key, ByteString chunkHealths, long contentSeed) {}
