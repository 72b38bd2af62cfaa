package io.wimbrel.metadata.maintenance;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Lists;
import io.wimbrel.metadata.shard.Shard;
import io.wimbrel.metadata.store.ReadPurpose;
import io.wimbrel.protocol.piece.InventoryEntry;
import io.wimbrel.protocol.piece.PieceKey;
import io.wimbrel.protocol.rpc.Rpcs;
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
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Function;
import java.util.stream.IntStream;

/**
 * One host's part of an inventory pass. Nothing changes until the listing is complete, and nothing
 * is trashed or deleted until the host's referenced pieces are out of the trash.
 */
final class HostReconciliation {
  private static final Duration REQUEST_TIMEOUT = Duration.ofSeconds(10);

  /** Bounds how long a host can delay a pass, once by its listing and once by adoption. */
  private static final Duration PHASE_TIMEOUT = Duration.ofMinutes(2);

  private static final int REQUEST_ENTRY_COUNT = 512;

  /** Bounds the memory that a host can occupy by listing pieces that do not exist. */
  private static final int MAX_CANDIDATE_COUNT = 1 << 16;

  private final InventoryPass pass;
  private final ReferenceBatch batch;
  private final HostRecord host;
  private final InventoryReport.Builder report;
  private final Shard shard;
  private final InventoryClient client;
  private final HostReferences references;
  private final Map<PieceKey, Integer> referenceIndexes;
  private final BitSet listedReferences = new BitSet();
  private final List<InventoryEntry> restorable = new ArrayList<>();
  private final List<InventoryEntry> adoptable = new ArrayList<>();
  private final List<InventoryEntry> garbage = new ArrayList<>();
  private final List<InventoryEntry> trash = new ArrayList<>();
  private int trashCount;

  HostReconciliation(
      InventoryPass pass, ReferenceBatch batch, HostRecord host, InventoryReport.Builder report) {
    this.pass = pass;
    this.batch = batch;
    this.host = host;
    this.report = report;
    shard = pass.shard;
    client = pass.context.client();
    references = batch.readReferences(host);
    referenceIndexes = references.indexByKey(shard.getShardId());
  }

  /** Throws HostException if a request to the host fails. */
  void reconcileHost() {
    listInventory();
    List<PieceReport> missing = findMissingPieces();
    report.setReferencedPieces(references.getCount()).setMissingPieces(missing.size());
    if (pass.options.mode() == Mode.DRY_RUN) {
      report.setRestoredPieces(restorable.size());
    } else {
      restoreReferencedPieces();
      PieceChecker.commitReports(shard, missing);
      adoptPieces();
    }
    // Chunks may have become unavailable since the scan, and their spare pieces must stay.
    boolean unavailableCountStable =
        shard.countUnavailableChunks()
            <= (missing.isEmpty() ? batch.getInitialUnavailableCount() : 0);
    if (pass.options.mode() != Mode.RECONCILE
        && unavailableCountStable
        && batch.listsAllUnavailableChunks()) {
      collectGarbage();
    }
  }

  private void listInventory() {
    long deadlineNanos = System.nanoTime() + PHASE_TIMEOUT.toNanos();
    long cursor = 0;
    do {
      InventoryClient.InventoryPage page =
          Rpcs.await(client.listPieces(host, shard.getShardId(), cursor, REQUEST_TIMEOUT));
      if (page.bootId() != host.getStatus().getBootId()) {
        throw new HostException(
            HostException.Code.UNREACHABLE, "the host restarted during the pass");
      }
      if (page.nextCursor() != 0
          && (page.nextCursor() <= cursor || System.nanoTime() - deadlineNanos > 0)) {
        throw new HostException(
            HostException.Code.TIMEOUT,
            "the listing does not end; its cursor is " + page.nextCursor());
      }
      page.entries().forEach(this::classifyEntry);
      cursor = page.nextCursor();
    } while (cursor != 0);
  }

  private void classifyEntry(InventoryEntry entry) {
    Integer index = referenceIndexes.get(entry.toKey(shard.getShardId()));
    if (index != null) {
      if (entry.trashed() && !listedReferences.get(index)) {
        restorable.add(entry);
      }
      listedReferences.set(index);
    } else if (batch.findUnavailableChunk(entry.chunkId()) >= 0) {
      addCandidate(adoptable, entry);
    } else if (entry.trashed()) {
      // A random sample, so that recent trash cannot hide expired trash pass after pass.
      Sampling.addToReservoir(trash, MAX_CANDIDATE_COUNT, trashCount++, entry);
    } else {
      addCandidate(garbage, entry);
    }
  }

