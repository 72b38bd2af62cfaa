package io.wimbrel.metadata.maintenance.inventory;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Lists;
import io.wimbrel.metadata.maintenance.context.HostDeadline;
import io.wimbrel.metadata.maintenance.context.PieceChecker;
import io.wimbrel.metadata.maintenance.context.PieceLocation;
import io.wimbrel.metadata.maintenance.context.Sampling;
import io.wimbrel.metadata.shard.Shard;
import io.wimbrel.metadata.store.ReadPurpose;
import io.wimbrel.protocol.piece.InventoryEntry;
import io.wimbrel.protocol.v1.HostRecord;
import io.wimbrel.protocol.v1.InventoryPassRequest.Mode;
import io.wimbrel.protocol.v1.InventoryReport;
import io.wimbrel.protocol.v1.PieceReport;
import io.wimbrel.transfer.host.HostException;
import io.wimbrel.transfer.host.InventoryClient;
import java.time.Duration;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.IntConsumer;
import java.util.function.ToIntFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * One host's part of an inventory pass. Nothing changes until the listing is complete, and nothing
 * is trashed or deleted until the host's referenced pieces are out of the trash.
 */
final class HostReconciliation {
  static final Duration REQUEST_TIMEOUT = Duration.ofSeconds(10);

  /** Bounds how long a host holds slots in a pass. The next attempt does the remaining work. */
  static final Duration HOST_TIMEOUT = Duration.ofMinutes(2);

  /** Nine times the pieces of a full-size host. Bounds the CPU time that a listing can use. */
  private static final long MAX_UNREFERENCED_COUNT = 1 << 24;

  private static final int REQUEST_ENTRY_COUNT = 512;

  /** Bounds the memory that a host can occupy by listing pieces that do not exist. */
  private static final int MAX_CANDIDATE_COUNT = 1 << 16;

  private final InventoryPass pass;
  private final PieceAdoption adoption;
  private final HostDeadline deadline;
  private final HostRecord host;
  private final InventoryReport.Builder report;
  private final Shard shard;
  private final InventoryClient client;
  private final HostReferences references;
  private final ToIntFunction<InventoryEntry> referenceLookup;
  private final BitSet listedReferences = new BitSet();
  private final List<InventoryEntry> restorable = new ArrayList<>();
  private final List<InventoryEntry> adoptable = new ArrayList<>();
  private final List<InventoryEntry> garbage = new ArrayList<>();
  private final List<InventoryEntry> trash = new ArrayList<>();
  private int adoptableCount;
  private int trashCount;
  private int recordReadCount;
  private boolean surplusReleased;

  HostReconciliation(
      InventoryPass pass,
      HostReferences references,
      HostRecord host,
      HostDeadline deadline,
      InventoryReport.Builder report) {
    this.deadline = deadline;
    this.pass = pass;
    this.references = references;
    this.host = host;
    this.report = report;
    shard = pass.shard;
    client = pass.context.client();
    referenceLookup = references.createLookup();
    adoption = new PieceAdoption(pass, host);
  }

  /** Throws HostException if a request to the host fails. */
  ReconciliationSchedule.Outcome reconcileHost() {
    pass.adoptableChunks.refreshIfStale();
    listInventory();
    List<PieceReport> missing = findMissingPieces();
    report
        .setReferencedPieces(references.getCount())
        .setMissingPieces(references.getCount() - listedReferences.cardinality());
    Mode mode = pass.options.mode();
    if (mode == Mode.DRY_RUN) {
      report.setRestoredPieces(restorable.size());
    } else {
      PieceChecker.commitReports(shard, missing);
      restoreReferencedPieces();
    }
    if (pass.earlyExpiry != null) {
      List<InventoryEntry> released =
          new SurplusRelease(pass, host, references, deadline)
              .releasePieces(MAX_CANDIDATE_COUNT, pass.earlyExpiry.fence::requestFenceForSurplus);
      surplusReleased = !released.isEmpty();
      garbage.addAll(released);
    }
    // Adoption comes last, because the host ignores this pass's trash requests after it.
    if (mode != Mode.RECONCILE
        && host.getStatus().getBootId() != 0
        && protectUnavailableChunks(!missing.isEmpty())) {
      collectGarbage();
    }
    if (mode != Mode.DRY_RUN) {
      adoptPieces();
    }
    return listedReferences.cardinality() < references.getCount()
        ? ReconciliationSchedule.Outcome.LISTED_LOSS
        : ReconciliationSchedule.Outcome.COMPLETE;
  }

