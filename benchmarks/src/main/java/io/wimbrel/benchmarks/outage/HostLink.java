package io.wimbrel.benchmarks.outage;

/** One direction of a host's link: a FIFO queue. */
final class HostLink {
  private final double secondsPerByte;
  private double idleTimeS;
  private double busyS;

  HostLink(double mbit) {
    secondsPerByte = 8 / (mbit * 1e6);
  }

  double computeTransferS(long byteCount) {
    return byteCount * secondsPerByte;
  }

  double getBacklogS(double nowS) {
    return Math.max(0, idleTimeS - nowS);
  }

  double getBusyS() {
    return busyS;
  }

  /** Queues byteCount bytes, and returns when the last of them leaves. */
  double sendBytes(long byteCount, double nowS) {
    busyS += computeTransferS(byteCount);
    idleTimeS = Math.max(idleTimeS, nowS) + computeTransferS(byteCount);
    return idleTimeS;
  }
}
