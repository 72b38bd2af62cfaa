package io.wimbrel.metadata.repair;

import com.google.protobuf.ByteString;
import io.wimbrel.protocol.chunk.NewChunks;
import io.wimbrel.protocol.keys.MasterKeyRing;
import io.wimbrel.protocol.rpc.Rpcs;
import io.wimbrel.protocol.v1.BeginRepairsResponse;
import io.wimbrel.protocol.v1.BegunRepair;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Gives a worker the keys of the chunks whose repairs it begins, so that it needs no master key.
 */
final class RepairKeys {
  private static final Logger LOGGER = LoggerFactory.getLogger(RepairKeys.class);

  private RepairKeys() {}

  /** Blocks only if this node lacks a version, and throws UNAVAILABLE if it cannot fetch that. */
  static BeginRepairsResponse addKeys(BeginRepairsResponse response, MasterKeyRing masterKeys) {
    BeginRepairsResponse.Builder result = response.toBuilder().clearRepairs();
    for (BegunRepair repair : response.getRepairsList()) {
      result.addRepairs(repair.hasRecord() ? addKeys(repair, masterKeys) : repair);
    }
    return result.build();
  }

  private static BegunRepair addKeys(BegunRepair repair, MasterKeyRing masterKeys) {
    BegunRepair.Builder result = repair.toBuilder();
    Rpcs.await(masterKeys.fetchVersion(MasterKeyRing.getKeyVersion(repair.getRecord())));
    try {
      result.setChunkKey(ByteString.copyFrom(masterKeys.getChunkKey(repair.getRecord())));
    } catch (IllegalArgumentException e) {
      LOGGER.error(
          "Cannot repair chunk {}: {}",
          Long.toHexString(repair.getRecord().getChunkId()),
          e.getMessage());
      result.setChunkKey(ByteString.EMPTY);
    }
    if (repair.hasRecodingTarget()) {
      result.setRecodingKey(
          NewChunks.generateKey(
              Rpcs.await(masterKeys.fetchActiveKey()), repair.getRecodingTarget()));
    }
    return result.build();
  }
}