  /** Any boot id is accepted, or a host could avoid reconciliation by changing it. */
  private void listInventory() {
    long maxEntryCount = references.getCount() + MAX_UNREFERENCED_COUNT;
    long entryCount = 0;
    long bootId = 0;
    long cursor = 0;
    do {
      InventoryClient.InventoryPage page =
          deadline.awaitResponse(
              client.listPieces(host, shard.getShardId(), cursor, REQUEST_TIMEOUT));
      if (cursor != 0 && page.bootId() != bootId) {
        throw new HostException(
            HostException.Code.UNREACHABLE, "the host restarted during its listing");
      }
      entryCount += page.entries().size();
      if (page.nextCursor() != 0 && (page.nextCursor() <= cursor || entryCount > maxEntryCount)) {
        throw new HostException(
            HostException.Code.TIMEOUT,
            "the listing does not end; its cursor is %d after %d entries"
                .formatted(page.nextCursor(), entryCount));
      }
      page.entries().forEach(this::classifyEntry);
      bootId = page.bootId();
      cursor = page.nextCursor();
    } while (cursor != 0);
  }

  private void classifyEntry(InventoryEntry entry) {
    int index = referenceLookup.applyAsInt(entry);
    if (index >= 0) {
      if (entry.trashed() && !listedReferences.get(index)) {
        restorable.add(entry);
      }
      listedReferences.set(index);
    } else if (isAdoptable(entry)) {
      // A random sample, so that useless pieces cannot hide needed ones pass after pass.
      if (adoptable.size() == MAX_CANDIDATE_COUNT) {
        report.setDeferredPieces(report.getDeferredPieces() + 1);
      }
      Sampling.addToReservoir(adoptable, MAX_CANDIDATE_COUNT, adoptableCount++, entry);
    } else if (entry.trashed()) {
      // A random sample, so that recent trash cannot hide expired trash pass after pass.
      Sampling.addToReservoir(trash, MAX_CANDIDATE_COUNT, trashCount++, entry);
    } else {
      addGarbage(entry);
    }
  }

  /** Bounds the record reads that a listing causes. Beyond the bound, entries are kept unread. */
  private boolean isAdoptable(InventoryEntry entry) {
    return pass.adoptableChunks.findChunkIndex(entry.chunkId()) >= 0
        && (++recordReadCount > MAX_CANDIDATE_COUNT || adoption.isCandidate(entry));
  }

  /**
   * Withdraws the pieces of chunks that became unavailable during the listing. Returns whether the
   * rest may be collected.
   */
  private boolean protectUnavailableChunks(boolean healthLowered) {
    AdoptableChunks chunks = pass.adoptableChunks;
    if (healthLowered) {
      chunks.addUnavailableChunks();
    } else {
      chunks.refreshIfStale();
    }
    garbage.removeIf(entry -> chunks.isUnavailable(entry.chunkId()));
    trash.removeIf(entry -> chunks.isUnavailable(entry.chunkId()));
    return chunks.containsAllUnavailableChunks();
  }

  private void addGarbage(InventoryEntry entry) {
    if (garbage.size() < MAX_CANDIDATE_COUNT) {
      garbage.add(entry);
    } else {
      report.setDeferredPieces(report.getDeferredPieces() + 1);
    }
  }

  private List<PieceReport> findMissingPieces() {
    return IntStream.range(0, references.getCount())
        .filter(index -> !listedReferences.get(index) && !references.isUnreadable(index))
        .mapToObj(index ->
            PieceReport.newBuilder()
                .setChunkIndex(references.getChunkIndex(index))
                .setChunkId(references.getChunkId(index))
                .setPieceIndex(references.getPieceIndex(index))
                .setHostId(host.getStatus().getHostId())
                .build())
        .toList();
  }

