package io.wimbrel.testkit.checker;

import io.wimbrel.protocol.v1.HostStatus;
import java.util.ArrayList;
import java.util.List;

/** A host as the committed metadata of one shard describes it. */
final class ShardHost {
  final HostModel host;

  /** Every chunk of the shard that has or had a piece on the host. */
  final List<ChunkModel> chunks = new ArrayList<>();

  HostStatus status = HostStatus.getDefaultInstance();

  ShardHost(HostModel host) {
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
}
