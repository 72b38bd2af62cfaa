package io.wimbrel.metadata.maintenance;

import io.wimbrel.metadata.maintenance.PieceChecker.Verdict;
import io.wimbrel.metadata.shard.Shard;
import io.wimbrel.metadata.store.ReadPurpose;
import io.wimbrel.protocol.v1.HostChange;
import io.wimbrel.protocol.v1.HostRecord;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Reads all of one shard's pieces on each host that failed an audit, and quarantines a host whose
 * pieces keep failing. Pieces that verify on a quarantined host are live again. Confined to one
 * thread.
 */
final class HostChecks {
  private static final Logger LOG = LoggerFactory.getLogger(HostChecks.class);

  /** Few enough for a slow host to answer before the timeout. */
  private static final int STEP_PIECE_COUNT = 8;

  private static final int PAGE_CHUNK_COUNT = 4096;
  private static final int QUARANTINE_BAD_COUNT = 4;
  private static final double QUARANTINE_BAD_FRACTION = 0.05;

  /** The progress of one host's check. It starts again when its trigger changes. */
  private static final class Check {
    int failedAuditCount;
    boolean quarantined;
    int[] page = {};
    int pagePosition;
    int checkedCount;
    int badCount;
    boolean finished;
  }

  private final MaintenanceContext context;
  private final ShardInventory inventory;
  private final Shard shard;
  private final Map<Integer, Check> checks = new HashMap<>();

  HostChecks(MaintenanceContext context, ShardInventory inventory) {
    this.context = context;
    this.inventory = inventory;
    shard = inventory.getShard();
  }

  static boolean isSuspect(HostRecord host) {
    return !host.getStatus().getRemoved()
        && (host.getFailedAuditCount() > 0 || host.getStatus().getQuarantined());
  }

  /** Checks a few more pieces of each suspect. Returns false when nothing is left to check. */
  boolean runStep(List<HostRecord> suspects) {
    checks
        .keySet()
        .retainAll(
            suspects.stream()
                .map(host -> host.getStatus().getHostId())
                .collect(Collectors.toSet()));
    if (!shard.isLeader()) {
      checks.clear();
      return false;
    }
    List<PieceLocation> pieces = new ArrayList<>();
    List<HostRecord> shuffled = new ArrayList<>(suspects);
    Collections.shuffle(shuffled);
    boolean unfinished = false;
    for (HostRecord host : shuffled) {
      if (pieces.size() < context.getReadBatchSize()
          && HostRegistry.isReachable(host)
          && inventory.hasExaminedHost(host)) {
        Check check = getCheck(host);
        pieces.addAll(takeNextPieces(host, check));
        unfinished |= !check.finished;
      }
    }
    List<Verdict> verdicts = context.checker().verifyPieces(shard, pieces);
    for (int i = 0; i < pieces.size(); i++) {
      Check check = getCheck(pieces.get(i).host());
      check.checkedCount++;
      check.badCount += verdicts.get(i) == Verdict.BAD ? 1 : 0;
    }
    pieces.stream().map(PieceLocation::host).distinct().forEach(this::quarantineIfFailing);
    return unfinished;
  }

  private Check getCheck(HostRecord host) {
    Check check = checks.get(host.getStatus().getHostId());
    boolean quarantined = host.getStatus().getQuarantined();
    if (check == null
        || check.quarantined != quarantined
        || (check.finished && check.failedAuditCount != host.getFailedAuditCount())) {
      check = new Check();
      check.failedAuditCount = host.getFailedAuditCount();
      check.quarantined = quarantined;
      checks.put(host.getStatus().getHostId(), check);
    }
    return check;
  }

  private List<PieceLocation> takeNextPieces(HostRecord host, Check check) {
    if (!check.finished && check.pagePosition == check.page.length) {
      int firstIndex = check.page.length == 0 ? 0 : check.page[check.page.length - 1] + 1;
      check.page =
          shard.callLocked(health ->
              health.listHostChunks(host.getStatus().getHostId(), firstIndex, PAGE_CHUNK_COUNT));
      check.pagePosition = 0;
      check.finished = check.page.length == 0;
    }
    int start = check.pagePosition;
    check.pagePosition =
        Math.min(check.page.length, start + Math.min(STEP_PIECE_COUNT, context.getReadBatchSize()));
    return PieceLocation.readHostPieces(
            shard,
            ReadPurpose.AUDIT,
            host,
            Arrays.copyOfRange(check.page, start, check.pagePosition))
        .stream()
        .filter(piece -> !piece.isMarkedUnreadable())
        .toList();
  }

  private void quarantineIfFailing(HostRecord host) {
    Check check = getCheck(host);
    if (!check.quarantined
        && check.badCount
            >= Math.max(QUARANTINE_BAD_COUNT, QUARANTINE_BAD_FRACTION * check.checkedCount)) {
      int hostId = host.getStatus().getHostId();
      LOG.warn(
          "Quarantining host {}: {} of {} pieces are missing or corrupt",
          hostId,
          check.badCount,
          check.checkedCount);
      context
          .cluster()
          .updateHost(HostChange.newBuilder().setHostId(hostId).setQuarantined(true).build());
    }
  }
}
