package io.wimbrel.metadata.shard;

import static io.wimbrel.protocol.config.Ranges.checkRange;

import io.wimbrel.codec.PieceMasks;
import io.wimbrel.health.ChunkHealth;
import io.wimbrel.health.ShardHealth;
import io.wimbrel.metadata.shard.v1.FileRow;
import io.wimbrel.metadata.shard.v1.NameRow;
import io.wimbrel.metadata.store.ReadPurpose;
import io.wimbrel.protocol.v1.ChunkDeficit;
import io.wimbrel.protocol.v1.ChunkRecord;
import io.wimbrel.protocol.v1.FileDeficit;
import io.wimbrel.protocol.v1.FileTotals;
import io.wimbrel.protocol.v1.FileTotalsRequest;
import io.wimbrel.protocol.v1.SubscriberTotals;
import io.wimbrel.protocol.v1.UnavailableFile;
import io.wimbrel.protocol.v1.UnavailableFiles;
import io.wimbrel.protocol.v1.UnavailableFilesRequest;
import it.unimi.dsi.fastutil.HashCommon;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableSet;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Totals and lists the unavailable files of a shard. It scans a subscriber's files in batches and
 * holds the shard's lock for one batch at a time, so memory is bounded and repairs keep committing.
 * Each file is visited once, with its health at that moment.
 */
final class LossQueries {
  private static final int BATCH_FILES = 256;

  /** Keeps a page of the longest keys below the message size limit. */
  private static final int MAX_PAGE_FILES = 2000;

  private static final int MAX_SAMPLED_CHUNKS_PER_FILE = 1024;

  /** Otherwise the sample of a few very large files could be empty. */
  private static final int MIN_SAMPLED_FILES = 8;

  /** Runs under the shard's lock. */
  private interface FileVisitor {
    /** Returns false to end the scan. The loss is null if the file is available. */
    boolean visitFile(ShardHealth health, FileRow file, @Nullable UnavailableFile loss);
  }

  private final ShardStateMachine stateMachine;
  private final ShardRows rows;
  private final int dataPieces;

  /** The host table as it would be with every host online. */
  private HostStatusTable returnedHosts = HostStatusTable.EMPTY;

  LossQueries(ShardStateMachine stateMachine) {
    this.stateMachine = stateMachine;
    rows = new ShardRows(stateMachine.getStore(), ReadPurpose.HEALTH_QUERY);
    dataPieces = stateMachine.getConfig().dataPieces();
  }

  FileTotals computeTotals(FileTotalsRequest request) {
    var result = FileTotals.newBuilder();
    for (int subscriberId : listSubscribers(request.getAffectedOnly())) {
      var totals = SubscriberTotals.newBuilder().setSubscriberId(subscriberId);
      scanFiles(
          subscriberId,
          "",
          (health, file, loss) -> {
            totals
                .setFileCount(totals.getFileCount() + 1)
                .setByteCount(totals.getByteCount() + file.getInfo().getSize());
            if (loss != null) {
              totals
                  .setUnavailableFileCount(totals.getUnavailableFileCount() + 1)
                  .setUnavailableByteCount(totals.getUnavailableByteCount() + loss.getSize());
              double sampleRate = request.getSampleChunks() / (double) health.getUnavailableCount();
              sampleFile(health, file.getFileIndex(), loss, sampleRate, result);
            }
            return true;
          });
      if (!request.getAffectedOnly() || totals.getUnavailableFileCount() > 0) {
        result.addSubscribers(totals);
      }
    }
    return result.build();
  }

  UnavailableFiles listUnavailableFiles(UnavailableFilesRequest request) {
    checkRange("max_files", request.getMaxFiles(), 1, MAX_PAGE_FILES);
    int firstId = request.getSubscriberId();
    int lastId = request.getSingleSubscriber() ? firstId : Integer.MAX_VALUE;
    var page = UnavailableFiles.newBuilder();
    for (int subscriberId : listSubscribers(true).subSet(firstId, true, lastId, true)) {
      scanFiles(
          subscriberId,
          subscriberId == firstId ? request.getAfterKey() : "",
          (_, _, loss) ->
              loss == null || page.addFiles(loss).getFilesCount() < request.getMaxFiles());
      if (page.getFilesCount() == request.getMaxFiles()) {
        break;
      }
    }
    return page.build();
  }

