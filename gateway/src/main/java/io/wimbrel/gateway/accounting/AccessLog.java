package io.wimbrel.gateway.accounting;

import com.fasterxml.jackson.annotation.JsonInclude;
import io.wimbrel.gateway.auth.Caller;
import io.wimbrel.gateway.http.S3Request;
import io.wimbrel.protocol.config.Json;
import java.time.Instant;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.eclipse.jetty.server.Request;
import org.eclipse.jetty.server.RequestLog;
import org.eclipse.jetty.server.Response;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.ObjectWriter;
import tools.jackson.databind.SerializationFeature;

/**
 * Passes output one line of JSON for each request. It omits the query, which can hold a signature,
 * and an unverified access key id, in whose place a client may have sent its secret.
 */
public record AccessLog(Consumer<String> output) implements RequestLog {
  private static final ObjectWriter WRITER =
      Json.MAPPER.writer().without(SerializationFeature.INDENT_OUTPUT);

  @JsonInclude(JsonInclude.Include.NON_EMPTY)
  private record Entry(
      String time,
      String requestId,
      String remoteAddress,
      @Nullable String subscriber,
      @Nullable String accessKeyId,
      @Nullable String operation,
      @Nullable String bucket,
      @Nullable String key,
      @Nullable String versionId,
      @Nullable String copySource,
      int status,
      @Nullable String error,
      long uploadedBytes,
      long downloadedBytes,
      long durationMs,
      List<RequestTrace.Deletion> objects) {}

  @Override
  public void log(Request httpRequest, Response response) {
    RequestTrace trace = RequestTrace.findTrace(httpRequest);
    if (trace == null) {
      return;
    }
    S3Request request = trace.request;
    Caller caller = trace.caller;
    String versionId = response.getHeaders().get("x-amz-version-id");
    var entry =
        new Entry(
            Instant.ofEpochMilli(Request.getTimeStamp(httpRequest)).toString(),
            trace.requestId,
            Request.getRemoteAddr(httpRequest),
            caller == null ? null : caller.subscriber().getName(),
            caller == null ? null : caller.key().getAccessKeyId(),
            trace.operation,
            request == null ? null : request.address().bucket(),
            request == null ? null : request.address().key(),
            versionId == null && request != null ? request.getParameter("versionId") : versionId,
            request == null ? null : request.findHeader("x-amz-copy-source"),
            response.getStatus(),
            trace.error == null ? null : trace.error.getCode(),
            Request.getContentBytesRead(httpRequest),
            Response.getContentBytesWritten(response),
            TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - httpRequest.getBeginNanoTime()),
            trace.deletions);
    output.accept(WRITER.writeValueAsString(entry));
  }
}
