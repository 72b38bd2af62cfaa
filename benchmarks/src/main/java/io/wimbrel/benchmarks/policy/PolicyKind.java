package io.wimbrel.benchmarks.policy;

import java.nio.file.Path;

/** The compared policies, with the default detection delay of the system that each represents. */
enum PolicyKind {
  WIMBREL(8),
  FIFO_MODEL(8),
  FULL_SCAN_MODEL(14_400),
  CACHED_HEALTH_MODEL(4800),
  THREE_LEVELS_MODEL(630);

  private final int defaultDetectionS;

  PolicyKind(int defaultDetectionS) {
    this.defaultDetectionS = defaultDetectionS;
  }

  int getDefaultDetectionSeconds() {
    return defaultDetectionS;
  }

  RepairPolicy createPolicy(SimulatedCluster cluster, Path workingDirectory) {
    return switch (this) {
      case WIMBREL -> new WimbrelPolicy(cluster, workingDirectory);
      case FIFO_MODEL -> EventQueueModel.createFifo(cluster);
      case FULL_SCAN_MODEL -> new FullScanModel(cluster);
      case CACHED_HEALTH_MODEL -> new CachedHealthModel(cluster);
      case THREE_LEVELS_MODEL -> EventQueueModel.createThreeLevels(cluster);
    };
  }
}
