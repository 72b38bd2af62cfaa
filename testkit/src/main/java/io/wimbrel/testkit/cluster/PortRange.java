package io.wimbrel.testkit.cluster;

import static io.wimbrel.protocol.config.Ranges.checkRange;

import io.wimbrel.protocol.node.ResourceStack;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.nio.channels.FileChannel;
import java.nio.channels.FileLock;
import java.nio.channels.OverlappingFileLockException;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Reserved loopback ports. A port is unbound until its node starts and while that node is down, so
 * a lock on the same byte range of a per-user file keeps concurrent launchers from choosing it.
 */
public final class PortRange implements AutoCloseable {
  private static final int MIN_PORT = 1024;
  private static final int SEARCH_END_PORT = 16_384;
  private static final int MAX_END_PORT = 65_536;
  private static final int SEARCH_STEP = 50;
  private static final int MAX_START_OFFSET = 4000;

  /** Never closed: closing any descriptor of a file releases all of the process's locks on it. */
  private static @Nullable FileChannel lockChannel;

  private final int basePort;
  private final int endPort;
  private final ResourceStack locks = new ResourceStack();

  private PortRange(int basePort, int portCount) {
    this.basePort = basePort;
    endPort = basePort + portCount;
  }

  /** Reserves portCount free ports below 16384. */
  public static PortRange reserveFreePorts(int portCount) {
    // A random start makes it unlikely that a new cluster takes the ports of a stopped one.
    int startOffset =
        portCount < MAX_START_OFFSET
            ? ThreadLocalRandom.current().nextInt(MAX_START_OFFSET - portCount)
            : 0;
    for (int port = SEARCH_END_PORT - portCount - startOffset;
        port >= MIN_PORT;
        port -= SEARCH_STEP) {
      var range = new PortRange(port, portCount);
      if (range.tryReserve(port, portCount, PortRange::isFree)) {
        return range;
      }
    }
    throw new IllegalStateException(
        "no " + portCount + " consecutive ports are free below " + SEARCH_END_PORT);
  }

  /** Reserves portCount ports from basePort, whether or not they are bound. */
  public static PortRange reservePorts(int basePort, int portCount) {
    checkRange("base port", basePort, MIN_PORT, MAX_END_PORT - portCount);
    var range = new PortRange(basePort, portCount);
    if (!range.tryReserve(basePort, portCount, _ -> true)) {
      throw new IllegalArgumentException(
          "another cluster has reserved some of the ports from %d to %d"
              .formatted(basePort, range.endPort - 1));
    }
    return range;
  }

  /** Returns a range that holds only the ports that {@link #reserveNextPort} adds. */
  static PortRange createEmpty() {
    return new PortRange(0, 0);
  }

  /** Reserves and returns the first free port from minimumPort that no other range holds. */
  int reserveNextPort(int minimumPort) {
    return IntStream.range(minimumPort, MAX_END_PORT)
        .filter(port ->
            port >= basePort && port < endPort
                ? isFree(port)
                : tryReserve(port, 1, PortRange::isFree))
        .findFirst()
        .orElseThrow(() -> new IllegalStateException("no port from " + minimumPort + " is free"));
  }

  /** Tests condition under the lock, because {@link #isFree} could make a holder's bind fail. */
  private boolean tryReserve(int firstPort, int portCount, IntPredicate condition) {
    try {
      FileLock lock = getLockChannel().tryLock(firstPort, portCount, false);
      if (lock == null) {
        return false;
      }
      if (IntStream.range(firstPort, firstPort + portCount).allMatch(condition)) {
        locks.addResource(lock);
        return true;
      }
      lock.release();
      return false;
    } catch (OverlappingFileLockException _) {
      return false;
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  static boolean isFree(int port) {
    try (var socket = new ServerSocket()) {
      socket.bind(new InetSocketAddress(NodeSpec.LOOPBACK, port));
      return true;
    } catch (IOException _) {
      return false;
    }
  }

  private static synchronized FileChannel getLockChannel() throws IOException {
    if (lockChannel == null) {
      Path file =
          Path.of(
              System.getProperty("java.io.tmpdir"),
              "wimbrel-ports-" + System.getProperty("user.name") + ".lock");
      lockChannel = FileChannel.open(file, StandardOpenOption.CREATE, StandardOpenOption.WRITE);
    }
    return lockChannel;
  }

  public int getBasePort() {
    return basePort;
  }

  @Override
  public void close() {
    locks.close();
  }
}
