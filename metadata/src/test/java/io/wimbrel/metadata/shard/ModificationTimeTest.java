package io.wimbrel.metadata.shard;

import static org.assertj.core.api.Assertions.assertThat;

import io.wimbrel.protocol.config.FeatureLevels;
import io.wimbrel.protocol.rpc.Rpcs;
import io.wimbrel.protocol.v1.PutFilesRequest;
import io.wimbrel.protocol.v1.UpdateAttributesRequest;
import java.nio.file.Path;
import java.time.Instant;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** By default a write carries the modification time 0, as if its commit had been delayed. */
class ModificationTimeTest extends ShardFixture {
  enum Operation {
    PUT,
    COMPLETE_UPLOAD,
    UPDATE_ATTRIBUTES
  }

  @ParameterizedTest
  @EnumSource
  void savesNoTimeBeforeTheCommitOrTheReplacedVersion(Operation operation) {
    shard.putFile("a");
    for (long leaderTimeMs : new long[] {5000, 2000}) {
      shard.time = Instant.ofEpochMilli(leaderTimeMs);

      assertThat(overwriteFile(operation)).isEqualTo(5000);
      assertThat(shard.getFile("a").getInfo().getModifiedAtMs()).isEqualTo(5000);
    }
  }

  @Test
  void ignoresAGatewayClockThatIsAhead() {
    shard.time = Instant.ofEpochMilli(5000);
    var file = TestShard.createFile("a");
    file.getInfoBuilder().setModifiedAtMs(120_000);

    assertThat(shard.tryPutFile(file)).isEmpty();
    assertThat(shard.getFile("a").getInfo().getModifiedAtMs()).isEqualTo(5000);
  }

  @Test
  void savesTheRequestedTimeBelowLevel3(@TempDir Path oldDirectory) {
    try (var oldShard = TestShard.createLeader(oldDirectory, FeatureLevels.LEVEL_2)) {
      oldShard.time = Instant.ofEpochMilli(5000);
      oldShard.putFile("a");

      assertThat(oldShard.getFile("a").getInfo().getModifiedAtMs()).isZero();
    }
  }

  /** Returns the modification time in the response. */
  private long overwriteFile(Operation operation) {
    return switch (operation) {
      case PUT -> {
        var request =
            PutFilesRequest.newBuilder()
                .setHeader(TestShard.createHeader())
                .addFiles(TestShard.createFile("a"));
        yield Rpcs.await(shard.replica.putFiles(request.build())).getModifiedAtMs(0);
      }
      case COMPLETE_UPLOAD -> {
        String uploadId = shard.time.toString();
        shard.beginUpload("a", uploadId, true);
        shard.uploadPart("a", uploadId, 1, shard.createChunk(1, 2, 3, 4));
        yield shard.completeUpload("a", uploadId, 1).getModifiedAtMs();
      }
      case UPDATE_ATTRIBUTES -> {
        var request =
            UpdateAttributesRequest.newBuilder()
                .setHeader(TestShard.createHeader())
                .setInfo(shard.getFile("a").getInfo().toBuilder().clearModifiedAtMs());
        yield Rpcs.await(shard.replica.updateAttributes(request.build())).getModifiedAtMs();
      }
    };
  }
}
