package io.wimbrel.gateway.http;

import java.util.HashMap;
import java.util.Map;

/** A failure that the client receives as an S3 error document. The message holds no secret. */
public final class GatewayException extends RuntimeException {
  private static final long serialVersionUID = 1L;

  private final S3Error error;
  private final transient Map<String, String> headers = new HashMap<>();

  GatewayException(S3Error error, String message) {
    super(message, null, true, false);
    this.error = error;
  }

  /** Adds a header to the error response, and returns this exception. */
  public GatewayException addHeader(String name, String value) {
    headers.put(name, value);
    return this;
  }

  Map<String, String> getHeaders() {
    return headers;
  }

  public S3Error getError() {
    return error;
  }
}
