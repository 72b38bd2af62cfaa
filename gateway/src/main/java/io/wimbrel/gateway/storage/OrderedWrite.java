package io.wimbrel.gateway.storage;

import io.wimbrel.gateway.http.ClientConnection;
import io.wimbrel.gateway.http.GatewayException;
import io.wimbrel.gateway.http.S3Error;
import io.wimbrel.protocol.rpc.Rpcs;
import io.wimbrel.protocol.v1.RequestHeader;
import io.wimbrel.protocol.v1.WriteEpoch;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a write whose client has given up from reverting that client's next one. The write commits
 * with a ticket, and only if its client is still connected after the shard has issued it. The next
 * write therefore has a greater ticket, which the shard prefers. Use it on the request's thread.
 */
public final class OrderedWrite implements AutoCloseable {
  private static final int MAX_ATTEMPTS = 20;

  private final Supplier<CompletableFuture<WriteEpoch>> ticketFetcher;
  private final ClientConnection connection;
  private @Nullable CompletableFuture<WriteEpoch> ticketCall;

  OrderedWrite(Supplier<CompletableFuture<WriteEpoch>> ticketFetcher, ClientConnection connection) {
    this.ticketFetcher = ticketFetcher;
    this.connection = connection;
  }

  /** An early ticket also orders the write if the gateway never sees the disconnection. */
  void prefetchTicket() {
    ticketCall = ticketFetcher.get();
  }

  /** Passes sender a header with a ticket, and a new one whenever it throws OperationAborted. */
  void commitWrite(Supplier<RequestHeader.Builder> headerFactory, Consumer<RequestHeader> sender) {
    for (int attemptCount = 0; attemptCount < MAX_ATTEMPTS; attemptCount++) {
      if (attemptCount > 0 || ticketCall == null || ticketCall.isCompletedExceptionally()) {
        ticketCall = ticketFetcher.get();
      }
      WriteEpoch response = Rpcs.await(ticketCall);
      connection.verifyConnected();
      RequestHeader.Builder header = headerFactory.get();
      if (response.hasWriteTicket()) {
        header.setWriteTicket(response.getWriteTicket());
      }
      try {
        sender.accept(header.build());
        return;
      } catch (GatewayException e) {
        if (e.getError() != S3Error.OPERATION_ABORTED) {
          throw e;
        }
      }
    }
    throw S3Error.SERVICE_UNAVAILABLE.createException(
        "writes that started later were committed first, %d times".formatted(MAX_ATTEMPTS));
  }

  @Override
  public void close() {
    if (ticketCall != null) {
      ticketCall.cancel(false);
    }
  }
}
