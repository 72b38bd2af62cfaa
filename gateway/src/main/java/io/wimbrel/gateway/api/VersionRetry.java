package io.wimbrel.gateway.api;

import io.wimbrel.gateway.storage.VersionChangedException;
import java.io.IOException;

/** Restarts an operation whose object was overwritten, but only while no content has been sent. */
final class VersionRetry {
  private static final int MAX_ATTEMPTS = 5;

  /** Locates the current version of an object, and reads it. */
  interface Attempt {
    void run(Exchange exchange) throws IOException;
  }

  private VersionRetry() {}

  static void runAttempts(Exchange exchange, Attempt attempt) throws IOException {
    for (int attemptCount = 1; ; attemptCount++) {
      try {
        attempt.run(exchange);
        return;
      } catch (VersionChangedException e) {
        if (attemptCount == MAX_ATTEMPTS || !exchange.response().canSendError()) {
          throw e;
        }
      }
    }
  }
}
