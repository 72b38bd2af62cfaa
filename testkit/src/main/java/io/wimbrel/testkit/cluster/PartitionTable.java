package io.wimbrel.testkit.cluster;

import static java.util.Objects.requireNonNull;

import io.wimbrel.protocol.node.Role;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.invoke.VarHandle;
import java.nio.MappedByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.List;

/**
 * The peers with which one node's traffic is dropped: a count of active partitions per role and per
 * host port. The launcher and the node map the same file, so a change takes effect at once.
 */
final class PartitionTable {
  /** How often a connection or call that lost traffic checks whether its partition has ended. */
  static final int POLL_INTERVAL_MS = 50;

  private static final int PORT_COUNT = 65_536;
  private static final List<Role> ROLES = List.of(Role.values());

  private final MappedByteBuffer counts;

  PartitionTable(Path file) {
    try {
      Files.createDirectories(requireNonNull(file.getParent()));
      try (var channel =
          FileChannel.open(
              file, StandardOpenOption.CREATE, StandardOpenOption.READ, StandardOpenOption.WRITE)) {
        counts = channel.map(FileChannel.MapMode.READ_WRITE, 0, PORT_COUNT + (long) ROLES.size());
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  boolean isRolePartitioned(Role role) {
    return isPartitioned(PORT_COUNT + ROLES.indexOf(role));
  }

  boolean isHostPartitioned(int port) {
    return isPartitioned(port) || isRolePartitioned(Role.HOST);
  }

  void adjustRoleCount(Role role, int delta) {
    adjustCount(PORT_COUNT + ROLES.indexOf(role), delta);
  }

  void adjustHostCount(int port, int delta) {
    adjustCount(port, delta);
  }

  private boolean isPartitioned(int index) {
    VarHandle.acquireFence();
    return counts.get(index) != 0;
  }

  private synchronized void adjustCount(int index, int delta) {
    counts.put(index, (byte) (counts.get(index) + delta));
  }
}
