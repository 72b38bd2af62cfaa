package io.wimbrel.protocol.link;

/** The schedulers of both directions of one host's, worker's or gateway's network link. */
public record Link(LinkScheduler inbound, LinkScheduler outbound) {
  private static final RateController.Settings HOST_SETTINGS =
      new RateController.Settings(0, 1, 0, 32 << 10, 256 << 10, 2, 1, 0);

  /**
   * A client exchanges pieces with tens of hosts at once. Its delay samples include their queues,
   * so it reacts only to a longer delay that several hosts share. A shortage of CPU causes such a
   * delay too, so its limit expires while it is idle. The smallest slices come from slow hosts,
   * whose own queues are longer, so they are no evidence. Its latency includes the wait in the
   * hosts' queues, so one latency of credit suffices; more would precede that of urgent flows.
   * Hosts are untrusted, so a flow stays in the window only while it delivers much of its share.
   */
  private static final RateController.Settings CLIENT_SETTINGS =
      new RateController.Settings(
          3 * RateController.TARGET_DELAY_NANOS / 2,
          4,
          5 * RateController.MIN_QUEUE_BYTES / 4,
          256 << 20,
          256 << 20,
          1,
          2,
          0.5);

  public static Link createHostLink(TaskTimer timer) {
    return new Link(
        new LinkScheduler(HOST_SETTINGS, timer), new LinkScheduler(HOST_SETTINGS, timer));
  }

  public static Link createClientLink(TaskTimer timer) {
    return new Link(
        new LinkScheduler(CLIENT_SETTINGS, timer), new LinkScheduler(CLIENT_SETTINGS, timer));
  }
}
