package io.wimbrel.testkit.checker;

import java.util.ArrayList;
import java.util.List;

/** The actual state of a host, from the injected faults. */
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
