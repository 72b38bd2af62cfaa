package io.wimbrel.raft;

import java.nio.file.Path;

/**
 * The files of one replica.
 *
 * @param record the {@link ReplicaFile}
 * @param log SOFAJRaft's RocksDB log, with entry codec 2; an entry without data is a no-op. It also
 *     holds the {@link SyncedIndexFile}.
 * @param vote SOFAJRaft's term and vote
 * @param snapshots snapshot_I/state holds the state machine's files at log index I. Each file's
 *     user_meta holds its size and the applied index, 8 big-endian bytes each.
 * @param seed a restored snapshot, from which an empty replica creates its group
 * @param seedIndexFloor a log index, as decimal text, that the seeded group must exceed
 * @param verification a temporary snapshot, which a recovery verifies
 */
record ReplicaPaths(
    Path root,
    Path record,
    Path log,
    Path vote,
    Path snapshots,
    Path seed,
    Path seedIndexFloor,
    Path verification) {
  static ReplicaPaths resolvePaths(Path dataDirectory, int groupIndex) {
    Path root = RaftRuntime.getRaftDirectory(dataDirectory).resolve("group-" + groupIndex);
    return new ReplicaPaths(
        root,
        root.resolve("replica"),
        root.resolve("log"),
        root.resolve("vote"),
        root.resolve("snapshots"),
        root.resolve("seed"),
        root.resolve("seed-index-floor"),
        root.resolve("verification"));
  }
}
