package io.wimbrel.metadata.shard;

import static org.assertj.core.api.Assertions.assertThat;

import io.wimbrel.metadata.store.ReadPurpose;
import io.wimbrel.protocol.rpc.Rpcs;
import io.wimbrel.protocol.v1.ClusterUpdate;
import io.wimbrel.protocol.v1.ClusterVersion;
import io.wimbrel.protocol.v1.EntryHealth;
import io.wimbrel.protocol.v1.FileChunk;
import io.wimbrel.protocol.v1.HostStatus;
import io.wimbrel.protocol.v1.ImpactRequest;
import io.wimbrel.protocol.v1.PieceReplacement;
import io.wimbrel.protocol.v1.RepairCommit;
import io.wimbrel.protocol.v1.ShardCheck;
import io.wimbrel.protocol.v1.ShardHosts;
import io.wimbrel.protocol.v1.WorstFilesRequest;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class PieceCommandsTest extends ShardFixture {
  @Test
  void doesNotResurrectChunkDeletedDuringRepairAndOutage() {
    FileChunk chunk = shard.putChunk("a", 1, 2, 3, 4);
    shard.setOnline(false, 1);
    shard.deleteFile("a");

    assertThat(shard.commitRepair(shard.createCommit(chunk, 0, 5)).health())
        .isEqualTo(Shard.DELETED_HEALTH);
    shard.setOnline(true, 1);
    assertThat(shard.assertConsistent()).isEqualTo(ShardCheck.getDefaultInstance());
  }

  @Test
  void ignoresCommitAndReportForEarlierUseOfIndex() {
    FileChunk overwritten = shard.putChunk("a", 1, 2, 3, 4);
    FileChunk expected = shard.putChunk("a", 1, 2, 3, 4);
    assertThat(expected.getChunkIndex()).isEqualTo(overwritten.getChunkIndex());

    shard.commitRepair(shard.createCommit(overwritten, 4, 5));
    shard.reportPiece(overwritten, 0, false);

    assertThat(shard.getFile("a").getChunksList()).containsExactly(expected);
  }

  @Test
  void countsNoHostTwiceUnderRacingRepairs() {
    FileChunk chunk = shard.putChunk("a", 1, 2, 3, 4);
    shard.reportPiece(chunk, 0, false);
    List<RepairCommit> commits =
        Stream.of(
                shard.createCommit(chunk, 4, 9),
                shard.createCommit(chunk, 5, 9),
                shard.createCommit(chunk, 4, 10),
                shard.createCommit(chunk, 5, 1))
            .map(RepairCommit.Builder::build)
            .toList();

    assertThat(Rpcs.await(shard.replica.commitRepairs(commits)))
        .extracting(Shard.RepairResult::replacedPieceCount)
        .containsExactly(1, 0, 0, 0);
    assertThat(shard.getHostIds("a")).containsExactly(1, 2, 3, 4, 9, 0);
  }

  @Test
  void commitsOnlyReplacementsThatMeetTheirConditions() {
    FileChunk chunk = shard.putChunk("a", 1, 2, 3, 4);
    shard.setOnline(false, 1, 2);
    RepairCommit.Builder commit =
        shard
            .createCommit(chunk, 0, 7)
            .mergeFrom(shard.createCommit(chunk, 1, 8).build())
            .mergeFrom(shard.createCommit(chunk, 4, 9).build())
            .mergeFrom(shard.createCommit(chunk, 5, 10).build())
            .addReplacements(PieceReplacement.newBuilder().setPiece(shard.createPiece(64, 11)));
    shard.setOnline(true, 1);
    shard.setOnline(false, 9);
    shard.updateHosts(status -> status.setBootId(2), 10);

    assertThat(shard.commitRepair(commit).health()).isEqualTo(4);
    assertThat(shard.getHostIds("a")).containsExactly(1, 8, 3, 4, 0, 0);
  }

  @Test
  void rewritesUnreadablePieceOnItsOwnHost() {
    FileChunk chunk = shard.putChunk("a", 1, 2, 3, 4);

    assertThat(shard.commitRepair(shard.createCommit(chunk, 0, 1)).replacedPieceCount()).isZero();
    assertThat(
            shard
                .commitRepair(
                    shard
                        .createCommit(chunk, 0, 1)
                        .addReports(TestShard.createReport(chunk, 0, false)))
                .replacedPieceCount())
        .isOne();
    assertThat(shard.getHealth("a")).isEqualTo(4);
    assertThat(listMarkedChunks()).isEmpty();
  }

  @Test
  void countsRepairInStagesOnceAndNoAdoption() {
    FileChunk staged = shard.putChunk("staged", 1, 2, 3, 4);
    FileChunk adopted = shard.putChunk("adopted", 1, 2, 3, 4, 5);

    shard.commitRepair(shard.createCommit(adopted, 5, 6).setAdoption(true));
    shard.commitRepair(shard.createCommit(staged, 4, 5));
    assertThat(shard.getStatus().getRepairedChunks()).isZero();
    shard.commitRepair(shard.createCommit(staged, 5, 6));

    assertThat(shard.getStatus().getRepairedChunks()).isOne();
    assertThat(shard.getStatus().getRepairCommits()).isEqualTo(3);
  }

  @Test
  void showsChunkAsDegradedUntilItsRepairCommits() {
    FileChunk chunk = shard.putChunk("a", 1, 2, 3, 4, 5);
    shard.stateMachine.callLocked(health -> health.popWorstChunks(1, 5));
    assertThat(shard.getStatus().getHealthHistogramList())
        .containsExactly(0L, 0L, 0L, 0L, 0L, 1L, 0L);
    assertThat(shard.getHealth("")).isEqualTo(5);

    shard.commitRepair(shard.createCommit(chunk, 5, 6));
    shard.commitRepair(shard.createCommit(chunk, 5, 6));

    assertThat(shard.getHealth("")).isEqualTo(6);
    assertThat(shard.getStatus().getRepairedChunks()).isOne();
    assertThat(shard.replica.getReadCounts()).containsEntry("repair", 2L);
  }

  @Test
  void countsPiecesOfDrainingHostUntilTheyAreReplaced() {
    FileChunk chunk = shard.putChunk("a", 1, 2, 3, 4, 5, 6);
    shard.updateHosts(status -> status.setDraining(true), 1);
    var request = ImpactRequest.newBuilder().addHostIds(1).setMaxFiles(5).build();
    var queries = new HealthQueries(shard.stateMachine);

    assertThat(shard.commitRepair(shard.createCommit(chunk, 0, 2)).replacedPieceCount()).isZero();
    assertThat(queries.computeImpact(request).getPieceCount()).isOne();
    assertThat(queries.computeImpact(request).getWorstFilesList())
        .containsExactly(
            EntryHealth.newBuilder().setSubscriberId(1).setPath("a").setHealth(5).build());

    assertThat(shard.commitRepair(shard.createCommit(chunk, 0, 7)).replacedPieceCount()).isOne();
    assertThat(queries.computeImpact(request).getPieceCount()).isZero();
  }

  @Test
  void tracksHealthDownToZeroPiecesAndBack() {
    shard.putChunk("a", 1, 2, 3, 4);
    shard.setOnline(false, 1, 2, 3, 4);
    shard.updateHosts(status -> status.setRemoved(true), 1);
    var request = WorstFilesRequest.newBuilder().setMaxEntries(5).build();
    assertThat(new HealthQueries(shard.stateMachine).listWorstFiles(request).getEntriesList())
        .containsExactly(
            EntryHealth.newBuilder().setSubscriberId(1).setPath("a").setHealth(0).build());

    shard.setOnline(true, 1, 2, 3, 4);
    assertThat(shard.getHealth("a")).isEqualTo(3);
  }

  @Test
  void ignoresHostEventThatArrivesAfterNewerOne() {
    shard.putChunk("a", 1, 2, 3, 4);
    HostStatus stale = shard.getHost(1);
    shard.setOnline(false, 1);

    Rpcs.await(shard.replica.proposeHostStatuses(stale.getEventSequence(), List.of(stale)));

    assertThat(shard.getHealth("a")).isEqualTo(3);
  }

  @Test
  void trustsVerifiedPieceForOneQuarantineOnly() {
    FileChunk chunk = shard.putChunk("a", 1, 2, 3, 4);
    shard.reportPiece(chunk, 0, true);
    shard.updateHosts(status -> status.setQuarantined(true), 1);
    assertThat(shard.getHealth("a")).isEqualTo(3);
    shard.reportPiece(chunk, 0, true);
    assertThat(shard.getHealth("a")).isEqualTo(4);
    assertThat(listMarkedChunks()).containsExactly(chunk.getChunkIndex());

    shard.updateHosts(status -> status.setQuarantined(false), 1);
    shard.updateHosts(status -> status.setQuarantined(true), 1);
    assertThat(shard.getHealth("a")).isEqualTo(3);
  }

  private List<Integer> listMarkedChunks() {
    List<Integer> chunkIndexes = new ArrayList<>();
    shard.replica.scanMarkedChunks(
        ReadPurpose.AUDIT, 0, (chunkIndex, _) -> chunkIndexes.add(chunkIndex));
    return chunkIndexes;
  }

  @Test
  void onlyUnreachableHostsWithoutPieceRecordsExpire() {
    shard.reportPiece(shard.putChunk("file", 1, 2, 3, 4, 5), 1, false);
    shard.setOnline(false, 1, 2, 6);
    var request = ShardHosts.newBuilder().addAllHostIds(List.of(1, 2, 6, 7)).build();
    assertThat(new HealthQueries(shard.stateMachine).selectEmptyHosts(request).getHostIdsList())
        .containsExactly(6);

    var expiry =
        ClusterUpdate.newBuilder()
            .setVersion(
                ClusterVersion.newBuilder()
                    .setVersion(100)
                    .setHostEventSequence(100)
                    .setHostExpiryVersion(100))
            .addAllHosts(
                shard.cluster.getHosts().stream()
                    .filter(host -> host.getStatus().getHostId() != 6)
                    .toList());
    Rpcs.await(shard.replica.synchronizeHosts(shard.cluster.applyUpdate(expiry.build())));
    assertThat(shard.queryRows(ShardRows::readHostTable).getStatuses())
        .hasSize(TestShard.HOST_COUNT - 1)
        .hasSameElementsAs(shard.replica.getHostTable().getStatuses());
    shard.assertConsistent();
  }
}
