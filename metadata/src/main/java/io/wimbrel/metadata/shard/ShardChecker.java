package io.wimbrel.metadata.shard;

import io.wimbrel.health.HealthCopy;
import io.wimbrel.health.IndexCheck;
import io.wimbrel.health.ShardHealth;
import io.wimbrel.metadata.shard.v1.DirectoryRow;
import io.wimbrel.metadata.shard.v1.IndexSpace;
import io.wimbrel.metadata.shard.v1.NameRow;
import io.wimbrel.metadata.shard.v1.ShardCounters;
import io.wimbrel.metadata.store.ReadPurpose;
import io.wimbrel.metadata.store.StoreSnapshot;
import io.wimbrel.protocol.v1.ChunkRecord;
import io.wimbrel.protocol.v1.ShardCheck;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import java.util.Arrays;
import java.util.List;

/**
 * The fsck of one replica. It holds the shard's lock only to copy cached health and open snapshots
 * of the store and the host piece index at the same log index. The recount reads the tables and
 * uses no code of the cache.
 */
final class ShardChecker {
  private static final int MAX_SAMPLES = 20;
  private static final byte ABSENT = HealthCopy.ABSENT;

  private record FrozenState(
      HealthCopy health, List<Long> histogram, IndexCheck indexCheck, StoreSnapshot snapshot) {}

  private final ShardRows rows;
  private final ShardCounters counters;
  private final ShardCheck.Builder result = ShardCheck.newBuilder();
  private final byte[] chunkHealth;
  private final byte[] fileHealth;
  private final byte[] directoryHealth;
  private final long[] histogram;
  private long storedBytes;

  private ShardChecker(ShardRows rows, int totalPieces) {
    this.rows = rows;
    counters = rows.readCounters();
    chunkHealth = createHealthArray(counters.getChunkIndexes());
    fileHealth = createHealthArray(counters.getFileIndexes());
    directoryHealth = createHealthArray(counters.getDirectoryIndexes());
    histogram = new long[totalPieces + 1];
  }

  static ShardCheck checkShard(ShardStateMachine stateMachine) {
    FrozenState state =
        stateMachine.callLocked(health ->
            new FrozenState(
                health.copyHealth(),
                Arrays.stream(health.getHistogram()).boxed().toList(),
                health.openIndexCheck(),
                stateMachine.getStore().openSnapshot()));
    try (StoreSnapshot snapshot = state.snapshot();
        IndexCheck indexCheck = state.indexCheck()) {
      var checker =
          new ShardChecker(
              new ShardRows(snapshot, ReadPurpose.FSCK), stateMachine.getConfig().totalPieces());
      checker.recountChunks(indexCheck);
      indexCheck.reportMismatches(checker::addMismatch);
      checker.recountDirectories();
      return checker.compareWithCache(state);
    }
  }

  private static byte[] createHealthArray(IndexSpace space) {
    byte[] health = new byte[space.getNextIndex()];
    Arrays.fill(health, ABSENT);
    return health;
  }

  private void recountChunks(IndexCheck indexCheck) {
    rows.forEachRow(
        ShardKeys.FILE_NAMES,
        NameRow.parser(),
        (key, _) -> {
          fileHealth[ShardKeys.decodeNumber(key, 0)] = ShardHealth.NO_HEALTH;
          result.setFileCount(result.getFileCount() + 1);
        });
    HostTable hosts = rows.readHostTable();
    int[] owners = rows.readChunkOwners();
    rows.scanChunks(
        0,
        (chunkIndex, record) -> {
          byte health = (byte) hosts.computeHealth(record);
          chunkHealth[chunkIndex] = health;
          histogram[health]++;
          storedBytes += record.getLength();
          int fileIndex = owners[chunkIndex];
          if (fileIndex < 0 || fileHealth[fileIndex] == ABSENT) {
            addMismatch("chunk " + chunkIndex + " does not belong to exactly one file");
          } else if (health < fileHealth[fileIndex]) {
            fileHealth[fileIndex] = health;
          }
          checkDistinctHosts(chunkIndex, record);
          indexCheck.addRecord(chunkIndex, HealthInputs.toChunkPieces(record));
          return true;
        });
    for (int chunkIndex = 0; chunkIndex < owners.length; chunkIndex++) {
      if (owners[chunkIndex] != ShardRows.NO_OWNER && chunkHealth[chunkIndex] == ABSENT) {
        addMismatch("chunk %d of file %d has no record".formatted(chunkIndex, owners[chunkIndex]));
      }
    }
    result.setChunkCount(Arrays.stream(histogram).sum());
  }