  private void restoreReferencedPieces() {
    for (List<InventoryEntry> entries : Lists.partition(restorable, REQUEST_ENTRY_COUNT)) {
      List<InventoryEntry> restored =
          deadline.awaitResponse(
              client.restorePieces(host, shard.getShardId(), entries, REQUEST_TIMEOUT));
      report.setRestoredPieces(
          report.getRestoredPieces() + Math.min(restored.size(), entries.size()));
    }
    // A worker that found the piece in the trash has marked it unreadable.
    int[] markedChunks =
        restorable.stream()
            .mapToInt(referenceLookup)
            .filter(references::isUnreadable)
            .map(references::getChunkIndex)
            .toArray();
    Lists.partition(
            PieceLocation.readHostPieces(shard, ReadPurpose.RECONCILIATION, host, markedChunks),
            pass.context.getReadBatchSize())
        .stream()
        .takeWhile(_ -> !deadline.hasExpired())
        .forEach(pieces -> pass.context.checker().verifyPieces(shard, pieces, deadline));
  }

  private void adoptPieces() {
    // A random order, so that invalid pieces cannot hide valid ones pass after pass.
    Collections.shuffle(adoptable);
    Map<Boolean, List<InventoryEntry>> entriesByUnavailable =
        adoptable.stream()
            .collect(
                Collectors.partitioningBy(
                    entry -> pass.adoptableChunks.isUnavailable(entry.chunkId())));
    IntConsumer counter = count -> report.setAdoptedPieces(report.getAdoptedPieces() + count);
    List<InventoryEntry> urgentEntries = requireNonNull(entriesByUnavailable.get(true));
    adoption.adoptPieces(urgentEntries, deadline, counter);
    urgentEntries.stream()
        .takeWhile(_ -> !deadline.hasExpired())
        .forEach(new SecondPieceCheck(pass, host, deadline)::checkPiece);
    adoption.adoptPieces(requireNonNull(entriesByUnavailable.get(false)), deadline, counter);
  }

  private void collectGarbage() {
    boolean dryRun = pass.options.mode() == Mode.DRY_RUN;
    List<InventoryEntry> trashed = new ArrayList<>();
    changeEntries(
        garbage,
        pass.trashBudget,
        entry -> {
          trashed.add(entry);
          report
              .setTrashedPieces(report.getTrashedPieces() + 1)
              .setTrashedBytes(report.getTrashedBytes() + entry.length());
        },
        entries ->
            client.trashPieces(
                host,
                shard.getShardId(),
                entries,
                pass.options.fenceEpoch(),
                dryRun,
                REQUEST_TIMEOUT));
    if (pass.earlyExpiry != null) {
      // After an adoption, the host refuses even pieces below the fence until the next one.
      if (surplusReleased && trashed.isEmpty()) {
        pass.earlyExpiry.fence.requestFenceForSurplus();
      } else if (trashed.size() < garbage.size()) {
        pass.earlyExpiry.fence.requestFence();
      }
      trash.addAll(trashed);
      pass.earlyExpiry.expireTrash(host, trash, deadline, report);
      return;
    }
    Duration retention = Duration.ofSeconds(pass.context.config().trashRetentionS());
    changeEntries(
        trash,
        pass.deletionBudget,
        entry ->
            report
                .setDeletedPieces(report.getDeletedPieces() + 1)
                .setDeletedBytes(report.getDeletedBytes() + entry.length()),
        entries ->
            client.expirePieces(
                host, shard.getShardId(), entries, retention, dryRun, REQUEST_TIMEOUT));
  }

  /** Sends entries while budget lasts, and passes the changed ones to listener. */
  private void changeEntries(
      List<InventoryEntry> entries,
      PieceBudget budget,
      Consumer<InventoryEntry> listener,
      Function<List<InventoryEntry>, CompletableFuture<List<InventoryEntry>>> request) {
    int start = 0;
    try (PieceBudget.HostShare share = budget.openShare(host.getStatus().getHostId())) {
      while (start < entries.size()) {
        int count = share.takePieces(Math.min(REQUEST_ENTRY_COUNT, entries.size() - start));
        if (count == 0) {
          break;
        }
        InventoryPass.checkLeadership(shard);
        List<InventoryEntry> result =
            deadline.awaitResponse(request.apply(entries.subList(start, start + count)));
        result.stream().limit(count).forEach(listener);
        share.returnPieces(Math.max(0, count - result.size()));
        start += count;
      }
    }
    report.setDeferredPieces(report.getDeferredPieces() + entries.size() - start);
  }
}
