package io.wimbrel.gateway;

import io.wimbrel.gateway.http.OpaqueTargetConnectionFactory;
import java.time.Duration;
import java.util.function.BooleanSupplier;
import org.eclipse.jetty.io.Content;
import org.eclipse.jetty.server.Handler;
import org.eclipse.jetty.server.Request;
import org.eclipse.jetty.server.Response;
import org.eclipse.jetty.util.Callback;

/** Answers readiness probes, and moves traffic to other gateways before a shutdown. */
final class ReadinessHandler extends Handler.Wrapper {
  /** With a virtual host this is also an object key, but only in a signed request. */
  private static final String READINESS_PATH = "/-/ready";

  private static final Duration MAX_PROBE_INTERVAL = Duration.ofMinutes(1);

  private final BooleanSupplier leaderCheck;
  private volatile long lastProbeNanos = System.nanoTime() - MAX_PROBE_INTERVAL.toNanos();
  private volatile boolean draining;

  ReadinessHandler(Handler handler, BooleanSupplier leaderCheck) {
    super(handler);
    this.leaderCheck = leaderCheck;
  }

  /** Fails probes but serves requests for drainTime. Returns at once if nothing sends probes. */
  void drainTraffic(Duration drainTime) throws InterruptedException {
    draining = true;
    if (System.nanoTime() - lastProbeNanos < MAX_PROBE_INTERVAL.toNanos()) {
      Thread.sleep(drainTime);
    }
  }

  @Override
  public boolean handle(Request request, Response response, Callback callback) throws Exception {
    if (draining) {
      response.getHeaders().put("Connection", "close");
    }
    if (!OpaqueTargetConnectionFactory.getTarget(request).equals(READINESS_PATH)
        || request.getHeaders().contains("x-amz-content-sha256")) {
      return super.handle(request, response, callback);
    }
    lastProbeNanos = System.nanoTime();
    boolean ready = !draining && leaderCheck.getAsBoolean();
    String problem = draining ? "shutting down\n" : "the cluster group has no reachable leader\n";
    response.setStatus(ready ? 200 : 503);
    Content.Sink.write(response, true, ready ? "ready\n" : problem, callback);
    return true;
  }
}
