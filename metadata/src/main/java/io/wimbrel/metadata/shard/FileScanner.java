package io.wimbrel.metadata.shard;

import io.wimbrel.health.NodeHealth;
import io.wimbrel.health.ShardHealth;
import io.wimbrel.metadata.shard.v1.DirectoryRow;
import io.wimbrel.metadata.shard.v1.FileRow;
import io.wimbrel.metadata.shard.v1.NameRow;
import io.wimbrel.protocol.v1.UnavailableFile;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.NavigableSet;
import java.util.Optional;
import java.util.TreeSet;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Visits a shard's saved files by subscriber id and key, each once and with its health at that
 * moment. It holds the shard's lock for one batch at a time, so repairs keep committing.
 */
final class FileScanner {
  /** Bounds the keys that a query sorts in memory. */
  private static final int MAX_LOOKUPS = 1 << 15;

  private static final int BATCH_FILES = 256;
  private static final int NO_SUBSCRIBER = -1;

  /** Runs under the shard's lock. */
  interface FileVisitor {
    /** Returns false to end the scan. The loss is null if the file is available. */
    boolean visitFile(
        ShardHealth health, int subscriberId, FileRow file, @Nullable UnavailableFile loss);
  }

  private final ShardStateMachine stateMachine;
  private final ShardRows rows;
  private final FileVisitor visitor;
  private final int dataPieces;
  private IntSet undecodableFiles = IntSet.of();
  private boolean ended;

  FileScanner(ShardStateMachine stateMachine, ShardRows rows, FileVisitor visitor) {
    this.stateMachine = stateMachine;
    this.rows = rows;
    this.visitor = visitor;
    dataPieces = stateMachine.getConfig().dataPieces();
  }

  void visitAllFiles() {
    scanSubscribers(0, "", Integer.MAX_VALUE, _ -> true);
  }

  /** Visits every file of the affected subscribers, from firstId and afterKey up to lastId. */
  void visitAffectedSubscribers(int firstId, String afterKey, int lastId) {
    IntSet undecodableOwners = stateMachine.callLocked(this::listUndecodableOwners);
    scanSubscribers(
        firstId,
        afterKey,
        lastId,
        subscriberId ->
            undecodableOwners.contains(subscriberId) || hasChunkBelowDataPieces(subscriberId));
  }

  /**
   * Visits only the unavailable files of that range, which it finds in the health tree. Returns
   * false, and visits nothing, if more than maxChunks or MAX_LOOKUPS chunks are unavailable.
   */
  boolean tryVisitSparseLoss(int firstId, String afterKey, int lastId, long maxChunks) {
    Optional<int[]> fileIndexes =
        stateMachine.callLocked(health -> listUnavailableIndexes(health, maxChunks));
    if (fileIndexes.isEmpty()) {
      return false;
    }
    byte[] startKey = ShardKeys.encodePathKey(ShardKeys.FILES, firstId, afterKey);
    for (byte[] fileKey : readFileKeys(fileIndexes.get()).tailSet(startKey, false)) {
      ShardScans.checkNotCancelled();
      int subscriberId = ShardKeys.decodeNumber(fileKey, 0);
      if (subscriberId > lastId
          || !stateMachine.callLocked(health -> {
            FileRow file = rows.findRow(fileKey, FileRow.parser());
            return file == null || visitFile(health, subscriberId, file);
          })) {
        break;
      }
    }
    return true;
  }

  private Optional<int[]> listUnavailableIndexes(ShardHealth health, long maxChunks) {
    if (health.getUnavailableCount() > Math.min(maxChunks, MAX_LOOKUPS)) {
      return Optional.empty();
    }
    updateUndecodableFiles(health);
    return Optional.of(
        IntStream.concat(
                health.listWorstFiles(MAX_LOOKUPS, dataPieces - 1).stream()
                    .mapToInt(NodeHealth::index),
                undecodableFiles.intStream())
            .distinct()
            .sorted()
            .toArray());
  }

