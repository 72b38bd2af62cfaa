package io.wimbrel.protocol.repair;

import org.jspecify.annotations.Nullable;

/** Receives the result of an asynchronous call, once, on the calling state machine's thread. */
@FunctionalInterface
public interface ResultCallback<R> {
  /** The result is null when the call failed or timed out; it may still have taken effect. */
  void handleResult(@Nullable R result);
}
