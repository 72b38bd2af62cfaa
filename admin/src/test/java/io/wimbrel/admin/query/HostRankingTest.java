package io.wimbrel.admin.query;

import static org.assertj.core.api.Assertions.assertThat;

import io.wimbrel.admin.query.HostRanking.Rank;
import io.wimbrel.protocol.v1.ChunkDeficit;
import io.wimbrel.protocol.v1.FileDeficit;
import io.wimbrel.protocol.v1.FileTotals;
import io.wimbrel.protocol.v1.SubscriberTotals;
import java.util.List;
import org.junit.jupiter.api.Test;

class HostRankingTest {
  @Test
  void countsFileOnlyWhenAllItsChunksAreReadable() {
    var ranking =
        new HostRanking(
            List.of(
                createShard(
                    2,
                    createFile(createChunk(1, 7, 8)),
                    createFile(createChunk(1, 5, 8), createChunk(1, 6))),
                createShard(1, createFile(createChunk(2, 4, 6, 8)))));

    assertThat(ranking.rankHosts(20)).containsExactly(new Rank(8, 1, 1), new Rank(6, 0, 3));
    assertThat(ranking.rankHosts(1)).hasSize(1);
  }

  @Test
  void findsCommonHostsWhenNoneSufficesAlone() {
    var ranking =
        new HostRanking(
            List.of(
                createShard(
                    2, createFile(createChunk(2, 1, 8, 9)), createFile(createChunk(2, 2, 8, 9)))));

    assertThat(ranking.rankHosts(20)).containsExactly(new Rank(8, 0, 0), new Rank(9, 0, 2));
  }

  @Test
  void scalesSampleAndOmitsUnrecoverableFiles() {
    FileDeficit undecodable =
        createFile(createChunk(1, 3)).toBuilder().setUndecodable(true).build();
    var ranking =
        new HostRanking(
            List.of(
                createShard(
                    300,
                    createFile(createChunk(1, 1)),
                    createFile(createChunk(2, 2)),
                    undecodable)));

    assertThat(ranking.countRecoverableFiles()).isEqualTo(100);
    assertThat(ranking.rankHosts(20)).containsExactly(new Rank(1, 100, 100));
  }

  private static FileTotals createShard(long unavailableFileCount, FileDeficit... samples) {
    return FileTotals.newBuilder()
        .addSubscribers(SubscriberTotals.newBuilder().setUnavailableFileCount(unavailableFileCount))
        .addAllSamples(List.of(samples))
        .build();
  }

  private static FileDeficit createFile(ChunkDeficit... chunks) {
    return FileDeficit.newBuilder().addAllChunks(List.of(chunks)).build();
  }

  private static ChunkDeficit createChunk(int missingPieceCount, Integer... hostIds) {
    return ChunkDeficit.newBuilder()
        .setMissingPieceCount(missingPieceCount)
        .addAllHostIds(List.of(hostIds))
        .build();
  }
}
