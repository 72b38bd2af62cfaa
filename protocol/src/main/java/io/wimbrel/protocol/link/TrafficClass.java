package io.wimbrel.protocol.link;

/** The purpose of a transfer. Ordinals are part of the piece protocol. */
public enum TrafficClass {
  CLIENT(96),
  /** The repair of a chunk that has fewer than min_upload_pieces live pieces. */
  URGENT_REPAIR(32),
  REPAIR(1),
  /** Audits, listings and garbage collection. */
  MAINTENANCE(1);

  /** Busy classes share a link in proportion to their weights. */
  final int weight;

  TrafficClass(int weight) {
    this.weight = weight;
  }
}
