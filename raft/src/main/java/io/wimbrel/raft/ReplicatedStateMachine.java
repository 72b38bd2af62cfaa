package io.wimbrel.raft;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;

/**
 * Deterministic state behind a {@link ReplicatedLog}. Unless a method says otherwise, calls never
 * overlap, and any exception stops the replica.
 *
 * @param <R> the result of a command, delivered to its proposer
 */
public interface ReplicatedStateMachine<R> {
  /** A committed command. */
  record Entry(long logIndex, ByteBuffer command) {}

  /** Returns the log index stored with the data. Entries up to it are not applied again. */
  long getAppliedIndex();

  /** Applies the entries in order, and returns one result for each. */
  List<R> applyEntries(List<Entry> entries);

  /**
   * Writes the applied state as files directly in directory, which does not exist yet. An
   * IOException means that the applied state is intact, so the replica restarts by itself.
   */
  void saveSnapshot(Path directory) throws IOException;

  /** Replaces the state with a snapshot that is ahead of the applied index. */
  void loadSnapshot(Path directory) throws IOException;

  /**
   * Checks every checksum in a saved snapshot. It may overlap other calls, and its exception stops
   * only the snapshot's transfer.
   */
  void verifySnapshot(Path directory, long minAppliedIndex) throws IOException;

  /** Describes a corrupt or unreadable file that any read has found. It may overlap other calls. */
  Optional<String> findCorruption();

  /**
   * Called on one replica when the group restarts from a backup or from a survivor, and so may have
   * lost acknowledged commands. Moves every epoch and id allocator beyond the values that those
   * commands could have issued, and stores logIndex as the applied index. logIndex exceeds every
   * index of the old log. The other replicas receive the result as a snapshot.
   */
  void markRestored(long logIndex);

  /** Called once this replica leads in term and has applied every entry of earlier terms. */
  void startLeading(long term);

  void stopLeading();
}
