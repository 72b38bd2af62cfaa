package io.wimbrel.testkit.util;

import io.wimbrel.protocol.rpc.Rpcs;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;

/** Makes one blocking call per process at the same time, each on a virtual thread. */
public final class ConcurrentCalls {
  private ConcurrentCalls() {}

  /** Returns the results in the order of targets, or throws the first failure in that order. */
  public static <T, R> Map<T, R> mapTargets(Collection<T> targets, Function<T, R> call) {
    var futures = new LinkedHashMap<T, CompletableFuture<R>>();
    for (T target : targets) {
      futures.put(
          target,
          CompletableFuture.supplyAsync(() -> call.apply(target), Thread::startVirtualThread));
    }
    var results = new LinkedHashMap<T, R>();
    futures.forEach((target, future) -> results.put(target, Rpcs.await(future)));
    return results;
  }

  public static <T> void callTargets(Collection<T> targets, Consumer<T> call) {
    mapTargets(
        targets,
        target -> {
          call.accept(target);
          return true;
        });
  }
}
