package io.wimbrel.testkit.hosts;

import io.wimbrel.protocol.piece.PieceKey;
import io.wimbrel.testkit.hosts.v1.HostFault;
import io.wimbrel.testkit.hosts.v1.HostSpec;
import io.wimbrel.testkit.link.LinkConditions;
import it.unimi.dsi.fastutil.HashCommon;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;

/**
 * The combined effect of a host's class and faults, until validUntilMs. Faults are evaluated
 * against the wall clock, so they expire without a timer and across restarts. A bandwidth of 0 is
 * unlimited.
 */
record HostConditions(
    boolean offline,
    boolean full,
    boolean evadingAudits,
    double latencyMs,
    double bandwidthMbit,
    List<HostFault> corruptions,
    long validUntilMs) {

  static HostConditions computeConditions(
      HostSpec spec, boolean shaped, List<HostFault> faults, long nowMs) {
    boolean offline = false;
    boolean full = false;
    boolean evadingAudits = false;
    double latencyMs = shaped ? spec.getLatencyMs() : 0;
    double bandwidthMbit = shaped ? spec.getBandwidthMbit() : 0;
    List<HostFault> corruptions = new ArrayList<>();
    long validUntilMs = Long.MAX_VALUE;
    for (HostFault fault : faults) {
      if (nowMs >= getEndMs(fault)) {
        continue;
      }
      validUntilMs = Math.min(validUntilMs, getEndMs(fault));
      switch (fault.getAction()) {
        case OFFLINE -> offline = true;
        case FULL -> full = true;
        case EVADE_AUDITS -> evadingAudits = true;
        case CORRUPT -> corruptions.add(fault);
        case FLAP -> {
          long phase = (nowMs - fault.getStartedAtMs()) / fault.getPeriodMs();
          offline |= phase % 2 == 0;
          validUntilMs =
              Math.min(validUntilMs, fault.getStartedAtMs() + (phase + 1) * fault.getPeriodMs());
        }
        case SLOW -> {
          latencyMs += fault.getLatencyMs();
          if (fault.getBandwidthMbit() > 0
              && (bandwidthMbit == 0 || fault.getBandwidthMbit() < bandwidthMbit)) {
            bandwidthMbit = fault.getBandwidthMbit();
          }
        }
        default ->
            throw new IllegalArgumentException("action " + fault.getAction() + " has no duration");
      }
    }
    return new HostConditions(
        offline,
        full,
        evadingAudits,
        latencyMs,
        bandwidthMbit,
        List.copyOf(corruptions),
        validUntilMs);
  }

  static long getEndMs(HostFault fault) {
    return fault.getDurationMs() == 0
        ? Long.MAX_VALUE
        : fault.getStartedAtMs() + fault.getDurationMs();
  }

  /**
   * Returns whether the piece is in the fault's fraction; the same seed selects the same pieces.
   */
  static boolean selectsPiece(HostFault fault, PieceKey key) {
    long seed = HashCommon.murmurHash3(fault.getSeed() + key.pieceIndex()) ^ key.chunkId();
    return !fault.hasFraction() || new SplittableRandom(seed).nextDouble() < fault.getFraction();
  }

  LinkConditions toLinkConditions() {
    return new LinkConditions(offline, latencyMs, bandwidthMbit);
  }

  boolean corruptsPiece(PieceKey key) {
    return !corruptions.isEmpty()
        && corruptions.stream().anyMatch(fault -> selectsPiece(fault, key));
  }
}
