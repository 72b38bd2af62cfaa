package io.wimbrel.metadata.repair;

import static org.assertj.core.api.Assertions.assertThat;

import io.wimbrel.metadata.shard.Shard.RepairResult;
import io.wimbrel.protocol.v1.RepairCommit;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class CommitMergerTest {
  private final Queue<Runnable> timers = new ArrayDeque<>();
  private final List<Integer> commandSizes = new ArrayList<>();
  private final CommitMerger merger = new CommitMerger(this::applyCommits, timers::add);
  private boolean leading = true;

  @Test
  void mergesTheCommitsOfAnIntervalAndReturnsEachItsOwnResults() {
    assertThat(commitChunks(1)).isCompletedWithValue(List.of(1));
    CompletableFuture<List<Integer>> second = commitChunks(2, 3);
    CompletableFuture<List<Integer>> third = commitChunks(4);
    assertThat(second).isNotDone();

    timers.remove().run();

    assertThat(second).isCompletedWithValue(List.of(2, 3));
    assertThat(third).isCompletedWithValue(List.of(4));
    assertThat(commandSizes).containsExactly(1, 3);
  }

  @Test
  void commitAfterAnIdleIntervalAndAFullBatchDoNotWait() {
    assertThat(commitChunks(1)).isCompleted();
    timers.remove().run();
    assertThat(timers).isEmpty();

    assertThat(commitChunks(2)).isCompleted();
    assertThat(commitChunks(IntStream.range(0, CommitMerger.FULL_BATCH_SIZE).toArray()))
        .isCompleted();
  }

  @Test
  void failureReachesEveryMergedCommit() {
    assertThat(commitChunks(1)).isCompleted();
    List<CompletableFuture<List<Integer>>> merged = List.of(commitChunks(2), commitChunks(3));

    leading = false;
    timers.remove().run();

    assertThat(merged).allMatch(CompletableFuture::isCompletedExceptionally);
  }

  /** Each result has its chunk's index as its replacedPieceCount. */
  private CompletableFuture<List<RepairResult>> applyCommits(List<RepairCommit> commits) {
    if (!leading) {
      throw new IllegalStateException("not the leader");
    }
    commandSizes.add(commits.size());
    return CompletableFuture.completedFuture(
        commits.stream().map(commit -> new RepairResult(0, 0, commit.getChunkIndex())).toList());
  }

  private CompletableFuture<List<Integer>> commitChunks(int... chunkIndexes) {
    return merger
        .commitRepairs(
            IntStream.of(chunkIndexes)
                .mapToObj(index -> RepairCommit.newBuilder().setChunkIndex(index).build())
                .toList())
        .thenApply(results -> results.stream().map(RepairResult::replacedPieceCount).toList());
  }
}
