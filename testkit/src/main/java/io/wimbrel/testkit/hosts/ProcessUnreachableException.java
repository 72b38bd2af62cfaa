package io.wimbrel.testkit.hosts;

/** A remote process was killed or stopped reporting during a call, which may have taken effect. */
public final class ProcessUnreachableException extends IllegalStateException {
  private static final long serialVersionUID = 1;

  ProcessUnreachableException(String processName) {
    super(processName + " was killed or has stopped reporting");
  }
}
