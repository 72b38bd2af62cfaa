package io.wimbrel.protocol.piece;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.buffer.Unpooled;
import io.netty.buffer.UnpooledByteBufAllocator;
import io.netty.buffer.UnpooledDirectByteBuf;
import io.netty.util.ReferenceCountUtil;
import java.util.ArrayDeque;
import java.util.Deque;
import org.jspecify.annotations.Nullable;

/**
 * Direct memory for one large outgoing frame, which returns to a pool when released. Netty's
 * allocators free buffers of this size, so each use would fault its pages in again.
 */
final class SendBuffer extends UnpooledDirectByteBuf {
  private static final int CAPACITY_STEP_BYTES = 128 << 10;
  private static final long MAX_POOL_BYTES =
      Math.min(128 << 20, Runtime.getRuntime().maxMemory() / 8);
  private static final Deque<ByteBuf> FREE_MEMORY = new ArrayDeque<>();
  private static long pooledBytes;

  private final ByteBuf memory;

  private SendBuffer(ByteBuf memory) {
    super(
        UnpooledByteBufAllocator.DEFAULT,
        memory.nioBuffer(0, memory.capacity()),
        memory.capacity());
    this.memory = memory;
  }

  /** Returns an empty buffer for at least byteCount bytes; allocator provides the small ones. */
  static ByteBuf allocateBuffer(ByteBufAllocator allocator, int byteCount) {
    if (byteCount < CAPACITY_STEP_BYTES) {
      return allocator.ioBuffer(byteCount);
    }
    ByteBuf memory = takeMemory();
    if (memory == null || memory.capacity() < byteCount) {
      ReferenceCountUtil.release(memory);
      memory =
          Unpooled.directBuffer(Math.ceilDiv(byteCount, CAPACITY_STEP_BYTES) * CAPACITY_STEP_BYTES);
    }
    return new SendBuffer(memory).clear();
  }

  @Override
  protected void deallocate() {
    super.deallocate();
    returnMemory(memory);
  }

  private static synchronized @Nullable ByteBuf takeMemory() {
    ByteBuf memory = FREE_MEMORY.poll();
    pooledBytes -= memory == null ? 0 : memory.capacity();
    return memory;
  }

  private static synchronized void returnMemory(ByteBuf memory) {
    if (pooledBytes + memory.capacity() <= MAX_POOL_BYTES) {
      pooledBytes += memory.capacity();
      FREE_MEMORY.push(memory);
    } else {
      memory.release();
    }
  }
}
