package io.wimbrel.metadata.cluster;

import io.wimbrel.protocol.config.Endpoint;
import io.wimbrel.protocol.v1.SchedulerLease;
import java.io.IOException;
import java.net.ConnectException;
import java.net.Socket;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.LongConsumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Finds out whether the process that holds a lease has ended. A scheduler listens for as long as it
 * can grant repairs, so a refused connection shows that, and silence does not. Thread-safe.
 */
final class HolderProbe {
  private static final Logger LOGGER = LoggerFactory.getLogger(HolderProbe.class);
  private static final int CONNECT_TIMEOUT_MS = 1000;

  private final AtomicBoolean running = new AtomicBoolean();

  /** Passes the lease's term to stoppedTermHandler on a refusal. One probe runs at a time. */
  void startProbe(SchedulerLease lease, LongConsumer stoppedTermHandler) {
    if (running.compareAndSet(false, true)) {
      Thread.startVirtualThread(() -> {
        try {
          if (isConnectionRefused(lease.getHolderAddress())) {
            stoppedTermHandler.accept(lease.getTerm());
          }
        } finally {
          running.set(false);
        }
      });
    }
  }

  /**
   * A gRPC channel could report a refusal from before the holder started, so this connects anew.
   */
  static boolean isConnectionRefused(String address) {
    try (var socket = new Socket()) {
      socket.connect(Endpoint.parse(address).toSocketAddress(), CONNECT_TIMEOUT_MS);
      return false;
    } catch (ConnectException e) {
      LOGGER.info("The leading scheduler at {} has stopped: {}", address, e.getMessage());
      return true;
    } catch (IOException | IllegalArgumentException e) {
      LOGGER.debug("Cannot connect to the leading scheduler at {}: {}", address, e.toString());
      return false;
    }
  }
}
