package io.wimbrel.transfer;

import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

final class DownloadLimiter {
  static int activeCount;
  static final Queue<CompletableFuture<Void>> WAITERS = new ArrayDeque<>();

  static <T> CompletableFuture<T> runDownload(Supplier<CompletableFuture<T>> download) {
    var permit = new CompletableFuture<Void>();
    synchronized (WAITERS) {
      if (activeCount < Integer.getInteger("experiment.gate", 99999)) {
        activeCount++;
        permit.complete(null);
      } else WAITERS.add(permit);
    }
    return permit
        .thenCompose(_ -> download.get())
        .whenComplete((_, _) -> {
          CompletableFuture<Void> nextPermit;
          synchronized (WAITERS) {
            nextPermit = WAITERS.poll();
            if (nextPermit == null) activeCount--;
          }
          if (nextPermit != null) nextPermit.complete(null);
        });
  }
}
