package io.wimbrel.testkit.checker;

import io.wimbrel.protocol.v1.ClientCompleted;
import io.wimbrel.protocol.v1.ClientInvoked;

/** An S3 request of the runner. */
final class ClientOperation {
  /** The time within which a fault can still fail a request: three timeouts of a metadata call. */
  private static final long MAX_FAILURE_DELAY_NANOS = 60 * Times.SECOND;

  final ClientInvoked request;
  final ObjectKey key;
  final long invocationTime;

  /** Stays {@link Times#NEVER} after a failure, because a failed write can take effect later. */
  long completionTime = Times.NEVER;

  ClientOperation(ClientInvoked request, long invocationTime) {
    this.request = request;
    this.invocationTime = invocationTime;
    key = new ObjectKey(request.getSubscriberId(), request.getKey());
  }

  boolean isRead() {
    return request.getOperation() == ClientInvoked.Operation.GET;
  }

  /**
   * Returns the start of the interval in which a fault can explain a failure at failureTime. A PUT
   * that a fault has left without enough hosts fails only when its slowest piece has ended.
   */
  long getEarliestCauseTime(long failureTime) {
    return request.getOperation() == ClientInvoked.Operation.PUT
        ? invocationTime
        : Math.max(invocationTime, failureTime - MAX_FAILURE_DELAY_NANOS);
  }

  /** Returns the content hash that the operation wrote or read, or {@link FileVersions#ABSENT}. */
  String getContentHash(ClientCompleted response) {
    return isRead() ? response.getContentHash() : request.getContentHash();
  }

  @Override
  public String toString() {
    return request.getOperation() + " " + request.getOperationId() + " of " + key;
  }
}
