package io.wimbrel.host.store;

import java.io.IOException;

/** A non-blocking read is incomplete. It has no stack trace, because misses are routine. */
public final class PageCacheMissException extends IOException {
  private static final long serialVersionUID = 1L;

  @Override
  public synchronized Throwable fillInStackTrace() {
    return this;
  }
}
