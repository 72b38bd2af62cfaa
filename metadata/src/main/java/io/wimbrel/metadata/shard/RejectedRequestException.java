package io.wimbrel.metadata.shard;

import com.google.errorprone.annotations.FormatMethod;
import com.google.errorprone.annotations.FormatString;
import io.grpc.Status;
import io.grpc.StatusRuntimeException;
import java.util.Locale;

/** Rejects a client request, before it has changed any state. The message is "S3_CODE: text". */
final class RejectedRequestException extends RuntimeException {
  private static final long serialVersionUID = 1;

  private final String description;

  @FormatMethod
  RejectedRequestException(String errorCode, @FormatString String format, Object... arguments) {
    super(null, null, false, false);
    description = errorCode + ": " + String.format(Locale.ROOT, format, arguments);
  }

  /** Rejects the request with InvalidArgument unless value is from minimum to maximum. */
  static void requireRange(String name, long value, long minimum, long maximum) {
    if (value < minimum || value > maximum) {
      throw new RejectedRequestException(
          "InvalidArgument", "%s must be from %d to %d, but was %d", name, minimum, maximum, value);
    }
  }

  static StatusRuntimeException createStatusException(String description) {
    return Status.FAILED_PRECONDITION.withDescription(description).asRuntimeException();
  }

  @Override
  public String getMessage() {
    return description;
  }
}
