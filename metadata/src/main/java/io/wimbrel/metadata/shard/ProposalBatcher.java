package io.wimbrel.metadata.shard;

import com.google.protobuf.ByteString;
import io.grpc.Status;
import io.wimbrel.metadata.shard.v1.ShardCommand;
import io.wimbrel.metadata.shard.v1.ShardLogEntry;
import io.wimbrel.protocol.config.FeatureLevels;
import io.wimbrel.raft.ReplicatedLog;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntSupplier;
import java.util.function.Supplier;

/**
 * Combines concurrent commands into one log entry. It has no thread or timer: a command is proposed
 * at once unless the pipeline is full, and otherwise when an earlier entry completes. Subscribers
 * take turns, so that the backlog of one delays neither the others nor repair. Thread-safe.
 */
final class ProposalBatcher {
  /** One entry replicates while the previous one is applied. */
  private static final int MAX_ENTRIES_IN_FLIGHT = 2;

  /** An entry takes no further command once it has this size. */
  private static final int TARGET_ENTRY_BYTES = 1 << 20;

  private static final long MAX_QUEUED_BYTES = 64 << 20;

  /**
   * encodedCommand is a serialized entry with one command; concatenating such entries merges them.
   */
  private record Proposal(
      ByteString encodedCommand, long costBytes, CompletableFuture<CommandResult> result) {}

  private final ReplicatedLog<ShardResult> log;
  private final IntSupplier featureLevel;
  private final Supplier<Map<String, Long>> readCounts;
  private final Map<String, Long> proposedReadCounts = new HashMap<>();

  /** The subscriber whose turn is next comes first. No queue is empty. */
  private final SequencedMap<Integer, Deque<Proposal>> queuesBySubscriber = new LinkedHashMap<>();

  private long queuedBytes;
  private int inFlightCount;

  /**
   * Each entry has the format version of featureLevel, and raises the shard to that level. It also
   * carries the increase of readCounts.
   */
  ProposalBatcher(
      ReplicatedLog<ShardResult> log,
      IntSupplier featureLevel,
      Supplier<Map<String, Long>> readCounts) {
    this.readCounts = readCounts;
    this.featureLevel = featureLevel;
    this.log = log;
  }

  CompletableFuture<CommandResult> proposeCommand(ShardCommand.Builder command) {
    var proposal =
        new Proposal(
            ShardLogEntry.newBuilder().addCommands(command).build().toByteString(),
            CommandCosts.estimateBytes(command),
            new CompletableFuture<>());
    int subscriberId = CommandCosts.getSubscriberId(command);
    synchronized (this) {
      // Half of the limit is for the cluster, and for subscribers that have nothing queued.
      if (queuedBytes
          > (queuesBySubscriber.containsKey(subscriberId) && subscriberId != 0
              ? MAX_QUEUED_BYTES / 2
              : MAX_QUEUED_BYTES)) {
        return CompletableFuture.failedFuture(
            Status.UNAVAILABLE
                .withDescription(
                    "the shard already has " + queuedBytes + " bytes of queued commands")
                .asRuntimeException());
      }
      queuesBySubscriber.computeIfAbsent(subscriberId, _ -> new ArrayDeque<>()).add(proposal);
      queuedBytes += proposal.encodedCommand().size();
    }
    proposeQueuedCommands();
    return proposal.result();
  }

  private void proposeQueuedCommands() {
    List<Proposal> batch = takeBatch();
    if (batch.isEmpty()) {
      return;
    }
    ByteString commands =
        ByteString.copyFrom(batch.stream().map(Proposal::encodedCommand).toList());
    var _ =
        CompletableFuture.completedFuture(encodeHeader().concat(commands).toByteArray())
            .thenCompose(log::proposeCommand)
            .whenComplete((result, error) -> {
              synchronized (this) {
                inFlightCount--;
              }
              proposeQueuedCommands();
              for (int index = 0; index < batch.size(); index++) {
                if (error == null) {
                  batch.get(index).result().complete(result.getCommandResult(index));
                } else {
                  batch.get(index).result().completeExceptionally(error);
                }
              }
            });
  }

  private synchronized ByteString encodeHeader() {
    int level = featureLevel.getAsInt();
    var header =
        ShardLogEntry.newBuilder()
            .setFormatVersion(FeatureLevels.toFormatVersion(level, ShardStorage.FORMAT_VERSION));
    if (level >= FeatureLevels.LEVEL_3) {
      readCounts
          .get()
          .forEach((purpose, count) -> {
            long newCount = count - proposedReadCounts.getOrDefault(purpose, 0L);
            if (newCount > 0) {
              header.putNewReadsByPurpose(purpose, newCount);
              proposedReadCounts.put(purpose, count);
            }
          });
    }
    return header.build().toByteString();
  }

  private synchronized List<Proposal> takeBatch() {
    if (queuesBySubscriber.isEmpty() || inFlightCount == MAX_ENTRIES_IN_FLIGHT) {
      return List.of();
    }
    List<Proposal> batch = new ArrayList<>();
    long batchBytes = 0;
    long costBytes = 0;
    while (!queuesBySubscriber.isEmpty()
        && batchBytes < TARGET_ENTRY_BYTES
        && costBytes < CommandCosts.TARGET_BYTES) {
      Map.Entry<Integer, Deque<Proposal>> next = queuesBySubscriber.pollFirstEntry();
      batch.add(next.getValue().remove());
      if (!next.getValue().isEmpty()) {
        queuesBySubscriber.put(next.getKey(), next.getValue());
      }
      costBytes += batch.getLast().costBytes();
      batchBytes += batch.getLast().encodedCommand().size();
    }
    queuedBytes -= batchBytes;
    inFlightCount++;
    return batch;
  }
}
