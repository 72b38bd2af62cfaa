package io.wimbrel.testkit.cluster;

import static java.util.Objects.requireNonNull;

import io.wimbrel.protocol.node.Role;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.invoke.VarHandle;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.List;

/**
 * One node's link rate and site, and the peers with which its traffic is dropped: a count of active
 * partitions per role, host port and site. A local cluster's launcher and node map the same file.
 */
public final class NetworkTable {
  /** How often a connection or call that lost traffic checks whether its partition has ended. */
  static final int POLL_INTERVAL_MS = 50;

  private static final int PORT_COUNT = 65_536;
  private static final List<Role> ROLES = List.of(Role.values());

  private static final int BANDWIDTH_OFFSET = PORT_COUNT + 64;
  private static final int HOST_PARTITION_FLAG_OFFSET = BANDWIDTH_OFFSET + Double.BYTES;
  private static final int SITE_INDEX_OFFSET = HOST_PARTITION_FLAG_OFFSET + 1;
  private static final int SITE_LATENCY_OFFSET = SITE_INDEX_OFFSET + 1;
  private static final int SITE_PARTITIONS_OFFSET = SITE_LATENCY_OFFSET + Long.BYTES;
  private static final int TABLE_BYTES = SITE_PARTITIONS_OFFSET + SiteLayout.MAX_SITE_COUNT;

  private final ByteBuffer content;

  /** Creates a table that no other process shares. */
  public NetworkTable() {
    content = ByteBuffer.allocateDirect(TABLE_BYTES);
  }

  NetworkTable(Path file) {
    try {
      Files.createDirectories(requireNonNull(file.getParent()));
      try (var channel =
          FileChannel.open(
              file, StandardOpenOption.CREATE, StandardOpenOption.READ, StandardOpenOption.WRITE)) {
        content = channel.map(FileChannel.MapMode.READ_WRITE, 0, TABLE_BYTES);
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

  /** Returns whether the node has ever been partitioned from a host. */
  boolean hasHadHostPartition() {
    return isPartitioned(HOST_PARTITION_FLAG_OFFSET);
  }

  /** Must precede the start of the node. */
  void setSite(int siteIndex, Duration latency) {
    content
        .put(SITE_INDEX_OFFSET, (byte) siteIndex)
        .putLong(SITE_LATENCY_OFFSET, latency.toNanos());
  }

  int getSiteIndex() {
    return content.get(SITE_INDEX_OFFSET);
  }

  /** Returns the round-trip time to every other site. */
  Duration getSiteLatency() {
    return Duration.ofNanos(content.getLong(SITE_LATENCY_OFFSET));
  }

  /** Returns whether the node's own site or the other one at siteIndex is cut off. */
  boolean isSitePartitioned(int siteIndex) {
    return isPartitioned(SITE_PARTITIONS_OFFSET + siteIndex)
        || isPartitioned(SITE_PARTITIONS_OFFSET + getSiteIndex());
  }

  void adjustSiteCount(int siteIndex, int delta) {
    adjustCount(SITE_PARTITIONS_OFFSET + siteIndex, delta);
  }

  double getBandwidthMbit() {
    VarHandle.acquireFence();
    return content.getDouble(BANDWIDTH_OFFSET);
  }

  /** Sets the rate of each direction of the node's link to the hosts; 0 is unlimited. */
  public synchronized void setBandwidthMbit(double bandwidthMbit) {
    content.putDouble(BANDWIDTH_OFFSET, bandwidthMbit);
  }

  /** Starts (delta 1) or ends (delta -1) a partition from each of peers. */
  public void adjustCounts(PartitionedPeers peers, int delta) {
    peers.roles().forEach(role -> adjustRoleCount(role, delta));
    peers.hostPorts().forEach(port -> adjustCount(port, delta));
  }

  void adjustRoleCount(Role role, int delta) {
    adjustCount(PORT_COUNT + ROLES.indexOf(role), delta);
  }

  private boolean isPartitioned(int index) {
    VarHandle.acquireFence();
    return content.get(index) != 0;
  }

  private synchronized void adjustCount(int index, int delta) {
    content.put(index, (byte) (content.get(index) + delta));
    if (index < PORT_COUNT || isRolePartitioned(Role.HOST)) {
      content.put(HOST_PARTITION_FLAG_OFFSET, (byte) 1);
    }
  }
}
