package io.wimbrel.raft;

import static io.wimbrel.raft.TestGroup.waitUntilAsserted;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.wimbrel.protocol.file.DurableFiles;
import io.wimbrel.protocol.rpc.Rpcs;
import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;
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

  static void assertUnavailable(CompletableFuture<?> future) {
    assertThatThrownBy(() -> Rpcs.await(future)).hasMessageStartingWith("UNAVAILABLE");
  }
}
