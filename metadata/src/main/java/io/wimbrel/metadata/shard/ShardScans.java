package io.wimbrel.metadata.shard;

import io.grpc.Context;
import io.grpc.Status;

/** What the queries that scan a shard in batches share. */
final class ShardScans {
  private ShardScans() {}

  /** Ends a scan whose caller has disconnected or timed out. */
  static void checkNotCancelled() {
    if (Context.current().isCancelled()) {
      throw Status.CANCELLED.withDescription("the caller cancelled the scan").asRuntimeException();
    }
  }
}
