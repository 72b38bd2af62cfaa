package io.wimbrel.benchmarks.policy;

import static io.wimbrel.benchmarks.policy.SimulatedCluster.CHUNKS_PER_FILE;
import static io.wimbrel.benchmarks.policy.SimulatedCluster.DATA_PIECES;
import static io.wimbrel.benchmarks.policy.SimulatedCluster.FILES_PER_DIRECTORY;
import static io.wimbrel.benchmarks.policy.SimulatedCluster.REPAIR_THRESHOLD;
import static io.wimbrel.benchmarks.policy.SimulatedCluster.TOTAL_PIECES;

import io.wimbrel.health.ChunkHealth;
import io.wimbrel.health.ChunkPieces;
import io.wimbrel.health.HealthOptions;
import io.wimbrel.health.HostState;
import io.wimbrel.health.ShardHealth;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.stream.IntStream;

/** One production {@link ShardHealth}, and a queue that host events discard as the scheduler's. */
final class WimbrelPolicy implements RepairPolicy {
  static final long DIRECTORY_BYTES = 32;
  private static final long FILE_BYTES = 20;
  private static final long CHUNK_BITS = 9;
  private static final int QUEUE_CAPACITY = 1000;

  /** The delta is smaller than the default, because each of the many host events scans it. */
  private static final HealthOptions OPTIONS =
      new HealthOptions(DATA_PIECES, TOTAL_PIECES, REPAIR_THRESHOLD, 1 << 16, 4096);

  private final SimulatedCluster cluster;
  private final ShardHealth health;
  private final Queue<ChunkHealth> queue = new ArrayDeque<>();

  WimbrelPolicy(SimulatedCluster cluster, Path workingDirectory) {
    this.cluster = cluster;
    health = ShardHealth.createEmpty(workingDirectory, OPTIONS);
    updateHosts(
        IntArrayList.toList(IntStream.rangeClosed(1, cluster.detected.getMaxOnlineHostId())));
    health.loadInBulk(this::loadNamespace);
  }

  @Override
  public void updateHosts(IntList hostIds) {
    queue.forEach(chunk -> health.setMarked(chunk.chunkIndex(), false));
    queue.clear();
    health.updateHosts(
        hostIds
            .intStream()
            .mapToObj(
                hostId -> new HostState(hostId, cluster.detected.isOnline(hostId), false, false))
            .toList());
  }

  @Override
  public int selectChunk() {
    if (queue.isEmpty()) {
      queue.addAll(health.popWorstChunks(QUEUE_CAPACITY, REPAIR_THRESHOLD));
    }
    return queue.isEmpty() ? BucketQueue.NONE : queue.remove().chunkIndex();
  }

  @Override
  public void finishAttempt(int chunkIndex, int[] previousHostIds) {
    health.updateChunk(chunkIndex, new ChunkPieces(previousHostIds, 0, 0), getPieces(chunkIndex));
    health.setMarked(chunkIndex, false);
  }

  @Override
  public int getQueuedCount() {
    return queue.size();
  }

  @Override
  public long computeCacheBytes() {
    return CHUNK_BITS * cluster.getChunkCount() / Byte.SIZE
        + FILE_BYTES * cluster.getFileCount()
        + DIRECTORY_BYTES * cluster.getDirectoryCount();
  }

  @Override
  public void close() {
    health.close();
  }

  private void loadNamespace() {
    for (int index = 0; index < cluster.getDirectoryCount(); index++) {
      health.addDirectory(index, index == 0 ? ShardHealth.ROOT : index / FILES_PER_DIRECTORY);
    }
    for (int index = 0; index < cluster.getFileCount(); index++) {
      health.addFile(index, index / FILES_PER_DIRECTORY);
    }
    for (int index = 0; index < cluster.getChunkCount(); index++) {
      health.addChunk(index, index / CHUNKS_PER_FILE, getPieces(index));
    }
  }

  private ChunkPieces getPieces(int chunkIndex) {
    return new ChunkPieces(cluster.copyHostIds(chunkIndex), 0, 0);
  }
}
