package io.wimbrel.gateway.accounting;

import io.wimbrel.gateway.auth.Caller;
import io.wimbrel.gateway.http.S3Error;
import io.wimbrel.gateway.http.S3Request;
import java.util.ArrayList;
import java.util.List;
import org.eclipse.jetty.server.Request;
import org.jspecify.annotations.Nullable;

/**
 * What the handler has learned about one request; a value is null if the request failed before it
 * was known. The request's thread writes it before it completes the response.
 */
public final class RequestTrace {
  private static final String ATTRIBUTE = RequestTrace.class.getName();

  /** An object that DeleteObjects named. versionId is empty for the current version. */
  record Deletion(String key, String versionId) {}

  final String requestId;
  final List<Deletion> deletions = new ArrayList<>();
  @Nullable S3Request request;
  @Nullable Caller caller;
  @Nullable String operation;
  @Nullable S3Error error;

  private RequestTrace(String requestId) {
    this.requestId = requestId;
  }

  /** Starts the trace of httpRequest. A request without one is neither logged nor billed. */
  public static RequestTrace startTrace(Request httpRequest, String requestId) {
    var trace = new RequestTrace(requestId);
    httpRequest.setAttribute(ATTRIBUTE, trace);
    return trace;
  }

  static @Nullable RequestTrace findTrace(Request httpRequest) {
    return (RequestTrace) httpRequest.getAttribute(ATTRIBUTE);
  }

  public void setRequest(S3Request request) {
    this.request = request;
  }

  /** Call it only once the signature is verified. */
  public void setCaller(Caller caller) {
    this.caller = caller;
  }

  public void setOperation(String operation) {
    this.operation = operation;
  }

  public void setError(S3Error error) {
    this.error = error;
  }

  public void addDeletion(String key, String versionId) {
    deletions.add(new Deletion(key, versionId));
  }
}
