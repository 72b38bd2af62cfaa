package io.wimbrel.metadata.shard;

import io.wimbrel.protocol.v1.Versioning;
import org.junit.jupiter.api.Test;

class VersionUsageTest extends VersionFixture {
  @Test
  void countsVersionsUntilEachIsDeleted() {
    setVersioning(Versioning.VERSIONING_ENABLED);
    String firstId = putVersion("key");
    String secondId = putVersion("key");
    shard.deleteFile("key");
    OwnerTableTest.assertChunkCount(shard, 2);

    deleteVersion("key", firstId);
    OwnerTableTest.assertChunkCount(shard, 1);
    deleteVersion("key", secondId);
    OwnerTableTest.assertChunkCount(shard, 0);
  }
}
