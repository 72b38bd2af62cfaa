package io.wimbrel.gateway.http;

/** A failure that the client receives as an S3 error document. The message holds no secret. */
public final class GatewayException extends RuntimeException {
  private static final long serialVersionUID = 1L;

  private final S3Error error;

  GatewayException(S3Error error, String message) {
    super(message, null, true, false);
    this.error = error;
  }

  public S3Error getError() {
    return error;
  }
}
