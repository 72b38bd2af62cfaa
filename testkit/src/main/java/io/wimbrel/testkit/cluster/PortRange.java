package io.wimbrel.testkit.cluster;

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
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Consecutive free loopback ports. Ports are unbound until their node starts, so a lock on the same
 * byte range of a per-user file keeps concurrent launchers from choosing overlapping ranges.
 */
public final class PortRange implements AutoCloseable {
  private static final int MIN_PORT = 1024;
  private static final int SEARCH_END_PORT = 16_384;
  private static final int MAX_END_PORT = 65_536;
  private static final int SEARCH_STEP = 50;
  private static final int MAX_START_OFFSET = 4000;

  /** Reserved after the range, for hosts that join later. */
  private static final int SPARE_PORT_COUNT = 32;

  /** Never closed: closing any descriptor of a file releases all of the process's locks on it. */
  private static @Nullable FileChannel lockChannel;

  private final int basePort;
  private final @Nullable FileLock lock;

  private PortRange(int basePort, @Nullable FileLock lock) {
    this.basePort = basePort;
    this.lock = lock;
  }

  /** Reserves portCount ports from basePort or, if it is 0, a free range below 16384. */
  public static synchronized PortRange reservePorts(int basePort, int portCount) {
    if (basePort != 0) {
      if (basePort < MIN_PORT || basePort > MAX_END_PORT - portCount) {
        throw new IllegalArgumentException(
            "base port must be from %d to %d, but was %d"
                .formatted(MIN_PORT, MAX_END_PORT - portCount, basePort));
      }
      return new PortRange(basePort, tryLockRange(basePort, portCount));
    }
    int reservedCount = portCount + SPARE_PORT_COUNT;
    // A random start makes it unlikely that a new cluster takes the ports of a stopped one.
    int startOffset =
        portCount < MAX_START_OFFSET
            ? ThreadLocalRandom.current().nextInt(MAX_START_OFFSET - portCount)
            : 0;
    for (int port = SEARCH_END_PORT - reservedCount - startOffset;
        port >= MIN_PORT;
        port -= SEARCH_STEP) {
      var range = new PortRange(port, tryLockRange(port, reservedCount));
      if (range.lock != null
          && IntStream.range(port, port + reservedCount).allMatch(PortRange::isFree)) {
        return range;
      }
      range.close();
    }
    throw new IllegalStateException(
        "no " + reservedCount + " consecutive ports are free below " + SEARCH_END_PORT);
  }

  static boolean isFree(int port) {
    try (var socket = new ServerSocket()) {
      socket.bind(new InetSocketAddress(NodeSpec.LOOPBACK, port));
      return true;
    } catch (IOException _) {
      return false;
    }
  }

  private static @Nullable FileLock tryLockRange(int basePort, int portCount) {
    try {
      if (lockChannel == null) {
        Path file =
            Path.of(
                System.getProperty("java.io.tmpdir"),
                "wimbrel-ports-" + System.getProperty("user.name") + ".lock");
        lockChannel = FileChannel.open(file, StandardOpenOption.CREATE, StandardOpenOption.WRITE);
      }
      return lockChannel.tryLock(basePort, portCount, false);
    } catch (OverlappingFileLockException _) {
      return null;
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  public int getBasePort() {
    return basePort;
  }

  @Override
  public void close() {
    try {
      if (lock != null) {
        lock.release();
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
