package io.wimbrel.transfer;

import io.wimbrel.protocol.v1.ChunkRecord;

/**
 * A chunk to repair. Every piece that is not live, or is draining, is rebuilt.
 *
 * @param liveMask bit i is set when the shard counts piece i as live
 * @param drainingMask bit i is set when piece i is on a draining host
 */
public record RepairRequest(
    int shardId,
    int chunkIndex,
    ChunkRecord record,
    long epoch,
    long liveMask,
    long drainingMask) {}
