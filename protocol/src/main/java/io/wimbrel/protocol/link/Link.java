package io.wimbrel.protocol.link;

import java.util.concurrent.TimeUnit;

/** The schedulers of both directions of one host's, worker's or gateway's network link. */
public record Link(LinkScheduler inbound, LinkScheduler outbound) {
  private static final RateController.Settings HOST_SETTINGS =
      new RateController.Settings(TimeUnit.MILLISECONDS.toNanos(40), 0, 1, 1 << 20);

  /**
   * A client's link is rarely the bottleneck, so it starts without a limit. Its delay samples
   * include the hosts' queues, so it reacts only to a longer delay that several transfers share.
   */
  private static final RateController.Settings CLIENT_SETTINGS =
      new RateController.Settings(
          HOST_SETTINGS.targetDelayNanos(),
          2 * HOST_SETTINGS.targetDelayNanos(),
          (int) 4,
          16L << 30);

  public static Link createHostLink(TaskTimer timer) {
    return new Link(
        new LinkScheduler(HOST_SETTINGS, timer), new LinkScheduler(HOST_SETTINGS, timer));
  }

  public static Link createClientLink(TaskTimer timer) {
    return new Link(
        new LinkScheduler(CLIENT_SETTINGS, timer), new LinkScheduler(CLIENT_SETTINGS, timer));
  }
}
