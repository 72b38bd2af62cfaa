package io.wimbrel.metadata.shard;

import io.wimbrel.health.NodeHealth;
import io.wimbrel.health.ShardHealth;
import io.wimbrel.metadata.shard.v1.DirectoryRow;
import io.wimbrel.metadata.shard.v1.FileRow;
import io.wimbrel.metadata.shard.v1.NameRow;
import io.wimbrel.protocol.cluster.VersionIds;
import io.wimbrel.protocol.v1.UnavailableFile;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.Arrays;
import java.util.List;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Visits every version of a shard's files by subscriber id, key and descending version, each once
 * and with its health at that moment. It holds the shard's lock for one batch at a time, so repairs
 * keep committing.
 */
final class FileScanner {
  /** Bounds the keys that a query sorts in memory. */
  private static final int MAX_LOOKUPS = 1 << 15;

  /** The sum of the batches that a new VersionCursor reads, so that it reads no row twice. */
  private static final int BATCH_FILES = 255;

  private static final int NO_SUBSCRIBER = -1;

  /** A version need not exist. VersionRows.END follows all versions of its key. */
  record Position(int subscriberId, String key, long version) {
    static final Position START = new Position(0, "", VersionRows.END);

    static Position fromRow(int subscriberId, FileRow row) {
      return new Position(subscriberId, row.getInfo().getKey(), row.getInfo().getVersion());
    }
  }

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
    scanSubscribers(Position.START, Integer.MAX_VALUE, _ -> true);
  }

  /** Visits every file of the affected subscribers, after start and up to lastId. */
  void visitAffectedSubscribers(Position start, int lastId) {
    IntSet undecodableOwners = stateMachine.callLocked(this::listUndecodableOwners);
    scanSubscribers(
        start,
        lastId,
        subscriberId ->
            undecodableOwners.contains(subscriberId) || hasChunkBelowDataPieces(subscriberId));
  }

  /**
   * Visits only the unavailable files of that range, which it finds in the health tree. Returns
   * false, and visits nothing, if more than maxChunks or MAX_LOOKUPS chunks are unavailable.
   */
  boolean tryVisitSparseLoss(Position start, int lastId, long maxChunks) {
    Optional<int[]> fileIndexes =
        stateMachine.callLocked(health -> listUnavailableIndexes(health, maxChunks));
    if (fileIndexes.isEmpty()) {
      return false;
    }
    for (Position position :
        readPositions(fileIndexes.get()).tailMap(encodePosition(start), false).values()) {
      ShardScans.checkNotCancelled();
      int subscriberId = position.subscriberId();
      if (subscriberId > lastId
          || !stateMachine.callLocked(health -> {
            FileRow file =
                new VersionRows(rows, subscriberId)
                    .findByNumber(position.key(), position.version());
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

  /** Runs without the lock, so an index may be reused, and each position is only a candidate. */
  private NavigableMap<byte[], Position> readPositions(int[] fileIndexes) {
    return stateMachine.queryRows(
        rows.purpose(),
        snapshot -> {
          NavigableMap<byte[], Position> positions = new TreeMap<>(Arrays::compareUnsigned);
          for (int fileIndex : fileIndexes) {
            NameRow name =
                snapshot.findRow(
                    ShardKeys.encodeKey(ShardKeys.FILE_NAMES, fileIndex), NameRow.parser());
            FileRow file =
                name == null
                    ? null
                    : new VersionRows(snapshot, name.getSubscriberId()).findNamedFile(name);
            if (name != null && file != null) {
              Position position = Position.fromRow(name.getSubscriberId(), file);
              positions.put(encodePosition(position), position);
            }
          }
          return positions;
        });
  }

  private byte[] encodePosition(Position position) {
    return new VersionRows(rows, position.subscriberId())
        .encodePosition(position.key(), position.version());
  }

  private void scanSubscribers(Position start, int lastId, IntPredicate selected) {
    for (int subscriberId = findFileOwner(start.subscriberId());
        !ended && subscriberId != NO_SUBSCRIBER && subscriberId <= lastId;
        subscriberId = findFileOwner(subscriberId + 1)) {
      if (selected.test(subscriberId)) {
        scanFiles(
            subscriberId == start.subscriberId()
                ? start
                : new Position(subscriberId, "", VersionRows.END));
      }
    }
  }

  /** Returns the lowest id from firstId of a subscriber with a directory, or NO_SUBSCRIBER. */
  private int findFileOwner(int firstId) {
    int[] subscriberId = {NO_SUBSCRIBER};
    rows.reader()
        .scanForward(
            rows.purpose(),
            ShardKeys.DIRECTORIES,
            ShardKeys.encodeKey(ShardKeys.DIRECTORIES, firstId),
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

  private void scanFiles(Position start) {
    Position last = start;
    while (last != null) {
      ShardScans.checkNotCancelled();
      Position batchStart = last;
      last = stateMachine.<@Nullable Position>callLocked(health -> scanBatch(health, batchStart));
    }
  }

  /** Returns the last visited position, or null at the end of the scan. */
  private @Nullable Position scanBatch(ShardHealth health, Position start) {
    int subscriberId = start.subscriberId();
    List<FileRow> files =
        new VersionCursor(new VersionRows(rows, subscriberId), "", start.key(), start.version())
            .readRows(BATCH_FILES);
    updateUndecodableFiles(health);
    for (FileRow file : files) {
      if (!file.getInfo().getDeleteMarker() && !visitFile(health, subscriberId, file)) {
        return null;
      }
    }
    return files.size() < BATCH_FILES ? null : Position.fromRow(subscriberId, files.getLast());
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
            .setVersion(file.getInfo().getVersion())
            .setNoncurrentVersionId(
                VersionRows.isCurrent(file) ? "" : VersionIds.formatId(file.getInfo()))
            .build();
  }
}
