package io.wimbrel.benchmarks.health;

import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;

/**
 * Generates one shard's directories and files from a seed, so they can be replayed instead of
 * stored. At 40 million files and 300 million chunks there are 60,000 subscribers with Zipf sizes,
 * trees up to 32 deep, a directory of 1 million files and a file of 100,000 chunks; smaller runs
 * scale these down.
 */
public final class SyntheticNamespace {
  private static final int MAX_DEPTH = 32;
  private static final int FILES_PER_DIRECTORY = 12;

  /** Every fourth file models a later upload: a reused file index and an older directory. */
  private static final int SCATTER_INTERVAL = 4;

  /** A prime above every index, so multiplying by it permutes any range. */
  static final long PERMUTATION_PRIME = 2_654_435_761L;

  /** Receives parents before children, and chunk indexes in ascending order. */
  public interface Visitor {
    void visitDirectory(int directoryIndex, int parentIndex);

    void visitFile(int fileIndex, int directoryIndex, int firstChunkIndex, int chunkCount);
  }

  private record Subscriber(
      int fileCount, int chunkCount, int flatFileCount, int largeFileChunks) {}

  private final List<Subscriber> subscribers = new ArrayList<>();
  private final long seed;
  private int fileCount;
  private int chunkCount;

  private SyntheticNamespace(long seed) {
    this.seed = seed;
  }

  static List<SyntheticNamespace> createShards(HealthBenchmarkOptions options) {
    return createShards(options.files(), options.chunks(), options.shards(), options.seed());
  }

  /** Assigns subscribers to shards in turn, without balancing their sizes. */
  public static List<SyntheticNamespace> createShards(
      int totalFiles, int totalChunks, int shardCount, long seed) {
    List<SyntheticNamespace> shards =
        new SplittableRandom(seed).longs(shardCount).mapToObj(SyntheticNamespace::new).toList();
    int subscriberCount = Math.clamp(totalFiles * 3L / 2000, 1, 60_000);
    int largeFileChunks = Math.min(100_000, (totalChunks - totalFiles) / 20);
    long spareChunks = totalChunks - totalFiles - largeFileChunks;
    long remainingFiles = totalFiles;
    double remainingWeight = 0;
    for (int rank = 1; rank <= subscriberCount; rank++) {
      remainingWeight += 1.0 / rank;
    }
    for (int rank = 1; rank <= subscriberCount; rank++) {
      int files = (int) Math.round(remainingFiles / (rank * remainingWeight));
      int chunks = (int) (spareChunks * files / remainingFiles);
      remainingWeight -= 1.0 / rank;
      remainingFiles -= files;
      spareChunks -= chunks;
      Subscriber subscriber =
          rank == 1
              ? new Subscriber(
                  files, files + chunks + largeFileChunks, totalFiles / 40, largeFileChunks)
              : new Subscriber(files, files + chunks, 0, 0);
      SyntheticNamespace shard = shards.get((rank - 1) % shards.size());
      shard.subscribers.add(subscriber);
      shard.fileCount += subscriber.fileCount();
      shard.chunkCount += subscriber.chunkCount();
    }
    return shards;
  }

  long getSeed() {
    return seed;
  }

  int getChunkCount() {
    return chunkCount;
  }

  public void replayNamespace(Visitor visitor) {
    subscribers.forEach(new Replay(visitor)::generateSubscriber);
  }

  private final class Replay {
    private final SplittableRandom random = new SplittableRandom(seed);
    private final int[] currentPath = new int[MAX_DEPTH];
    private final Visitor visitor;
    private int nextDirectoryIndex;
    private int nextFileNumber;
    private int nextChunkIndex;

    Replay(Visitor visitor) {
      this.visitor = visitor;
    }

    void generateSubscriber(Subscriber subscriber) {
      int depth = 0;
      currentPath[0] = addDirectory(-1);
      int endChunkIndex = nextChunkIndex + subscriber.chunkCount();
      for (int i = 0; i < subscriber.fileCount(); i++) {
        if (i >= subscriber.flatFileCount() && random.nextInt(FILES_PER_DIRECTORY) == 0) {
          depth = Math.clamp(depth + random.nextLong(-1, 2), 1, MAX_DEPTH - 1);
          currentPath[depth] = addDirectory(currentPath[depth - 1]);
        }
        int fileChunks =
            i == 0 && subscriber.largeFileChunks() > 0 && subscriber.fileCount() > 1
                ? subscriber.largeFileChunks()
                : drawChunkCount(subscriber.fileCount() - i, endChunkIndex - nextChunkIndex);
        int fileIndex = nextFileNumber++;
        int directoryIndex = currentPath[depth];
        if (fileIndex % SCATTER_INTERVAL == 0) {
          long slot = (long) (fileIndex / SCATTER_INTERVAL) * PERMUTATION_PRIME;
          fileIndex = SCATTER_INTERVAL * (int) (slot % Math.ceilDiv(fileCount, SCATTER_INTERVAL));
          directoryIndex = random.nextInt(currentPath[0], nextDirectoryIndex);
        }
        visitor.visitFile(fileIndex, directoryIndex, nextChunkIndex, fileChunks);
        nextChunkIndex += fileChunks;
      }
    }

    private int addDirectory(int parentIndex) {
      visitor.visitDirectory(nextDirectoryIndex, parentIndex);
      return nextDirectoryIndex++;
    }

    /** Draws 1 plus a log-normal count (sigma 2) whose mean uses up remainingChunks. */
    private int drawChunkCount(int remainingFiles, int remainingChunks) {
      int spareChunks = remainingChunks - remainingFiles;
      double draw = Math.exp(2 * random.nextGaussian() - 2) * spareChunks / remainingFiles;
      return 1 + (remainingFiles == 1 ? spareChunks : Math.clamp(Math.round(draw), 0, spareChunks));
    }
  }
}