  private NavigableSet<Integer> listSubscribers(boolean affectedOnly) {
    return stateMachine.callLocked(health -> {
      var subscriberIds = new TreeSet<Integer>();
      health.listWorstChildren(ShardHealth.ROOT, Integer.MAX_VALUE).stream()
          .filter(root -> !affectedOnly || root.health() < dataPieces)
          .forEach(root -> subscriberIds.add(getOwner(ShardKeys.DIRECTORY_NAMES, root.index())));
      listUndecodableFiles(health)
          .forEach(fileIndex -> subscriberIds.add(getOwner(ShardKeys.FILE_NAMES, fileIndex)));
      return subscriberIds;
    });
  }

  private int getOwner(byte[] nameTable, int index) {
    return rows.getRow(ShardKeys.encodeKey(nameTable, index), NameRow.parser()).getSubscriberId();
  }

  private static Set<Integer> listUndecodableFiles(ShardHealth health) {
    return health.listForcedUnavailableChunks().stream()
        .map(chunk -> health.getFileIndex(chunk.chunkIndex()))
        .collect(Collectors.toSet());
  }

  private void scanFiles(int subscriberId, String afterKey, FileVisitor visitor) {
    String lastKey = afterKey;
    while (lastKey != null) {
      String batchAfterKey = lastKey;
      lastKey =
          stateMachine.<@Nullable String>callLocked(
              health -> scanBatch(health, subscriberId, batchAfterKey, visitor));
      // The lock is not fair: without a pause, this thread would retake it before a waiter wakes.
      LockSupport.parkNanos(100_000);
    }
  }

  /** Returns the last visited key, or null at the end of the scan. */
  private @Nullable String scanBatch(
      ShardHealth health, int subscriberId, String afterKey, FileVisitor visitor) {
    List<FileRow> files = new ArrayList<>();
    rows.scanRows(
        ShardKeys.encodeKey(ShardKeys.FILES, subscriberId),
        ShardKeys.getSuccessor(ShardKeys.encodePathKey(ShardKeys.FILES, subscriberId, afterKey)),
        FileRow.parser(),
        (_, file) -> files.add(file) && files.size() < BATCH_FILES);
    Set<Integer> undecodableFiles = listUndecodableFiles(health);
    for (FileRow file : files) {
      int fileHealth = health.getFileHealth(file.getFileIndex());
      boolean undecodable = undecodableFiles.contains(file.getFileIndex());
      UnavailableFile loss =
          fileHealth >= dataPieces && !undecodable
              ? null
              : UnavailableFile.newBuilder()
                  .setSubscriberId(subscriberId)
                  .setKey(file.getInfo().getKey())
                  .setSize(file.getInfo().getSize())
                  .setHealth(fileHealth)
                  .setUndecodable(undecodable)
                  .build();
      if (!visitor.visitFile(health, file, loss)) {
        return null;
      }
    }
    return files.size() < BATCH_FILES ? null : files.getLast().getInfo().getKey();
  }

  private void sampleFile(
      ShardHealth health,
      int fileIndex,
      UnavailableFile loss,
      double sampleRate,
      FileTotals.Builder result) {
    boolean required = sampleRate > 0 && result.getSamplesCount() < MIN_SAMPLED_FILES;
    if (!required
        && Integer.toUnsignedLong(HashCommon.murmurHash3(fileIndex)) >= sampleRate * 0x1p32) {
      result.setSampled(true);
      return;
    }
    int[] chunkIndexes =
        health.listWorstChunks(fileIndex, MAX_SAMPLED_CHUNKS_PER_FILE).stream()
            .filter(chunk -> chunk.health() < dataPieces)
            .mapToInt(ChunkHealth::chunkIndex)
            .toArray();
    if (chunkIndexes.length == MAX_SAMPLED_CHUNKS_PER_FILE) {
      result.setSampled(true);
    }
    result.addSamples(
        FileDeficit.newBuilder()
            .setUndecodable(loss.getUndecodable())
            .addAllChunks(
                rows.getChunks(chunkIndexes).stream().map(this::computeDeficit).toList()));
  }

  private ChunkDeficit computeDeficit(ChunkRecord record) {
    HostStatusTable hosts = stateMachine.getHostTable();
    if (returnedHosts.getEventSequence() != hosts.getEventSequence()) {
      returnedHosts =
          hosts.withStatuses(
              hosts.getEventSequence(),
              hosts.getStatuses().stream()
                  .map(status -> status.toBuilder().setOnline(true).build())
                  .toList());
    }
    long liveMask = hosts.computeLiveMask(record);
    var deficit =
        ChunkDeficit.newBuilder().setMissingPieceCount(dataPieces - Long.bitCount(liveMask));
    for (int pieceIndex : PieceMasks.toIndexes(returnedHosts.computeLiveMask(record) & ~liveMask)) {
      deficit.addHostIds(record.getHostIds(pieceIndex));
    }
    return deficit.build();
  }
}
