package io.wimbrel.metadata.raft;

import java.nio.ByteBuffer;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/**
 * The log of a state machine that has no peers and needs no durability. It always leads.
 * Thread-safe.
 */
public final class UnreplicatedLog<R> implements ReplicatedLog<R> {
  /** Decides when a command is applied, which happens when it calls applier. */
  @FunctionalInterface
  public interface Committer<R> {
    CompletableFuture<R> commitCommand(byte[] command, Supplier<R> applier);
  }

  private final ReplicatedStateMachine<R> stateMachine;
  private final Committer<R> committer;

  /** Applies each command on the proposing thread. */
  public UnreplicatedLog(ReplicatedStateMachine<R> stateMachine) {
    this(stateMachine, (_, applier) -> CompletableFuture.completedFuture(applier.get()));
  }

  public UnreplicatedLog(ReplicatedStateMachine<R> stateMachine, Committer<R> committer) {
    this.stateMachine = stateMachine;
    this.committer = committer;
  }

  @Override
  public CompletableFuture<R> proposeCommand(byte[] command) {
    return committer.commitCommand(command, () -> applyCommand(command));
  }

  private synchronized R applyCommand(byte[] command) {
    var entry =
        new ReplicatedStateMachine.Entry(
            stateMachine.getAppliedIndex() + 1, ByteBuffer.wrap(command));
    return stateMachine.applyEntries(List.of(entry)).getFirst();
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
