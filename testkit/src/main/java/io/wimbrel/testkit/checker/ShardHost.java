package io.wimbrel.testkit.checker;

import io.wimbrel.protocol.v1.HostStatus;

/** A host as the committed metadata of one shard describes it. */
final class ShardHost {
  final ShardModel shard;
  final HostModel host;

  HostStatus status = HostStatus.getDefaultInstance();

  ShardHost(ShardModel shard, HostModel host) {
    this.shard = shard;
    this.host = host;
  }

  boolean isRecordedOnline() {
    return status.getOnline() && !status.getRemoved();
  }

  /** Returns whether both the metadata and the injected faults permit a new piece. */
  boolean acceptsPieces() {
    return isRecordedOnline()
        && !status.getQuarantined()
        && !status.getDraining()
        && !status.getFull()
        && host.isReachable()
        && host.fullFaultCount == 0;
  }

  /** As {@link #acceptsPieces}, for a chunk that is already safe if routine is set. */
  boolean acceptsRepair(boolean routine) {
    return acceptsPieces()
        && !(routine && status.getDefersRoutineRepair() && host.mayDeferRoutineRepair);
  }
}