  private void addCandidate(List<InventoryEntry> candidates, InventoryEntry entry) {
    if (candidates.size() < MAX_CANDIDATE_COUNT) {
      candidates.add(entry);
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
    for (List<InventoryEntry> entries :
        Lists.partition(restorable, pass.context.getReadBatchSize())) {
      report.setRestoredPieces(report.getRestoredPieces() + restoreEntries(entries));
      // A read that found the piece in the trash has marked it unreadable.
      int[] markedChunks =
          entries.stream()
              .mapToInt(
                  entry -> requireNonNull(referenceIndexes.get(entry.toKey(shard.getShardId()))))
              .filter(references::isUnreadable)
              .map(references::getChunkIndex)
              .toArray();
      pass.context
          .checker()
          .verifyPieces(
              shard,
              PieceLocation.readHostPieces(shard, ReadPurpose.RECONCILIATION, host, markedChunks));
    }
  }

  private int restoreEntries(List<InventoryEntry> entries) {
    return Rpcs.await(client.restorePieces(host, shard.getShardId(), entries, REQUEST_TIMEOUT))
        .size();
  }

  private void adoptPieces() {
    var adoption = new PieceAdoption(pass.context, shard, batch, host);
    long deadlineNanos = System.nanoTime() + PHASE_TIMEOUT.toNanos();
    // A random order, so that invalid pieces cannot hide valid ones pass after pass.
    Collections.shuffle(adoptable);
    for (List<InventoryEntry> entries :
        Lists.partition(adoptable, pass.context.getReadBatchSize())) {
      restoreEntries(entries);
      report.setAdoptedPieces(
          report.getAdoptedPieces() + adoption.adoptPieces(entries, deadlineNanos));
      if (System.nanoTime() - deadlineNanos >= 0) {
        throw new HostException(
            HostException.Code.TIMEOUT, "adoption took longer than " + PHASE_TIMEOUT);
      }
    }
  }

  private void collectGarbage() {
    boolean dryRun = pass.options.mode() == Mode.DRY_RUN;
    var trashed =
        changeEntries(
            garbage,
            pass.trashBudget,
            entries ->
                client.trashPieces(
                    host,
                    shard.getShardId(),
                    entries,
                    pass.options.fenceEpoch(),
                    dryRun,
                    REQUEST_TIMEOUT));
    report.setTrashedPieces(trashed.getCount()).setTrashedBytes(trashed.getSum());
    Duration retention = Duration.ofSeconds(pass.context.config().trashRetentionS());
    var deleted =
        changeEntries(
            trash,
            pass.deletionBudget,
            entries ->
                client.expirePieces(
                    host, shard.getShardId(), entries, retention, dryRun, REQUEST_TIMEOUT));
    report.setDeletedPieces(deleted.getCount()).setDeletedBytes(deleted.getSum());
  }

  /** Sends entries while budget lasts, and returns statistics of the changed pieces' lengths. */
  private LongSummaryStatistics changeEntries(
      List<InventoryEntry> entries,
      AtomicLong budget,
      Function<List<InventoryEntry>, CompletableFuture<List<InventoryEntry>>> request) {
    var changed = new LongSummaryStatistics();
    int start = 0;
    while (start < entries.size()) {
      int maxCount = Math.min(REQUEST_ENTRY_COUNT, entries.size() - start);
      int count =
          (int)
              Math.min(
                  maxCount, budget.getAndUpdate(remaining -> Math.max(0, remaining - maxCount)));
      if (count == 0) {
        break;
      }
      InventoryPass.checkLeadership(shard);
      List<InventoryEntry> result =
          Rpcs.await(request.apply(entries.subList(start, start + count)));
      result.stream().limit(count).forEach(entry -> changed.accept(entry.length()));
      budget.addAndGet(Math.max(0, count - result.size()));
      start += count;
    }
    report.setDeferredPieces(report.getDeferredPieces() + entries.size() - start);
    return changed;
  }
}
