package io.wimbrel.metadata.maintenance;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Lists;
import io.wimbrel.metadata.shard.Shard;
import io.wimbrel.metadata.store.ReadPurpose;
import io.wimbrel.protocol.piece.InventoryEntry;
import io.wimbrel.protocol.piece.PieceKey;
import io.wimbrel.protocol.rpc.Rpcs;
import io.wimbrel.protocol.v1.ChunkRecord;
import io.wimbrel.protocol.v1.HostRecord;
import io.wimbrel.protocol.v1.InventoryPassRequest.Mode;
import io.wimbrel.protocol.v1.InventoryReport;
import io.wimbrel.protocol.v1.PieceAdoptionProposed;
import io.wimbrel.protocol.v1.PieceReplacement;
import io.wimbrel.protocol.v1.PieceReport;
import io.wimbrel.protocol.v1.RepairCommit;
import io.wimbrel.protocol.v1.StoredPiece;
import io.wimbrel.transfer.host.HostClient;
import io.wimbrel.transfer.host.HostException;
import io.wimbrel.transfer.host.InventoryClient;
import java.time.Duration;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.Optional;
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
  private static final Duration LISTING_TIMEOUT = Duration.ofMinutes(2);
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
    boolean settled =
        ReferenceBatch.countUnavailableChunks(shard)
            <= (missing.isEmpty() ? batch.getInitialUnavailableCount() : 0);
    if (pass.options.mode() != Mode.RECONCILE && settled && batch.listsAllUnavailableChunks()) {
      collectGarbage();
    }
  }

  private void listInventory() {
    long deadlineNanos = System.nanoTime() + LISTING_TIMEOUT.toNanos();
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

  /** Records unreferenced pieces of unavailable chunks, such as those moved since a backup. */
  private void adoptPieces() {
    for (List<InventoryEntry> entries :
        Lists.partition(adoptable, pass.context.getReadBatchSize())) {
      restoreEntries(entries);
      List<RepairCommit> commits =
          entries.stream().map(this::prepareAdoption).flatMap(Optional::stream).toList();
      if (!commits.isEmpty()) {
        int count =
            Rpcs.await(shard.commitRepairs(commits)).stream()
                .mapToInt(Shard.RepairResult::replacedPieceCount)
                .sum();
        report.setAdoptedPieces(report.getAdoptedPieces() + count);
      }
    }
  }

  private Optional<RepairCommit> prepareAdoption(InventoryEntry entry) {
    int chunkIndex = batch.findUnavailableChunk(entry.chunkId());
    ChunkRecord record =
        shard.readChunks(ReadPurpose.RECONCILIATION, new int[] {chunkIndex}).getFirst();
    int hostId = host.getStatus().getHostId();
    if (record == null
        || record.getChunkId() != entry.chunkId()
        || entry.pieceIndex() >= record.getHostIdsCount()
        || record.getHostIdsList().contains(hostId)) {
      return Optional.empty();
    }
    var piece = new PieceLocation(shard, chunkIndex, record, entry.pieceIndex(), host);
    if (piece.isLive()) {
      return Optional.empty();
    }
    byte[] sealedPiece = Rpcs.await(pass.context.checker().readPiece(piece));
    if (!pass.context.checker().openPiece(piece, sealedPiece.clone())) {
      return Optional.empty();
    }
    // Rewriting it in the current epoch makes a delayed trash request miss the piece.
    long epoch = shard.getWriteEpoch();
    long bootId =
        Rpcs.await(
            client.writePiece(
                host,
                piece.getKey(),
                epoch,
                sealedPiece,
                HostClient.Priority.BACKGROUND,
                HostClient.Caching.UNCACHED,
                PieceChecker.TIMEOUT));
    pass.context
        .events()
        .recordEvent(() ->
            PieceAdoptionProposed.newBuilder()
                .setChunkId(entry.chunkId())
                .setPieceIndex(entry.pieceIndex())
                .setHostId(hostId)
                .build());
    var stored =
        StoredPiece.newBuilder()
            .setPieceIndex(entry.pieceIndex())
            .setHostId(hostId)
            .setBootId(bootId);
    return Optional.of(
        RepairCommit.newBuilder()
            .setAdoption(true)
            .setChunkIndex(chunkIndex)
            .setChunkId(entry.chunkId())
            .setEpoch(epoch)
            .addReplacements(
                PieceReplacement.newBuilder()
                    .setPiece(stored)
                    .setReplacedHostId(record.getHostIds(entry.pieceIndex())))
            .build());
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
