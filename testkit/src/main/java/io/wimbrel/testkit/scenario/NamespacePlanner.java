package io.wimbrel.testkit.scenario;

import static java.util.Objects.requireNonNullElse;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.random.RandomGenerator;

/** Draws the keys, sizes and initial health of a scenario's files from its seed. */
public final class NamespacePlanner {
  private static final int MEAN_DIRECTORY_FILES = 8;

  /** The standard deviation of the logarithm of a file's size. */
  private static final double SIZE_SIGMA = 1.2;

  private NamespacePlanner() {}

  /** Returns the files, ordered by subscriber. */
  public static List<PlannedFile> planFiles(Scenario scenario) {
    Scenario.Namespace namespace = scenario.namespace();
    RandomGenerator random = scenario.createRandom("namespace");
    Iterator<Integer> chunkCounts = drawChunkCounts(namespace, random).iterator();
    byte[] healths =
        scenario
            .initialHealth()
            .drawHealths(
                namespace.chunks() - namespace.endangeredChunks(),
                scenario.erasure().totalPieces(),
                scenario.getRepairThreshold(),
                random);
    healths = Arrays.copyOf(healths, namespace.chunks());
    byte[] losses = new byte[namespace.chunks()];
    if (namespace.endangeredChunks() > 0) {
      addEndangeredChunks(scenario, healths, losses);
    }
    int largeFileCount = requireNonNullElse(namespace.largestDirectoryFiles(), 0);
    int[] fileCounts =
        Distribution.createZipf(namespace.subscribers(), namespace.subscriberZipf())
            .splitPositive(namespace.files() - largeFileCount);
    var files = new ArrayList<PlannedFile>();
    int chunkOffset = 0;
    for (int subscriberIndex = 0; subscriberIndex < fileCounts.length; subscriberIndex++) {
      List<String> prefixes =
          drawDirectories(fileCounts[subscriberIndex], namespace, subscriberIndex == 0, random);
      if (subscriberIndex == 0) {
        prefixes.addAll(
            Collections.nCopies(largeFileCount, namespace.maxDepth() == 0 ? "" : "large/"));
      }
      for (String prefix : prefixes) {
        int chunkCount = chunkCounts.next();
        files.add(
            new PlannedFile(
                subscriberIndex,
                prefix + "file-" + files.size(),
                ByteString.copyFrom(healths, chunkOffset, chunkCount),
                ByteString.copyFrom(losses, chunkOffset, chunkCount),
                random.nextLong(),
                drawOmittedBytes(scenario, random)));
        chunkOffset += chunkCount;
      }
    }
    return files;
  }

  /** Fills the end of both arrays, and swaps each new chunk with a random earlier one. */
  private static void addEndangeredChunks(Scenario scenario, byte[] healths, byte[] losses) {
    OutageSample sample = scenario.createOutageSample();
    RandomGenerator random = scenario.createRandom("endangered chunks");
    for (int index = healths.length - scenario.namespace().endangeredChunks();
        index < healths.length;
        index++) {
      int otherIndex = random.nextInt(index + 1);
      healths[index] = healths[otherIndex];
      losses[index] = losses[otherIndex];
      OutageSample.Draw draw = sample.drawChunk(random);
      healths[otherIndex] = (byte) draw.health();
      losses[otherIndex] = (byte) draw.lostCount();
    }
  }

  /** The length of a file's last chunk is log-uniform. */
  private static int drawOmittedBytes(Scenario scenario, RandomGenerator random) {
    Integer minBytes = scenario.namespace().smallestChunkBytes();
    int fullBytes = scenario.getChunkBytes();
    return minBytes == null || minBytes >= fullBytes
        ? 0
        : fullBytes
            - (int) (minBytes * Math.pow((double) fullBytes / minBytes, random.nextDouble()));
  }

  /** Draws log-normal sizes with the exact total, and the exact maximum if one is given. */
  private static List<Integer> drawChunkCounts(
      Scenario.Namespace namespace, RandomGenerator random) {
    var counts = new ArrayList<Integer>();
    int remainingChunks = namespace.chunks();
    int maxChunks = requireNonNullElse(namespace.largestFileChunks(), remainingChunks);
    if (namespace.largestFileChunks() != null && namespace.files() > 0) {
      counts.add(maxChunks);
      remainingChunks -= maxChunks;
    }
    double[] weights = new double[namespace.files() - counts.size()];
    Arrays.setAll(weights, _ -> Math.exp(random.nextGaussian(0, SIZE_SIGMA)));
    int surplusChunks = 0;
    for (int count : new Distribution(weights).splitPositive(remainingChunks)) {
      counts.add(Math.min(count, maxChunks));
      surplusChunks += Math.max(0, count - maxChunks);
    }
    for (int index = 0; surplusChunks > 0; index = (index + 1) % counts.size()) {
      if (counts.get(index) < maxChunks) {
        counts.set(index, counts.get(index) + 1);
        surplusChunks--;
      }
    }
    Collections.shuffle(counts, random);
    return counts;
  }

  /** Returns the directory prefix of each file, in a random recursive tree. */
  private static List<String> drawDirectories(
      int fileCount, Scenario.Namespace namespace, boolean includeDeepest, RandomGenerator random) {
    int maxDepth = namespace.maxDepth();
    int maxFiles = requireNonNullElse(namespace.largestDirectoryFiles(), Integer.MAX_VALUE);
    var prefixes = new ArrayList<String>();
    var parents = new ArrayList<>(List.of(""));
    String directory = includeDeepest ? "deep/".repeat(maxDepth) : "";
    while (prefixes.size() < fileCount) {
      int drawnCount = (int) Math.ceil(random.nextExponential() * MEAN_DIRECTORY_FILES);
      prefixes.addAll(
          Collections.nCopies(
              Math.min(Math.clamp(drawnCount, 1, maxFiles), fileCount - prefixes.size()),
              directory));
      if (maxDepth > 0) {
        directory =
            parents.get(random.nextInt(parents.size()))
                + "D"
                + Integer.toString(prefixes.size(), Character.MAX_RADIX)
                + "/";
        if (directory.chars().filter(character -> character == '/').count() < maxDepth) {
          parents.add(directory);
        }
      }
    }
    return prefixes;
  }
}
