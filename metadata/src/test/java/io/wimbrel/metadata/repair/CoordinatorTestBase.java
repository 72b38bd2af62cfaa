package io.wimbrel.metadata.repair;

import io.wimbrel.protocol.node.AlertRegistry;
import io.wimbrel.protocol.repair.Healths;
import io.wimbrel.protocol.v1.AttemptReport;
import io.wimbrel.protocol.v1.BeginRepairsRequest;
import io.wimbrel.protocol.v1.BegunRepair;
import io.wimbrel.protocol.v1.ChunkRecord;
import io.wimbrel.protocol.v1.CommitRepairsRequest;
import io.wimbrel.protocol.v1.CommitRepairsResponse;
import io.wimbrel.protocol.v1.PollShardRequest;
import io.wimbrel.protocol.v1.PollShardResponse;
import io.wimbrel.protocol.v1.RepairCommit;
import java.nio.file.Path;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.io.TempDir;

/** Calls the coordinator of a {@link ShardFixture} as the scheduler and a worker do. */
abstract class CoordinatorTestBase {
  final AlertRegistry alerts = new AlertRegistry();
  final PollShardRequest.Builder poll =
      PollShardRequest.newBuilder().setTerm(1).setRefillMaxHealth(Healths.NONE);
  ShardFixture fixture;
  RepairCoordinator coordinator;
  long timeNanos;

  private final Map<String, ?> configOverrides;
  @TempDir private Path directory;

  CoordinatorTestBase(Map<String, ?> configOverrides) {
    this.configOverrides = configOverrides;
  }

  @BeforeEach
  void openShard() {
    fixture = new ShardFixture(directory, configOverrides);
    coordinator =
        new RepairCoordinator(
            fixture.shard, fixture.config, () -> timeNanos, alerts, (_, _, _) -> {});
  }

  @AfterEach
  void closeShard() {
    fixture.close();
  }

  void reopenShard() {
    closeShard();
    openShard();
  }

  PollShardResponse pollShard(int refillCount) {
    PollShardResponse response =
        coordinator.pollShard(
            poll.setSequence(poll.getSequence() + 1).setRefillCount(refillCount).build());
    poll.setAcceptedSequence(poll.getSequence())
        .setSession(response.getSession())
        .clearReleasedMarkIds();
    return response;
  }

  BegunRepair beginRepair(int grantedHealth, Integer... fullHostIds) {
    return beginRepair(createBegin(0, grantedHealth), fullHostIds);
  }

  BegunRepair beginRepair(BeginRepairsRequest.Builder request, Integer... fullHostIds) {
    return coordinator
        .beginRepairs(request.build(), new RefusingHosts(Set.of(fullHostIds), Set.of()))
        .getRepairs(0);
  }

  static BeginRepairsRequest.Builder createBegin(int chunkIndex, int grantedHealth) {
    return BeginRepairsRequest.newBuilder()
        .addChunkIndexes(chunkIndex)
        .addGrantedHealths(grantedHealth);
  }

  /** Returns an attempt without replacements for the first chunk of the first file. */
  static AttemptReport.Builder createFailure() {
    return AttemptReport.newBuilder().setCommit(RepairCommit.newBuilder().setChunkId(1));
  }

  /** Reports that the attempt of a begun repair has failed. */
  void failRepair(int chunkIndex, ChunkRecord record) {
    commitAttempt(
        AttemptReport.newBuilder()
            .setCommit(
                RepairCommit.newBuilder()
                    .setChunkIndex(chunkIndex)
                    .setChunkId(record.getChunkId())));
  }

  AttemptReport.Builder createReplacement(int pieceIndex, int hostId) {
    var attempt = AttemptReport.newBuilder();
    attempt
        .getCommitBuilder()
        .setChunkId(1)
        .setEpoch(fixture.shard.getWriteEpoch())
        .addReplacementsBuilder()
        .getPieceBuilder()
        .setPieceIndex(pieceIndex)
        .setHostId(hostId)
        .setBootId(1);
    return attempt;
  }

  CommitRepairsResponse commitAttempt(AttemptReport.Builder attempt) {
    return coordinator
        .commitRepairs(CommitRepairsRequest.newBuilder().addAttempts(attempt).build())
        .join();
  }
}
