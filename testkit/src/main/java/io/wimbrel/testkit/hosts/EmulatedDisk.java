package io.wimbrel.testkit.hosts;

import io.wimbrel.host.server.Exchange;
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
  private record Operation(Exchange exchange, Consumer<Exchange> handler) {}

  private final double seekNanos;
  private final double nanosPerByte;
  private final RankedQueue<Operation> operations = new RankedQueue<>();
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
    if (computeDurationNanos(exchange.getRequest()) == 0) {
      handler.accept(exchange);
    } else {
      addOperation(new Operation(exchange, handler));
    }
  }

  private long computeDurationNanos(Frame request) {
    return (long)
        switch (request.type()) {
          case READ ->
              seekNanos + nanosPerByte * Math.min(request.secondArgument(), Frame.MAX_PIECE_BYTES);
          case READ_CONTRIBUTIONS ->
              // The host reads the whole piece, of which each contribution is a ninth.
              seekNanos
                  + nanosPerByte
                      * 9
                      * request.secondArgument()
                      / Math.max(1, Long.bitCount(request.firstArgument()));
          case WRITE -> 2 * seekNanos + nanosPerByte * request.payloadLength();
          default -> 0;
        };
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
      endNanos +=
          next.exchange.isCancelled() ? 0 : computeDurationNanos(next.exchange.getRequest());
      CompletableFuture.delayedExecutor(endNanos - System.nanoTime(), TimeUnit.NANOSECONDS)
          .execute(() -> {
            startNextOperation();
            next.handler.accept(next.exchange);
          });
    }
  }
}
