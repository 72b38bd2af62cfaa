package io.wimbrel.gateway.accounting;

import io.wimbrel.protocol.v1.DailyUsage;
import io.wimbrel.protocol.v1.Subscriber;
import java.util.function.Consumer;
import org.eclipse.jetty.server.Request;
import org.eclipse.jetty.server.RequestLog;
import org.eclipse.jetty.server.Response;

/** Bills each request with a valid signature, and the bytes of both bodies, to its subscriber. */
public record RequestMeter(UsageSink sink) implements RequestLog {
  /** Receives an increment of a subscriber's usage. */
  @FunctionalInterface
  public interface UsageSink {
    void addUsage(int shardId, int subscriberId, Consumer<DailyUsage.Builder> increment);
  }

  @Override
  public void log(Request request, Response response) {
    RequestTrace trace = RequestTrace.findTrace(request);
    if (trace == null || trace.caller == null) {
      return;
    }
    Subscriber subscriber = trace.caller.subscriber();
    long uploadedBytes = Request.getContentBytesRead(request);
    long downloadedBytes = Response.getContentBytesWritten(response);
    sink.addUsage(
        subscriber.getShardId(),
        subscriber.getSubscriberId(),
        usage -> {
          usage
              .setUploadedBytes(usage.getUploadedBytes() + uploadedBytes)
              .setDownloadedBytes(usage.getDownloadedBytes() + downloadedBytes);
          countRequest(usage, request.getMethod(), trace);
        });
  }

  private static void countRequest(DailyUsage.Builder usage, String method, RequestTrace trace) {
    if (trace.error != null) {
      usage.setFailedRequests(usage.getFailedRequests() + 1);
    } else if (method.equals("GET") || method.equals("HEAD")) {
      usage.setReadRequests(usage.getReadRequests() + 1);
    } else if (method.equals("DELETE") || "DELETE_OBJECTS".equals(trace.operation)) {
      usage.setDeleteRequests(usage.getDeleteRequests() + 1);
    } else {
      usage.setWriteRequests(usage.getWriteRequests() + 1);
    }
  }
}
