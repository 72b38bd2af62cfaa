package io.wimbrel.benchmarks.scheduler;

import com.google.protobuf.ByteString;
import io.wimbrel.benchmarks.health.SyntheticNamespace;
import io.wimbrel.testkit.scenario.PlannedFile;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;

/** Gives the nodes of a synthetic namespace their keys, and its chunks their health. */
final class FilePlanner implements SyntheticNamespace.Visitor {
  private final List<String> directoryPaths = new ArrayList<>();
  private final List<PlannedFile> files = new ArrayList<>();
  private final SplittableRandom random;
  private final int minHealth;
  private final int maxHealth;
  private int subscriberCount;

  /** Health is uniform from minHealth to maxHealth, inclusive. */
  FilePlanner(int minHealth, int maxHealth, long seed) {
    this.minHealth = minHealth;
    this.maxHealth = maxHealth;
    random = new SplittableRandom(seed);
  }

  @Override
  public void visitDirectory(int directoryIndex, int parentIndex) {
    if (parentIndex < 0) {
      subscriberCount++;
      directoryPaths.add("");
    } else {
      directoryPaths.add(
          directoryPaths.get(parentIndex)
              + Integer.toString(directoryIndex, Character.MAX_RADIX)
              + "/");
    }
  }

  @Override
  public void visitFile(int fileIndex, int directoryIndex, int firstChunkIndex, int chunkCount) {
    byte[] healths = new byte[chunkCount];
    for (int index = 0; index < chunkCount; index++) {
      healths[index] = (byte) random.nextInt(minHealth, maxHealth + 1);
    }
    files.add(
        new PlannedFile(
            subscriberCount - 1,
            directoryPaths.get(directoryIndex) + "file-" + fileIndex,
            ByteString.copyFrom(healths),
            random.nextLong()));
  }

  int getSubscriberCount() {
    return subscriberCount;
  }

  /** Returns the files, ordered by subscriber. */
  List<PlannedFile> getFiles() {
    return files;
  }
}
