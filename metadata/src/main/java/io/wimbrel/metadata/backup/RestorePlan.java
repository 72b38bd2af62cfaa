package io.wimbrel.metadata.backup;

import com.google.common.collect.Comparators;
import io.wimbrel.metadata.backup.v1.LogSegmentHeader;
import io.wimbrel.metadata.cluster.v1.LogCut;
import java.io.IOException;
import java.time.Instant;
import java.util.List;

/**
 * A full backup, and the segments that continue it up to a cut.
 *
 * @param end empty without segments
 */
record RestorePlan(Instant startTime, List<SegmentName> segments, LogCut end) {
  /** Continues the backup of startTime to the last cut that has no write from after until. */
  static RestorePlan createPlan(
      BackupTarget target, Instant startTime, List<SegmentName> allSegments, Instant until)
      throws IOException {
    String startSegment = target.readStartSegment(startTime);
    String chain = SegmentName.getChain(startSegment);
    List<SegmentName> segments =
        allSegments.stream()
            .filter(segment ->
                segment.chain().equals(chain)
                    && segment.toString().compareTo(startSegment) > 0
                    && !Instant.ofEpochMilli(segment.firstCutMs()).isAfter(until))
            .toList();
    return new RestorePlan(
        startTime,
        segments,
        segments.isEmpty()
            ? LogCut.getDefaultInstance()
            : readLastCut(target, segments.getLast(), until));
  }

  /** Every write that was acknowledged before the result is restored. */
  Instant getReachedTime() {
    return Comparators.max(startTime, Instant.ofEpochMilli(end.getCompleteAtMs()));
  }

  private static LogCut readLastCut(BackupTarget target, SegmentName segment, Instant until)
      throws IOException {
    try {
      return target.readRecord(segment.toString(), LogSegmentHeader.parser()).getCutsList().stream()
          .filter(cut -> !Instant.ofEpochMilli(cut.getEndedAtMs()).isAfter(until))
          .toList()
          .getLast();
    } catch (IllegalArgumentException e) {
      throw LogReplay.createRefusal(
          segment + " is unusable: " + e.getMessage(), segment.firstCutMs() - 1);
    }
  }
}
