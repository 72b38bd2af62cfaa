package io.wimbrel.host.server;

import io.netty.channel.Channel;
import java.util.LinkedHashSet;
import java.util.SequencedSet;

/**
 * The connections of a process whose peers have not yet proved that they hold a key. At the limit
 * the oldest is closed, so idle ones cannot keep out a client, which needs only one round trip.
 * Thread-safe.
 */
final class UnauthenticatedConnections {

  private final SequencedSet<Channel> channels = new LinkedHashSet<>();
  private final int maxCount;

  UnauthenticatedConnections(int maxCount) {
    this.maxCount = maxCount;
  }

  void addConnection(Channel channel) {
    Channel evicted;
    synchronized (this) {
      channels.add(channel);
      evicted = channels.size() > maxCount ? channels.removeFirst() : null;
    }
    channel.closeFuture().addListener(_ -> removeConnection(channel));
    if (evicted != null) {
      var _ = evicted.close();
    }
  }

  synchronized void removeConnection(Channel channel) {
    channels.remove(channel);
  }
}
