package io.wimbrel.metadata.shard;

import io.wimbrel.health.ChunkPieces;
import io.wimbrel.health.DomainSpread;
import io.wimbrel.health.HealthCopy;
import io.wimbrel.health.IndexCheck;
import io.wimbrel.health.ShardHealth;
import io.wimbrel.metadata.shard.v1.DirectoryRow;
import io.wimbrel.metadata.shard.v1.Extent;
import io.wimbrel.metadata.shard.v1.IndexSpace;
import io.wimbrel.metadata.shard.v1.NameRow;
import io.wimbrel.metadata.shard.v1.OwnerRow;
import io.wimbrel.metadata.shard.v1.ShardCounters;
import io.wimbrel.metadata.shard.v1.UsageRow;
import io.wimbrel.metadata.store.ReadPurpose;
import io.wimbrel.metadata.store.StoreSnapshot;
import io.wimbrel.protocol.config.ClusterConfig;
import io.wimbrel.protocol.rpc.Rpcs;
import io.wimbrel.protocol.spread.CapSteps;
import io.wimbrel.protocol.spread.DomainCaps;
import io.wimbrel.protocol.spread.DomainLevel;
import io.wimbrel.protocol.spread.SpreadPolicy;
import io.wimbrel.protocol.v1.ShardCheck;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.LongAdder;
import java.util.stream.IntStream;

/**
 * The fsck of one replica. It holds the shard's lock only to copy cached health and open snapshots
 * of the store and the host piece index at the same log index. The recount reads the tables and
 * uses no code of the cache.
 *
 * <p>It recounts the health of every chunk, file and directory, the histogram, stored bytes and
 * entry counts, and checks that every chunk has exactly one file and distinct hosts. It needs about
 * 6 bytes of heap per chunk.
 */
final class ShardChecker {
  private static final int MAX_SAMPLES = 20;
  private static final int CHUNKS_PER_TASK = 1 << 18;
  private static final int CHUNKS_PER_THREAD = 1 << 22;

  /** The other cores remain free for repair. */
  private static final int MAX_THREAD_COUNT =
      Math.max(1, Runtime.getRuntime().availableProcessors() / 2);

  private static final byte ABSENT = HealthCopy.ABSENT;

  private record FrozenState(
      HealthCopy health,
      List<Long> histogram,
      List<DomainSpread> spreads,
      long misplacedCount,
      boolean staleCaps,
      IndexCheck indexCheck,
      StoreSnapshot snapshot) {}

  private final ShardRows rows;
  private final ShardCounters counters;
  private final ShardCheck.Builder result = ShardCheck.newBuilder();
  private final byte[] chunkHealth;
  private final byte[][] requiredCaps;
  private final SpreadRules rules;
  private final byte[] fileHealth;
  private final int[] fileParents;
  private final byte[] directoryHealth;
  private final long[] histogram;
  private final LongAdder storedBytes = new LongAdder();

  private ShardChecker(ShardRows rows, ClusterConfig config) {
    this.rows = rows;
    counters = rows.readCounters();
    chunkHealth = createHealthArray(counters.getChunkIndexes());
    requiredCaps = new byte[DomainLevel.ALL.size()][chunkHealth.length];
    rules = new SpreadRules(rows.readHostTable(), config);
    fileHealth = createHealthArray(counters.getFileIndexes());
    fileParents = new int[fileHealth.length];
    directoryHealth = createHealthArray(counters.getDirectoryIndexes());
    histogram = new long[config.totalPieces() + 1];
  }

  static ShardCheck checkShard(ShardStateMachine stateMachine) {
    FrozenState state =
        stateMachine.callLocked(health ->
            new FrozenState(
                health.copyHealth(),
                Arrays.stream(health.getHistogram()).boxed().toList(),
                DomainLevel.ALL.stream().map(level -> health.getSpread(level.ordinal())).toList(),
                health.countMisplacedChunks(),
                health.hasStaleCaps(),
                health.openIndexCheck(),
                stateMachine.getStore().openSnapshot()));
    try (StoreSnapshot snapshot = state.snapshot();
        IndexCheck indexCheck = state.indexCheck()) {
      var checker =
          new ShardChecker(new ShardRows(snapshot, ReadPurpose.FSCK), stateMachine.getConfig());
      checker.recountChunksAndFiles(indexCheck);
      indexCheck.reportMismatches(checker::addMismatch);
      checker.recountDirectories();
      checker.compareUsage();
      checker.compareOwnerBytes();
      checker.compareSpread(state, CapSteps.fromConfig(stateMachine.getConfig()));
      return checker.compareWithCache(state);
    }
  }

