package io.wimbrel.transfer.host;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import io.wimbrel.protocol.config.Endpoint;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class HostResolverTest {
  private final CompletableFuture<Void> recovery = new CompletableFuture<>();
  private final Queue<Thread> stalledThreads = new ConcurrentLinkedQueue<>();
  private final HostResolver resolver = new HostResolver(this::lookUpName);

  @Test
  void stalledNamesDelayNoOtherAndHoldNoVirtualThread() {
    var stalled =
        IntStream.range(0, 800)
            .mapToObj(index ->
                resolver.resolveAddress("stalled-" + index % 400 + ".invalid:" + (index + 1)))
            .toList();
    await().until(() -> stalledThreads.size() == 400);

    assertThat(resolver.resolveAddress("working.invalid:7").join())
        .isEqualTo(new InetSocketAddress(InetAddress.getLoopbackAddress(), 7));
    assertThat(stalled).noneMatch(CompletableFuture::isDone);
    assertThat(stalledThreads).hasSize(400).noneMatch(Thread::isVirtual);

    recovery.complete(null);
    assertThatThrownBy(stalled.getFirst()::join).hasMessageContaining("does not resolve");
    assertThatThrownBy(resolver.resolveAddress("stalled-0.invalid:1")::join)
        .hasMessageContaining("does not resolve");
    assertThat(stalledThreads).hasSize(401);
  }

  private InetSocketAddress lookUpName(Endpoint endpoint) {
    if (!endpoint.host().startsWith("stalled")) {
      return new InetSocketAddress(InetAddress.getLoopbackAddress(), endpoint.port());
    }
    stalledThreads.add(Thread.currentThread());
    recovery.join();
    return InetSocketAddress.createUnresolved(endpoint.host(), endpoint.port());
  }
}
