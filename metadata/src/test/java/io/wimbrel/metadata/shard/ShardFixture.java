package io.wimbrel.metadata.shard;

import java.nio.file.Path;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.io.TempDir;

/** Gives each test a new shard, and runs fsck on it afterwards. */
abstract class ShardFixture {
  @TempDir Path directory;
  TestShard shard;

  @BeforeEach
  void createShard() {
    shard = TestShard.createLeader(directory.resolve("leader"));
  }

  @AfterEach
  void checkAndCloseShard() {
    try (TestShard closing = shard) {
      closing.assertConsistent();
    }
  }
}
