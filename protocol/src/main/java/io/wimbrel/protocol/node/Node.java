package io.wimbrel.protocol.node;

/** A running role. Closing it stops its threads and releases its ports and files. */
public interface Node extends AutoCloseable {
  @Override
  void close();
}
