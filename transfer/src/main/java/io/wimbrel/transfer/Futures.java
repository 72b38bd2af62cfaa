package io.wimbrel.transfer;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.Function;

/** Cancellation across stages, which {@link CompletableFuture} does not propagate upstream. */
final class Futures {
  private Futures() {}

  /**
   * Returns a future of the pipeline's result. The pipeline receives it to observe cancellation.
   */
  static <T> CompletableFuture<T> runCancellable(
      Function<CompletableFuture<?>, CompletableFuture<T>> pipeline) {
    CompletableFuture<T> owner = new CompletableFuture<>();
    var _ =
        pipeline
            .apply(owner)
            .whenComplete((value, failure) -> {
              if (failure == null) {
                owner.complete(value);
              } else {
                Throwable cause =
                    failure instanceof CompletionException ? failure.getCause() : null;
                owner.completeExceptionally(cause == null ? failure : cause);
              }
            });
    return owner;
  }
}
