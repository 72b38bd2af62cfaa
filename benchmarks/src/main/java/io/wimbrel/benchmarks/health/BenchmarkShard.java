package io.wimbrel.benchmarks.health;

import static io.wimbrel.benchmarks.health.HealthBenchmarkOptions.DATA_PIECES;
import static io.wimbrel.benchmarks.health.HealthBenchmarkOptions.PROVIDER_CAP;
import static io.wimbrel.benchmarks.health.HealthBenchmarkOptions.REPAIR_THRESHOLD;
import static io.wimbrel.benchmarks.health.HealthBenchmarkOptions.TOTAL_PIECES;

import io.wimbrel.health.ChunkHealth;
import io.wimbrel.health.ChunkPieces;
import io.wimbrel.health.HealthOptions;
import io.wimbrel.health.ShardHealth;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;

/** One shard's health state, with the generators of its contents. */
final class BenchmarkShard implements AutoCloseable, SyntheticNamespace.Visitor {
  private static final HealthOptions OPTIONS =
      new HealthOptions(DATA_PIECES, TOTAL_PIECES, REPAIR_THRESHOLD)
          .withCapSteps(
              List.of(IntStream.rangeClosed(PROVIDER_CAP, TOTAL_PIECES).boxed().toList()));

  private final SyntheticNamespace namespace;
  private final SyntheticPlacement placement;
  private final Path directory;
  private final ChunkPieces pieces;

  /** Pairs of chunk index and reported health. */
  private final IntList poppedChunks = new IntArrayList();

  private ShardHealth health;

  BenchmarkShard(SyntheticNamespace namespace, HealthBenchmarkOptions options, Path directory) {
    this.namespace = namespace;
    this.directory = directory;
    placement = new SyntheticPlacement(namespace.getSeed(), options);
    health = ShardHealth.createEmpty(directory.resolve("working"), OPTIONS);
    health.setAttainableCaps(PROVIDER_CAP);
    pieces = new ChunkPieces(new int[placement.getMaxPieces()], 0, 0);
  }

  ShardHealth getHealth() {
    return health;
  }

  void loadChunks() {
    health.loadInBulk(() -> namespace.replayNamespace(this));
  }

  /** Applies the placement's repairs in scattered chunk order. */
  void applyRepairs() {
    var after = new ChunkPieces(new int[placement.getMaxPieces()], 0, 0);
    for (int i = 0; i < namespace.getChunkCount(); i++) {
      int chunkIndex = (int) (i * SyntheticNamespace.PERMUTATION_PRIME % namespace.getChunkCount());
      if (placement.isRepaired(chunkIndex)) {
        placement.generateHosts(chunkIndex, false, pieces.hostIds());
        placement.generateHosts(chunkIndex, true, after.hostIds());
        health.updateChunk(chunkIndex, pieces, after);
      }
    }
  }

  int popChunks(int maxCount, int maxHealth) {
    List<ChunkHealth> popped = health.popWorstChunks(maxCount, maxHealth);
    for (ChunkHealth chunk : popped) {
      poppedChunks.add(chunk.chunkIndex());
      poppedChunks.add(chunk.health());
    }
    return popped.size();
  }

  void writeCheckpoint() {
    health.writeCheckpoint(directory.resolve("checkpoint"), 1);
  }

  void reopenCheckpoint() {
    health.close();
    poppedChunks.clear();
    // Replacing the state with an empty one first keeps a single copy in memory.
    health = ShardHealth.createEmpty(directory.resolve("working"), OPTIONS);
    health.close();
    health =
        ShardHealth.openCheckpoint(
            directory.resolve("working"), OPTIONS, directory.resolve("checkpoint"));
  }

  long countMismatches(boolean[] onlineByHostId, int lastPoppedHealth) {
    return new Recount(health, placement, onlineByHostId)
        .countMismatches(namespace, poppedChunks, lastPoppedHealth);
  }

  @Override
  public void visitDirectory(int directoryIndex, int parentIndex) {
    health.addDirectory(directoryIndex, parentIndex);
  }

  @Override
  public void visitFile(int fileIndex, int directoryIndex, int firstChunkIndex, int chunkCount) {
    health.addFile(fileIndex, directoryIndex);
    for (int i = 0; i < chunkCount; i++) {
      placement.generateHosts(firstChunkIndex + i, false, pieces.hostIds());
      health.addChunk(firstChunkIndex + i, fileIndex, pieces);
      if (placement.isMisplaced()) {
        int requiredCap = TOTAL_PIECES - (firstChunkIndex + i) % (TOTAL_PIECES - PROVIDER_CAP);
        health.setRequiredCaps(firstChunkIndex + i, pieces, requiredCap);
      }
    }
  }

  @Override
  public void close() {
    health.close();
  }
}