  private static byte[] createHealthArray(IndexSpace space) {
    byte[] health = new byte[space.getNextIndex()];
    Arrays.fill(health, ABSENT);
    return health;
  }

  /** Scans ranges of the chunk table on other threads, while this one reads the file tables. */
  private void recountChunksAndFiles(IndexCheck indexCheck) {
    HostStatusTable hosts = rules.hosts();
    int threadCount = Math.min(1 + chunkHealth.length / CHUNKS_PER_THREAD, MAX_THREAD_COUNT);
    // Closing the executor waits for its tasks, so none outlives the snapshot.
    try (var executor =
        Executors.newFixedThreadPool(
            threadCount, Thread.ofPlatform().daemon().name("fsck-", 0).factory())) {
      List<CompletableFuture<Void>> scans =
          IntStream.range(0, Math.ceilDiv(chunkHealth.length + 1, CHUNKS_PER_TASK))
              .mapToObj(taskIndex ->
                  CompletableFuture.runAsync(
                      () -> recountChunks(taskIndex * CHUNKS_PER_TASK, hosts, indexCheck),
                      executor))
              .toList();
      int[] owners = rows.readChunkOwners();
      rows.forEachRow(
          ShardKeys.FILE_NAMES,
          NameRow.parser(),
          (key, name) -> {
            int fileIndex = ShardKeys.decodeNumber(key, 0);
            fileHealth[fileIndex] = ShardHealth.NO_HEALTH;
            fileParents[fileIndex] = name.getParentIndex();
          });
      scans.forEach(Rpcs::await);
      recountFiles(owners);
    }
  }

  private void recountChunks(int firstChunkIndex, HostStatusTable hosts, IndexCheck indexCheck) {
    // The last range has no end, so that it finds records beyond the allocated indexes.
    int endIndex =
        firstChunkIndex + CHUNKS_PER_TASK > chunkHealth.length
            ? Integer.MAX_VALUE
            : firstChunkIndex + CHUNKS_PER_TASK;
    try (IndexCheck.RecordBatch batch = indexCheck.openBatch()) {
      var hostIds = new IntOpenHashSet(8 * histogram.length);
      rows.scanChunks(
          firstChunkIndex,
          (chunkIndex, record) -> {
            if (chunkIndex >= endIndex) {
              return false;
            }
            if (chunkIndex >= chunkHealth.length) {
              addMismatch(
                  "chunk " + chunkIndex + " has a record, but its index was never allocated");
              return true;
            }
            chunkHealth[chunkIndex] = (byte) hosts.computeHealth(record);
            DomainCaps caps = rules.computeRequiredCaps(record);
            DomainLevel.ALL.forEach(
                level -> requiredCaps[level.ordinal()][chunkIndex] = (byte) caps.getCap(level));
            storedBytes.add(record.getLength());
            ChunkPieces pieces = HealthInputs.toChunkPieces(record);
            hostIds.clear();
            for (int hostId : pieces.hostIds()) {
              if (hostId != 0 && !hostIds.add(hostId)) {
                addMismatch("chunk %d has two pieces on host %d".formatted(chunkIndex, hostId));
              }
            }
            batch.addRecord(chunkIndex, pieces);
            return true;
          });
    }
  }