  private void checkDistinctHosts(int chunkIndex, ChunkRecord record) {
    var hostIds = new IntOpenHashSet(record.getHostIdsCount());
    for (int pieceIndex = 0; pieceIndex < record.getHostIdsCount(); pieceIndex++) {
      int hostId = record.getHostIds(pieceIndex);
      if (hostId != 0 && !hostIds.add(hostId)) {
        addMismatch("chunk %d has two pieces on host %d".formatted(chunkIndex, hostId));
      }
    }
  }

  private void recountDirectories() {
    int[] parents = new int[directoryHealth.length];
    int[] entryCounts = new int[directoryHealth.length];
    rows.forEachRow(
        ShardKeys.DIRECTORY_NAMES,
        NameRow.parser(),
        (key, name) -> {
          int directoryIndex = ShardKeys.decodeNumber(key, 0);
          parents[directoryIndex] = name.getParentIndex();
          directoryHealth[directoryIndex] = ShardHealth.NO_HEALTH;
          if (name.getParentIndex() != ShardHealth.ROOT) {
            entryCounts[name.getParentIndex()]++;
          }
        });
    rows.forEachRow(
        ShardKeys.FILE_NAMES,
        NameRow.parser(),
        (key, name) -> {
          byte health = fileHealth[ShardKeys.decodeNumber(key, 0)];
          int ancestor = name.getParentIndex();
          entryCounts[ancestor]++;
          while (ancestor != ShardHealth.ROOT && health < directoryHealth[ancestor]) {
            directoryHealth[ancestor] = health;
            ancestor = parents[ancestor];
          }
        });
    rows.forEachRow(
        ShardKeys.DIRECTORIES,
        DirectoryRow.parser(),
        (_, directory) -> {
          int index = directory.getDirectoryIndex();
          compareValue(
              "entry count of directory " + index, directory.getEntryCount(), entryCounts[index]);
          result.setDirectoryCount(result.getDirectoryCount() + 1);
        });
  }

  private ShardCheck compareWithCache(FrozenState state) {
    compareHealth("chunk", state.health().chunks(), chunkHealth);
    compareHealth("file", state.health().files(), fileHealth);
    compareHealth("directory", state.health().directories(), directoryHealth);
    for (int health = 0; health < histogram.length; health++) {
      compareValue(
          "chunk count at health " + health, state.histogram().get(health), histogram[health]);
    }
    compareValue("stored_bytes", counters.getStoredBytes(), storedBytes);
    return result.build();
  }

  private void compareHealth(String kind, byte[] cached, byte[] recounted) {
    for (int index = 0; index < Math.max(cached.length, recounted.length); index++) {
      byte cachedHealth = index < cached.length ? cached[index] : ABSENT;
      byte recountedHealth = index < recounted.length ? recounted[index] : ABSENT;
      if (cachedHealth != recountedHealth) {
        compareValue(
            "health of %s %d (-1 is absent)".formatted(kind, index), cachedHealth, recountedHealth);
      }
    }
  }

  private void compareValue(String name, long cached, long recounted) {
    if (cached != recounted) {
      addMismatch("%s: cached %d, recounted %d".formatted(name, cached, recounted));
    }
  }

  private void addMismatch(String description) {
    result.setMismatchCount(result.getMismatchCount() + 1);
    if (result.getMismatchSamplesCount() < MAX_SAMPLES) {
      result.addMismatchSamples(description);
    }
  }
}
