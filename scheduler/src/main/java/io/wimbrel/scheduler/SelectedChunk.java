package io.wimbrel.scheduler;

import io.wimbrel.protocol.v1.ShardSession;

/**
 * A queued or started chunk, which its shard has marked.
 *
 * @param arrivalNumber unique within the term; it becomes the grant id
 */
record SelectedChunk(
    long arrivalNumber,
    int shardId,
    ShardSession session,
    long markId,
    int chunkIndex,
    int health) {}
