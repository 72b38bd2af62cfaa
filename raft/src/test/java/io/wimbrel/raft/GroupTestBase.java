package io.wimbrel.raft;

import static io.wimbrel.raft.TestGroup.waitUntilAsserted;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.wimbrel.protocol.file.DurableFiles;
import io.wimbrel.protocol.rpc.Rpcs;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;
import org.apache.commons.io.FileUtils;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.io.TempDir;

/** Gives each test a group, whose nodes it starts itself. */
abstract class GroupTestBase {
  @TempDir Path directory;
  TestGroup group;

  @BeforeEach
  void createGroup() {
    group = new TestGroup(directory, TestGroup.SETTINGS);
  }

  @AfterEach
  void closeGroup() {
    group.close();
  }

  void startGroup() {
    group.startNodes(0, 1, 2);
    group.writeValue("first");
    group.awaitConvergence();
    waitUntilAsserted(() -> assertThat(group.listLeaders()).containsExactly(0));
  }

  void eraseNodes(int... nodeIndexes) throws IOException {
    group.stopNodes(nodeIndexes);
    for (int index : nodeIndexes) {
      DurableFiles.deleteTree(group.getDataDirectory(index));
    }
  }

  void growGroupToFive() {
    group.configureNodes(3, 4, 0, 1, 2);
    group.startNodes(3, 4);
    group.placeGroup(0, 1, 2, 3, 4);
    group.awaitVoters();
  }

  /**
   * Copies the node's disk while it is stopped, and returns the copy once the node has rejoined.
   */
  Path copyDisk(int nodeIndex) throws IOException {
    group.stopNodes(nodeIndex);
    Path copy = directory.resolve("old-disk");
    FileUtils.copyDirectory(group.getDataDirectory(nodeIndex).toFile(), copy.toFile());
    group.startNodes(nodeIndex);
    group.awaitConvergence();
    return copy;
  }

  void restoreDisk(int nodeIndex, Path copy) throws IOException {
    eraseNodes(nodeIndex);
    Files.move(copy, group.getDataDirectory(nodeIndex));
  }

  /** Makes nodes 0 and 1 save two snapshots, of which the second truncates the log. */
  void truncateLogs() {
    for (int count = 0; count < 2; count++) {
      long logIndex = writeLargeValue();
      for (int nodeIndex = 0; nodeIndex < 2; nodeIndex++) {
        Path snapshots =
            ReplicaPaths.resolvePaths(group.getDataDirectory(nodeIndex), 0).snapshots();
        waitUntilAsserted(() ->
            assertThat(snapshots.toFile().list())
                .anyMatch(name ->
                    name.startsWith("snapshot_") && Long.parseLong(name.substring(9)) >= logIndex));
      }
    }
  }

  long writeLargeValue() {
    return group.writeValue("large" + " ".repeat((int) TestGroup.SETTINGS.snapshotLogBytes()));
  }

  static void assertUnavailable(CompletableFuture<?> future) {
    assertThatThrownBy(() -> Rpcs.await(future)).hasMessageStartingWith("UNAVAILABLE");
  }
}
