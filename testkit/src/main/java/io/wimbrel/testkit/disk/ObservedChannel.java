package io.wimbrel.testkit.disk;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.MappedByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.channels.FileLock;
import java.nio.channels.ReadableByteChannel;
import java.nio.channels.WritableByteChannel;
import java.nio.file.OpenOption;
import java.nio.file.Path;

/** A file channel that reports to a {@link DiskObserver}. It supports only positional I/O. */
public class ObservedChannel extends FileChannel {
  private final DiskObserver observer;
  private final Path path;
  private final FileChannel delegate;

  public ObservedChannel(DiskObserver observer, Path path, OpenOption... options)
      throws IOException {
    this.observer = observer;
    this.path = path;
    observer.observeOperation(DiskObserver.Operation.OPEN, path, 0, 0);
    delegate = FileChannel.open(path, options);
  }

  /** Supplies the bytes of a read that has been reported. */
  protected int readContent(ByteBuffer target, long position) throws IOException {
    return delegate.read(target, position);
  }

  @Override
  public int read(ByteBuffer target, long position) throws IOException {
    observer.observeOperation(DiskObserver.Operation.READ, path, position, target.remaining());
    return readContent(target, position);
  }

  @Override
  public int write(ByteBuffer source, long position) throws IOException {
    observer.observeOperation(DiskObserver.Operation.WRITE, path, position, source.remaining());
    return delegate.write(source, position);
  }

  @Override
  public long transferTo(long position, long count, WritableByteChannel target) throws IOException {
    observer.observeOperation(DiskObserver.Operation.READ, path, position, count);
    return delegate.transferTo(position, count, target);
  }

  /** Only reports the sync: its duration and its effect are for the observer to model. */
  @Override
  public void force(boolean metaData) throws IOException {
    observer.observeOperation(DiskObserver.Operation.SYNC, path, 0, 0);
  }

  @Override
  public long size() throws IOException {
    return delegate.size();
  }

  @Override
  public FileChannel truncate(long size) throws IOException {
    delegate.truncate(size);
    return this;
  }

  @Override
  protected void implCloseChannel() throws IOException {
    delegate.close();
  }

  @Override
  public int read(ByteBuffer target) {
    throw new UnsupportedOperationException();
  }

  @Override
  public long read(ByteBuffer[] targets, int offset, int length) {
    throw new UnsupportedOperationException();
  }

  @Override
  public int write(ByteBuffer source) {
    throw new UnsupportedOperationException();
  }

  @Override
  public long write(ByteBuffer[] sources, int offset, int length) {
    throw new UnsupportedOperationException();
  }

  @Override
  public long position() {
    throw new UnsupportedOperationException();
  }

  @Override
  public FileChannel position(long newPosition) {
    throw new UnsupportedOperationException();
  }

  @Override
  public long transferFrom(ReadableByteChannel source, long position, long count) {
    throw new UnsupportedOperationException();
  }

  @Override
  public MappedByteBuffer map(MapMode mode, long position, long size) {
    throw new UnsupportedOperationException();
  }

  @Override
  public FileLock lock(long position, long size, boolean shared) {
    throw new UnsupportedOperationException();
  }

  @Override
  public FileLock tryLock(long position, long size, boolean shared) {
    throw new UnsupportedOperationException();
  }
}
