package io.wimbrel.raft;

import static io.wimbrel.raft.TestGroup.waitUntilAsserted;
import static org.assertj.core.api.Assertions.assertThat;

import io.wimbrel.protocol.file.DurableFiles;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import org.apache.commons.io.FileUtils;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * Random faults under load. The properties raft.seed and raft.rounds select other or longer runs.
 */
class RaftFaultTest {
  private static final int CLIENT_COUNT = 4;
  private static final String PADDING = " ".repeat(2_000);

  private enum Fault {
    RESTART,
    RESTART_ALL,
    EMPTY_DISK,
    OLD_DISK,
    PARTITION
  }

  @TempDir Path directory;
  private final Set<String> acknowledgedValues = ConcurrentHashMap.newKeySet();
  private final AtomicLong acknowledgedIndex = new AtomicLong();
  private final AtomicBoolean finished = new AtomicBoolean();

  @Test
  void keepsAcknowledgedWritesAndServesNoStaleRead() throws IOException {
    var random = new Random(Long.getLong("raft.seed", 1));
    try (var group = new TestGroup(directory, TestGroup.SETTINGS);
        var executor = Executors.newCachedThreadPool()) {
      group.startNodes(0, 1, 2);
      group.awaitConvergence();
      group.stopNodes(0, 1, 2);
      for (int nodeIndex = 0; nodeIndex < 3; nodeIndex++) {
        replaceDirectory(group.getDataDirectory(nodeIndex), getOldDisk(nodeIndex));
      }
      group.startNodes(0, 1, 2);
      group.awaitVoters();
      List<CompletableFuture<Void>> clients =
          IntStream.range(0, CLIENT_COUNT)
              .mapToObj(clientId ->
                  CompletableFuture.runAsync(() -> runClient(group, clientId), executor))
              .toList();
      try {
        for (int round = 0; round < Integer.getInteger("raft.rounds", 1); round++) {
          List<Fault> faults = Arrays.asList(Fault.values());
          Collections.shuffle(faults, random);
          for (Fault fault : faults) {
            injectFault(group, fault, random.nextInt(3));
            awaitWrites();
            group.awaitVoters();
          }
        }
      } finally {
        finished.set(true);
      }
      clients.forEach(CompletableFuture::join);
      assertThat(Set.copyOf(group.awaitConvergence())).isEqualTo(acknowledgedValues);
    }
  }

  private void runClient(TestGroup group, int clientId) {
    for (int sequence = 0; !finished.get(); sequence++) {
      String value = clientId + "-" + sequence;
      acknowledgedIndex.accumulateAndGet(group.writeValue(value + PADDING), Math::max);
      acknowledgedValues.add(value);
      long expectedIndex = acknowledgedIndex.get();
      // Isolated and stopping nodes are asked too.
      TestGroup.Member member = group.getMember(sequence % 3);
      if (member != null) {
        long actualIndex =
            member
                .log()
                .awaitReadIndex()
                .thenApply(_ -> member.state().getAppliedIndex())
                .exceptionally(_ -> Long.MAX_VALUE)
                .join();
        assertThat(actualIndex).isGreaterThanOrEqualTo(expectedIndex);
      }
    }
  }

  private void injectFault(TestGroup group, Fault fault, int nodeIndex) throws IOException {
    if (fault == Fault.RESTART_ALL) {
      group.stopNodes(0, 1, 2);
      group.startNodes(0, 1, 2);
    } else if (fault == Fault.PARTITION) {
      group.isolateNode(nodeIndex);
      awaitWrites();
      group.reconnectNode(nodeIndex);
    } else {
      group.stopNodes(nodeIndex);
      Path disk = group.getDataDirectory(nodeIndex);
      switch (fault) {
        case EMPTY_DISK -> DurableFiles.deleteTree(disk);
        case OLD_DISK -> replaceDirectory(getOldDisk(nodeIndex), disk);
        default -> replaceDirectory(disk, getOldDisk(nodeIndex));
      }
      awaitWrites();
      group.startNodes(nodeIndex);
    }
  }

  private void awaitWrites() {
    int expectedCount = acknowledgedValues.size() + 100;
    waitUntilAsserted(() -> assertThat(acknowledgedValues.size()).isGreaterThan(expectedCount));
  }

  private Path getOldDisk(int nodeIndex) {
    return directory.resolve("old-disk-" + nodeIndex);
  }

  private static void replaceDirectory(Path source, Path target) throws IOException {
    DurableFiles.deleteTree(target);
    FileUtils.copyDirectory(source.toFile(), target.toFile());
  }
}
