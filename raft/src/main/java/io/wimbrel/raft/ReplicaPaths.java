package io.wimbrel.raft;

import java.nio.file.Path;

/**
 * The files of one replica.
 *
 * @param seed a restored snapshot, from which an empty replica creates its group
 */
record ReplicaPaths(Path root, Path record, Path log, Path vote, Path snapshots, Path seed) {
  static ReplicaPaths resolvePaths(Path dataDirectory, int groupIndex) {
    Path root = RaftRuntime.getRaftDirectory(dataDirectory).resolve("group-" + groupIndex);
    return new ReplicaPaths(
        root,
        root.resolve("replica"),
        root.resolve("log"),
        root.resolve("vote"),
        root.resolve("snapshots"),
        root.resolve("seed"));
  }
}
