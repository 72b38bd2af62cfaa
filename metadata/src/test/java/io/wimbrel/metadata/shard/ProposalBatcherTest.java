package io.wimbrel.metadata.shard;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.primitives.Ints;
import io.grpc.Status;
import io.wimbrel.metadata.shard.v1.ShardCommand;
import io.wimbrel.metadata.shard.v1.ShardLogEntry;
import io.wimbrel.protocol.config.FeatureLevels;
import io.wimbrel.protocol.node.EventSink;
import io.wimbrel.protocol.v1.PutFilesRequest;
import io.wimbrel.raft.ReplicatedLog;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ProposalBatcherTest implements ReplicatedLog<ShardResult> {
  private final List<ShardLogEntry> entries = new ArrayList<>();
  private final List<CompletableFuture<ShardResult>> entryResults = new ArrayList<>();
  private final ProposalBatcher batcher =
      new ProposalBatcher(this, FeatureLevels::getSupportedLevel, Map::of);

  @Test
  void combinesCommandsQueuedBehindFullPipelineAndRoutesResults() {
    List<CompletableFuture<CommandResult>> results =
        IntStream.range(0, 4)
            .mapToObj(
                index -> batcher.proposeCommand(ShardCommand.newBuilder().setProposedAtMs(index)))
            .toList();
    assertThat(entries).hasSize(2);

    entryResults.getFirst().completeExceptionally(Status.UNAVAILABLE.asRuntimeException());
    assertThat(results.getFirst()).isCompletedExceptionally();
    assertThat(entries.get(2).getCommandsList())
        .extracting(ShardCommand::getProposedAtMs)
        .containsExactly(2L, 3L);

    List<CommandResult> expected =
        List.of(new CommandResult.Epochs(2, 0), new CommandResult.Epochs(3, 0));
    entryResults.get(2).complete(new ShardResult(expected));
    assertThat(results.subList(2, 4)).extracting(CompletableFuture::resultNow).isEqualTo(expected);
    assertThat(results.get(1)).isNotDone();
  }

  @Test
  void limitsDeepKeysPerEntryAndLetsSubscribersTakeTurns() {
    for (int subscriberId :
        Ints.concat(IntStream.generate(() -> 1).limit(100).toArray(), new int[] {2})) {
      var command = ShardCommand.newBuilder();
      command
          .getDeleteFilesBuilder()
          .addKeys("/".repeat(1024))
          .getHeaderBuilder()
          .setSubscriberId(subscriberId);
      var _ = batcher.proposeCommand(command);
    }

    entryResults.getFirst().completeExceptionally(Status.UNAVAILABLE.asRuntimeException());

    assertThat(entries.get(2).getCommandsList())
        .extracting(command -> command.getDeleteFiles().getHeader().getSubscriberId())
        .containsExactly(1, 2, 1, 1);
  }

  @Test
  void replicatesRetryOnlyAfterPendingAttemptHasFailed(@TempDir Path directory) {
    try (var stateMachine =
        new ShardStateMachine(0, TestShard.CONFIG, directory, EventSink.DISABLED)) {
      var replica =
          new ShardReplica(stateMachine, this, _ -> new CompletableFuture<>(), () -> Instant.EPOCH);
      PutFilesRequest request = TestShard.createPutRequest(TestShard.createFile("a"));
      var attempts = List.of(replica.putFiles(request), replica.putFiles(request));
      assertThat(entries).hasSize(1);

      entryResults.getFirst().completeExceptionally(Status.UNAVAILABLE.asRuntimeException());
      assertThat(attempts).allMatch(CompletableFuture::isCompletedExceptionally);
      assertThat(replica.putFiles(request)).isNotDone();
      assertThat(entries).hasSize(2);
    }
  }

  @Override
  public CompletableFuture<ShardResult> proposeCommand(byte[] command) {
    entries.add(ShardRows.parseRow(ShardLogEntry.parser(), command));
    entryResults.add(new CompletableFuture<>());
    return entryResults.getLast();
  }

  @Override
  public CompletableFuture<Void> awaitReadIndex() {
    return CompletableFuture.completedFuture(null);
  }

  @Override
  public boolean isLeader() {
    return true;
  }
}
