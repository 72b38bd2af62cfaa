package io.wimbrel.raft;

import com.alipay.sofa.jraft.Closure;
import com.alipay.sofa.jraft.Iterator;
import com.alipay.sofa.jraft.Status;
import com.alipay.sofa.jraft.core.StateMachineAdapter;
import com.alipay.sofa.jraft.error.RaftError;
import com.alipay.sofa.jraft.error.RaftException;
import com.alipay.sofa.jraft.storage.snapshot.SnapshotReader;
import com.alipay.sofa.jraft.storage.snapshot.SnapshotWriter;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Passes SOFAJRaft's callbacks to a state machine, one at a time and in batches. */
final class StateMachineDriver<R> extends StateMachineAdapter {

  private static final Logger LOGGER = LoggerFactory.getLogger(StateMachineDriver.class);
  private static final int MAX_BATCH_BYTES = 1 << 20;
  private static final int ENTRY_OVERHEAD_BYTES = 256;

  /**
   * The error that stopped a replica.
   *
   * @param reopenRequired the state machine may be inconsistent, so it must be opened anew
   */
  record Failure(String message, boolean reopenRequired) {}

  /** A proposed command. The library runs it only to report failure. */
  final class Proposal implements Closure {
    final CompletableFuture<R> result = new CompletableFuture<>();

    @Override
    public void run(Status status) {
      result.completeExceptionally(group.createUnavailableError(status.toString()));
    }
  }

  private final RaftGroup group;
  private final ReplicatedStateMachine<R> stateMachine;
  private final AtomicLong bytesSinceSnapshot = new AtomicLong();
  private long electedTerm;
  private boolean leadingAllowed;
  private boolean nodeInitialized;
  private volatile long leadingTerm;
  private volatile long snapshotIndex;
  private volatile @Nullable Failure failure;

  StateMachineDriver(RaftGroup group, ReplicatedStateMachine<R> stateMachine) {
    this.group = group;
    this.stateMachine = stateMachine;
  }

  /** Returns the term in which the state machine leads, or 0. */
  long getLeadingTerm() {
    return failure == null ? leadingTerm : 0;
  }

  /** Returns the applied index at the last snapshot, up to which the next one truncates the log. */
  long getSnapshotIndex() {
    return snapshotIndex;
  }

  ReplicatedStateMachine<R> getStateMachine() {
    return stateMachine;
  }

  long getBytesSinceSnapshot() {
    return bytesSinceSnapshot.get();
  }

  @Nullable Failure getFailure() {
    return failure;
  }

  synchronized void setNodeInitialized(boolean initialized) {
    nodeInitialized = initialized;
  }

  /** A sole voter elects itself at once, but must not lead before its startup check. */
  synchronized void setLeadingAllowed(boolean allowed) {
    leadingAllowed = allowed;
    updateLeadership();
  }

  @Override
  public synchronized void onLeaderStart(long term) {
    electedTerm = term;
    updateLeadership();
  }

  @Override
  public synchronized void onLeaderStop(Status status) {
    electedTerm = 0;
    updateLeadership();
  }

  private void updateLeadership() {
    long term = leadingAllowed ? electedTerm : 0;
    try {
      if (leadingTerm != 0 && leadingTerm != term) {
        LOGGER.info("Stopped leading {} in term {}", group.name(), leadingTerm);
        leadingTerm = 0;
        stateMachine.stopLeading();
      }
      if (leadingTerm != term && failure == null) {
        LOGGER.info("Leading {} in term {}", group.name(), term);
        leadingTerm = term;
        stateMachine.startLeading(term);
      }
    } catch (RuntimeException e) {
      recordFailure("changing leadership", e, true);
    }
  }

  @Override
  public synchronized void onApply(Iterator iterator) {
    while (iterator.hasNext()) {
      List<@Nullable Proposal> proposals = new ArrayList<>();
      try {
        applyBatch(iterator, proposals);
      } catch (RuntimeException | Error e) {
        recordFailure("applying the log before index " + iterator.getIndex(), e, true);
        var status = new Status(RaftError.ESTATEMACHINE, "stopped by %s", e);
        group
            .executor()
            .execute(() ->
                proposals.stream()
                    .filter(Objects::nonNull)
                    .forEach(proposal -> proposal.run(status)));
        throw e;
      }
    }
  }

  @SuppressWarnings("unchecked") // The only closures in this group's log are its proposals.
  private void applyBatch(Iterator iterator, List<@Nullable Proposal> proposals) {
    long appliedIndex = stateMachine.getAppliedIndex();
    List<ReplicatedStateMachine.Entry> entries = new ArrayList<>();
    long batchBytes = 0;
    for (; iterator.hasNext() && batchBytes < MAX_BATCH_BYTES; iterator.next()) {
      ByteBuffer command = iterator.getData();
      batchBytes += command.remaining() + ENTRY_OVERHEAD_BYTES;
      if (command.hasRemaining() && iterator.getIndex() > appliedIndex) {
        entries.add(new ReplicatedStateMachine.Entry(iterator.getIndex(), command.slice()));
        proposals.add((Proposal) iterator.done());
      } else if (iterator.done() != null) {
        throw new IllegalStateException("applied index " + appliedIndex + " is ahead of the log");
      }
    }
    bytesSinceSnapshot.addAndGet(batchBytes);
    List<R> results = entries.isEmpty() ? List.of() : stateMachine.applyEntries(entries);
    if (proposals.stream().anyMatch(Objects::nonNull)) {
      group
          .executor()
          .execute(() -> {
            for (int index = 0; index < proposals.size(); index++) {
              Proposal proposal = proposals.get(index);
              if (proposal != null) {
                proposal.result.complete(results.get(index));
              }
            }
          });
    }
  }

  @Override
  public synchronized void onSnapshotSave(SnapshotWriter writer, Closure done) {
    try {
      SnapshotFiles.writeSnapshot(stateMachine, writer);
      recordSnapshot();
      done.run(Status.OK());
    } catch (IOException | RuntimeException e) {
      recordFailure("saving a snapshot", e, e instanceof RuntimeException);
      done.run(new Status(RaftError.EIO, "%s", e));
    }
  }

  /** Saves a snapshot that the library does not manage, and returns its applied index. */
  synchronized long saveState(Path directory) throws IOException {
    stateMachine.saveSnapshot(directory);
    return stateMachine.getAppliedIndex();
  }

  @Override
  public synchronized boolean onSnapshotLoad(SnapshotReader reader) {
    try {
      if (reader.load().getLastIncludedIndex() > stateMachine.getAppliedIndex()) {
        SnapshotFiles.loadSnapshot(stateMachine, reader);
      }
      recordSnapshot();
      // The library closes only the reader of its initialization. An open reader retains the files,
      // and a second close would delete them.
      if (nodeInitialized) {
        reader.close();
      }
      return true;
    } catch (IOException | RuntimeException e) {
      recordFailure("loading " + reader.getPath(), e, true);
      return false;
    }
  }

  @Override
  public synchronized void onError(RaftException error) {
    if (failure == null) {
      failure = new Failure(error.getType() + ": " + error.getStatus(), false);
    }
  }

  private void recordSnapshot() {
    bytesSinceSnapshot.set(0);
    snapshotIndex = stateMachine.getAppliedIndex();
  }

  private void recordFailure(String operation, Throwable cause, boolean reopenRequired) {
    LOGGER.error("Replica of {} failed while {}", group.name(), operation, cause);
    if (failure == null || reopenRequired) {
      failure = new Failure(operation + " failed: " + cause, reopenRequired);
    }
  }
}