  private void recountFiles(int[] owners) {
    for (int chunkIndex = 0; chunkIndex < owners.length; chunkIndex++) {
      byte health = chunkHealth[chunkIndex];
      int fileIndex = owners[chunkIndex];
      if (health == ABSENT) {
        if (fileIndex != ShardRows.NO_OWNER) {
          addMismatch("chunk %d of file %d has no record".formatted(chunkIndex, fileIndex));
        }
        continue;
      }
      histogram[Math.min(health, histogram.length - 1)]++;
      if (fileIndex < 0 || fileHealth[fileIndex] == ABSENT) {
        addMismatch("chunk " + chunkIndex + " does not belong to exactly one file");
      } else if (health < fileHealth[fileIndex]) {
        fileHealth[fileIndex] = health;
      }
    }
    result.setChunkCount(Arrays.stream(histogram).sum());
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
    for (int fileIndex = 0; fileIndex < fileHealth.length; fileIndex++) {
      byte health = fileHealth[fileIndex];
      if (health != ABSENT) {
        result.setFileCount(result.getFileCount() + 1);
        int ancestor = fileParents[fileIndex];
        entryCounts[ancestor]++;
        while (ancestor != ShardHealth.ROOT && health < directoryHealth[ancestor]) {
          directoryHealth[ancestor] = health;
          ancestor = parents[ancestor];
        }
      }
    }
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

  private void compareUsage() {
    if (!counters.getUsageComplete()) {
      return;
    }
    Map<Integer, LongSummaryStatistics> fileSizes = new HashMap<>();
    rows.forEachRow(
        ShardKeys.USAGE,
        UsageRow.parser(),
        (key, _) -> fileSizes.put(ShardKeys.decodeNumber(key, 0), new LongSummaryStatistics()));
    rows.forEachFile((subscriberId, file) ->
        fileSizes
            .computeIfAbsent(subscriberId, _ -> new LongSummaryStatistics())
            .accept(file.getInfo().getSize()));
    fileSizes.forEach((subscriberId, sizes) -> {
      UsageRow usage = rows.readUsage(subscriberId);
      compareValue(
          "file count of subscriber " + subscriberId, usage.getFileCount(), sizes.getCount());
      compareValue("bytes of subscriber " + subscriberId, usage.getByteCount(), sizes.getSum());
    });
  }

  private void compareOwnerBytes() {
    if (!counters.getOwnersCounted() || !counters.getUsageComplete()) {
      return;
    }
    var byteCount = new LongAdder();
    rows.forEachRow(
        ShardKeys.OWNERS, OwnerRow.parser(), (_, owner) -> byteCount.add(owner.getStoredBytes()));
    rows.forEachRow(
        ShardKeys.DELETED_EXTENTS,
        Extent.parser(),
        (_, extent) -> byteCount.add(Extents.countBytes(extent)));
    compareValue("bytes of all subscribers and deleted chunks", byteCount.sum(), storedBytes.sum());
  }

  private ShardCheck compareWithCache(FrozenState state) {
    compareHealth("chunk", state.health().chunks(), chunkHealth);
    compareHealth("file", state.health().files(), fileHealth);
    compareHealth("directory", state.health().directories(), directoryHealth);
    for (int health = 0; health < histogram.length; health++) {
      compareValue(
          "chunk count at health " + health, state.histogram().get(health), histogram[health]);
    }
    compareValue("stored_bytes", counters.getStoredBytes(), storedBytes.sum());
    return result.build();
  }

  private void compareSpread(FrozenState state, CapSteps steps) {
    DomainCaps attainableCaps =
        new SpreadPolicy(steps, rules.hosts().getStatuses())
            .getAttainableCaps()
            .raiseTo(steps.getLowestCaps());
    var misplacedChunks = new BitSet();
    for (DomainLevel level : DomainLevel.ALL) {
      int attainableCap = attainableCaps.getCap(level);
      compareValue(
          "attainable %s cap".formatted(level.getLabel()),
          state.spreads().get(level.ordinal()).attainableCap(),
          attainableCap);
      byte[] cachedCaps = state.health().requiredCaps()[level.ordinal()];
      byte[] recountedCaps = requiredCaps[level.ordinal()];
      var caps = new TreeSet<>(steps.listSteps(level));
      int chunkCount = state.staleCaps() ? 0 : Math.min(cachedCaps.length, recountedCaps.length);
      for (int index = 0; index < chunkCount; index++) {
        int requiredCap = caps.ceiling((int) recountedCaps[index]);
        if (requiredCap > attainableCap) {
          misplacedChunks.set(index);
        }
        if (cachedCaps[index] != requiredCap) {
          compareValue(
              "required %s cap of chunk %d".formatted(level.getLabel(), index),
              cachedCaps[index],
              requiredCap);
        }
      }
    }
    if (!state.staleCaps()) {
      compareValue("misplaced chunk count", state.misplacedCount(), misplacedChunks.cardinality());
    }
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

  private synchronized void addMismatch(String description) {
    result.setMismatchCount(result.getMismatchCount() + 1);
    if (result.getMismatchSamplesCount() < MAX_SAMPLES) {
      result.addMismatchSamples(description);
    }
  }
}
