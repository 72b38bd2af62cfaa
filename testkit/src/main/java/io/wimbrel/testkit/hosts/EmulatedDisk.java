package io.wimbrel.testkit.hosts;

import io.wimbrel.host.server.Exchange;
import io.wimbrel.host.server.PieceService;
import io.wimbrel.host.store.DiskLoadMeter;
import io.wimbrel.host.store.RankedQueue;
import io.wimbrel.protocol.piece.Frame;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/**
 * One host's hard disk, with no cache. It serves one read or write at a time, in the order of the
 * production queue. A read takes a seek and its bytes, and a write a further seek for its sync.
 * Thread-safe.
 */
final class EmulatedDisk {
  private record Operation(Exchange exchange, double durationNanos, Consumer<Exchange> handler) {}

  private final double seekNanos;
  private final double nanosPerByte;
  private final RankedQueue<Operation> operations = new RankedQueue<>();
  private final DiskLoadMeter meter = new DiskLoadMeter(System::nanoTime);
  private boolean busy;

  /** The end of the last operation. The next one follows it even if its timer was late. */
  private long endNanos;

  /** An mbPerS of 0 is unlimited. */
  EmulatedDisk(double seekMs, double mbPerS) {
    seekNanos = seekMs * 1e6;
    nanosPerByte = mbPerS == 0 ? 0 : 1e3 / mbPerS;
  }

  /** Passes exchange to handler: at once if it needs no disk time, and else on another thread. */
  void executeRequest(Exchange exchange, Consumer<Exchange> handler) {
    Frame request = exchange.getRequest();
    if (seekNanos == 0 && nanosPerByte == 0) {
      handler.accept(exchange);
    } else if (request.type().isRead()) {
      long byteCount = countReadBytes(request);
      Runnable completion = meter.beginRead(request.priority().getRank(), byteCount);
      addOperation(
          new Operation(
              exchange,
              seekNanos + nanosPerByte * byteCount,
              handler.andThen(_ -> completion.run())));
    } else if (request.type() == Frame.Type.WRITE) {
      addOperation(
          new Operation(exchange, 2 * seekNanos + nanosPerByte * request.payloadLength(), handler));
    } else if (request.type() == Frame.Type.QUERY_LOAD) {
      PieceService.answerLoadQuery(exchange, meter);
    } else {
      handler.accept(exchange);
    }
  }

  /** Contributions need the whole piece, of which each is a ninth. */
  private static long countReadBytes(Frame request) {
    long length = Math.min(request.secondArgument(), Frame.MAX_PIECE_BYTES);
    return request.type() == Frame.Type.READ
        ? length
        : 9 * length / Math.max(1, Long.bitCount(request.firstArgument()));
  }

  private synchronized void addOperation(Operation operation) {
    operations.addRequest(operation.exchange.getRequest().priority().getRank(), operation);
    if (!busy) {
      endNanos = System.nanoTime();
      startNextOperation();
    }
  }

  private synchronized void startNextOperation() {
    Operation next = operations.pollRequest(RankedQueue.MAINTENANCE_RANK);
    busy = next != null;
    if (next != null) {
      endNanos += next.exchange.isCancelled() ? 0 : (long) next.durationNanos;
      CompletableFuture.delayedExecutor(endNanos - System.nanoTime(), TimeUnit.NANOSECONDS)
          .execute(() -> {
            startNextOperation();
            next.handler.accept(next.exchange);
          });
    }
  }
}