  /** Runs without the lock, so an index may be reused, and each key is only a candidate. */
  private NavigableSet<byte[]> readFileKeys(int[] fileIndexes) {
    NavigableSet<byte[]> fileKeys = new TreeSet<>(Arrays::compareUnsigned);
    for (int fileIndex : fileIndexes) {
      NameRow name =
          rows.findRow(ShardKeys.encodeKey(ShardKeys.FILE_NAMES, fileIndex), NameRow.parser());
      if (name != null) {
        fileKeys.add(
            ShardKeys.encodePathKey(ShardKeys.FILES, name.getSubscriberId(), name.getPath()));
      }
    }
    return fileKeys;
  }

  private void scanSubscribers(int firstId, String afterKey, int lastId, IntPredicate selected) {
    for (int subscriberId = findFileOwner(firstId);
        !ended && subscriberId != NO_SUBSCRIBER && subscriberId <= lastId;
        subscriberId = findFileOwner(subscriberId + 1)) {
      if (selected.test(subscriberId)) {
        scanFiles(subscriberId, subscriberId == firstId ? afterKey : "");
      }
    }
  }

  /** Returns the lowest id from firstId of a subscriber with saved files, or NO_SUBSCRIBER. */
  private int findFileOwner(int firstId) {
    int[] subscriberId = {NO_SUBSCRIBER};
    rows.reader()
        .scanForward(
            rows.purpose(),
            ShardKeys.FILES,
            ShardKeys.encodeKey(ShardKeys.FILES, firstId),
            (key, _) -> {
              subscriberId[0] = ShardKeys.decodeNumber(key, 0);
              return false;
            });
    return subscriberId[0];
  }

  private boolean hasChunkBelowDataPieces(int subscriberId) {
    return stateMachine.callLocked(health -> {
      DirectoryRow root = rows.findDirectory(subscriberId, "");
      return root != null && health.getDirectoryHealth(root.getDirectoryIndex()) < dataPieces;
    });
  }

  private IntSet listUndecodableOwners(ShardHealth health) {
    updateUndecodableFiles(health);
    return IntOpenHashSet.toSet(
        undecodableFiles
            .intStream()
            .map(fileIndex ->
                rows.getRow(ShardKeys.encodeKey(ShardKeys.FILE_NAMES, fileIndex), NameRow.parser())
                    .getSubscriberId()));
  }

  private void updateUndecodableFiles(ShardHealth health) {

    undecodableFiles =
        IntOpenHashSet.toSet(
            health.listForcedUnavailableChunks().stream()
                .mapToInt(chunk -> health.getFileIndex(chunk.chunkIndex())));
  }

  private void scanFiles(int subscriberId, String afterKey) {
    String lastKey = afterKey;
    while (lastKey != null) {
      ShardScans.checkNotCancelled();
      String batchAfterKey = lastKey;
      lastKey =
          stateMachine.<@Nullable String>callLocked(
              health -> scanBatch(health, subscriberId, batchAfterKey));
    }
  }

  /** Returns the last visited key, or null at the end of the scan. */
  private @Nullable String scanBatch(ShardHealth health, int subscriberId, String afterKey) {
    List<FileRow> files = new ArrayList<>();
    rows.scanRows(
        ShardKeys.encodeKey(ShardKeys.FILES, subscriberId),
        ShardKeys.getSuccessor(ShardKeys.encodePathKey(ShardKeys.FILES, subscriberId, afterKey)),
        FileRow.parser(),
        (_, file) -> files.add(file) && files.size() < BATCH_FILES);
    updateUndecodableFiles(health);
    for (FileRow file : files) {
      if (!visitFile(health, subscriberId, file)) {
        return null;
      }
    }
    return files.size() < BATCH_FILES ? null : files.getLast().getInfo().getKey();
  }

  private boolean visitFile(ShardHealth health, int subscriberId, FileRow file) {
    ended =
        !visitor.visitFile(health, subscriberId, file, describeLoss(health, subscriberId, file));
    return !ended;
  }

  private @Nullable UnavailableFile describeLoss(
      ShardHealth health, int subscriberId, FileRow file) {
    int fileHealth = health.getFileHealth(file.getFileIndex());
    boolean undecodable = undecodableFiles.contains(file.getFileIndex());
    return fileHealth >= dataPieces && !undecodable
        ? null
        : UnavailableFile.newBuilder()
            .setSubscriberId(subscriberId)
            .setKey(file.getInfo().getKey())
            .setSize(file.getInfo().getSize())
            .setHealth(fileHealth)
            .setUndecodable(undecodable)
            .build();
  }
}
