package io.wimbrel.testkit.checker;

import java.util.ArrayList;
import java.util.List;

/** The actual state of a host, from the injected faults and its acknowledgements. */
final class HostModel {
  final int id;

  /** One element for each shard that knows this host. */
  final List<ShardHost> shardHosts = new ArrayList<>();

  String processName = "";
  int offlineFaultCount;

  /** Kills, pauses and complete partitions of the host process. */
  int processFaultCount;

  /** Process faults that separate the host from gateways, partial partitions included. */
  int readFaultCount;

  int slowFaultCount;
  int fullFaultCount;
  int corruptionFaultCount;

  /** The host never answers again. */
  boolean destroyed;

  long capacityBytes;

  /** Sealed bytes, the trash included. */
  long usedBytes;

  /** The value of usedBytes at the end of loading. */
  long loadedBytes;

  /** The host's free space justifies a recorded defers_routine_repair; see RepairDeferrals. */
  boolean mayDeferRoutineRepair;

  long lastDeferralTime = Times.ORIGIN;

  HostModel(int id) {
    this.id = id;
  }

  /** Returns whether the host answers, provided that its process does. */
  boolean isOnline() {
    return offlineFaultCount == 0 && !destroyed;
  }

  boolean isReachable() {
    return isOnline() && processFaultCount == 0;
  }
}
