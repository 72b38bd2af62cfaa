package io.wimbrel.transfer.host;

import io.netty.util.NetUtil;
import io.wimbrel.protocol.config.Endpoint;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ThreadFactory;
import java.util.function.Function;

/**
 * Resolves host addresses. A lookup blocks in native code and cannot be interrupted, so each name
 * that is being resolved has one platform thread, and a stalled name delays no other. Thread-safe.
 */
final class HostResolver {
  private static final ThreadFactory LOOKUP_THREADS =
      Thread.ofPlatform().name("host-lookup").daemon().factory();

  private final Function<Endpoint, InetSocketAddress> lookup;
  private final Map<String, CompletableFuture<InetAddress>> pendingByName =
      new ConcurrentHashMap<>();

  /** The lookup may block, and returns an unresolved address if it fails. */
  HostResolver(Function<Endpoint, InetSocketAddress> lookup) {
    this.lookup = lookup;
  }

  CompletableFuture<InetSocketAddress> resolveAddress(String address) {
    return CompletableFuture.completedFuture(address)
        .thenApply(Endpoint::parse)
        .thenCompose(endpoint ->
            resolveName(endpoint)
                .thenApply(resolved -> new InetSocketAddress(resolved, endpoint.port())));
  }

  private CompletableFuture<InetAddress> resolveName(Endpoint endpoint) {
    InetAddress literal = NetUtil.createInetAddressFromIpAddressString(endpoint.host());
    if (literal != null) {
      return CompletableFuture.completedFuture(literal);
    }
    CompletableFuture<InetAddress> pending =
        pendingByName.computeIfAbsent(
            endpoint.host(),
            _ ->
                CompletableFuture.supplyAsync(
                    () -> lookUpName(endpoint), task -> LOOKUP_THREADS.newThread(task).start()));
    return pending.whenComplete((_, _) -> pendingByName.remove(endpoint.host(), pending));
  }

  private InetAddress lookUpName(Endpoint endpoint) {
    InetSocketAddress resolved = lookup.apply(endpoint);
    if (resolved.isUnresolved()) {
      throw new HostException(HostException.Code.UNREACHABLE, "the host name does not resolve");
    }
    return resolved.getAddress();
  }
}
