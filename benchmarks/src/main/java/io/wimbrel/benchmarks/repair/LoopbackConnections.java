package io.wimbrel.benchmarks.repair;

import java.io.Closeable;
import java.io.EOFException;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.StandardSocketOptions;
import java.nio.ByteBuffer;
import java.nio.channels.ServerSocketChannel;
import java.nio.channels.SocketChannel;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * Both ends of several TCP connections, driven by one thread. No thread is woken, and while one
 * connection waits for TCP pacing the others proceed.
 */
final class LoopbackConnections implements Closeable {
  static final int CONNECTION_COUNT = 32;

  /** Writes without blocking from offset of a connection's message, and returns the byte count. */
  interface Sender {
    long sendBytes(int connectionIndex, int offset, SocketChannel socket) throws IOException;
  }

  /** The sending and then the receiving end of each connection. */
  private final List<SocketChannel> sockets = new ArrayList<>();

  private final ByteBuffer receiveBuffer = ByteBuffer.allocateDirect(256 << 10);

  LoopbackConnections() throws IOException {
    try (ServerSocketChannel server =
        ServerSocketChannel.open()
            .bind(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0))) {
      for (int index = 0; index < CONNECTION_COUNT; index++) {
        sockets.add(SocketChannel.open(server.getLocalAddress()));
        sockets.add(server.accept());
      }
    }
    for (SocketChannel socket : sockets) {
      socket.setOption(StandardSocketOptions.TCP_NODELAY, true).configureBlocking(false);
    }
  }

  /** Sends and receives one message of messageBytes on every connection. */
  void transferMessages(int messageBytes, Sender sender) throws IOException {
    int[] sentBytes = new int[CONNECTION_COUNT];
    int[] receivedBytes = new int[CONNECTION_COUNT];
    while (Arrays.stream(receivedBytes).anyMatch(count -> count < messageBytes)) {
      for (int index = 0; index < CONNECTION_COUNT; index++) {
        if (sentBytes[index] < messageBytes) {
          sentBytes[index] +=
              (int) sender.sendBytes(index, sentBytes[index], sockets.get(2 * index));
        }
        if (receivedBytes[index] < messageBytes) {
          receivedBytes[index] += drainSocket(sockets.get(2 * index + 1));
        }
      }
    }
  }

  @Override
  public void close() throws IOException {
    for (SocketChannel socket : sockets) {
      socket.close();
    }
  }

  private int drainSocket(SocketChannel socket) throws IOException {
    int byteCount = 0;
    do {
      if (socket.read(receiveBuffer.clear()) < 0) {
        throw new EOFException("a loopback connection was closed");
      }
      byteCount += receiveBuffer.position();
    } while (!receiveBuffer.hasRemaining());
    return byteCount;
  }
}
