package io.wimbrel.transfer.piece;

import io.wimbrel.protocol.v1.HostLinkRates;
import io.wimbrel.transfer.fleet.LinkRates;
import io.wimbrel.transfer.host.Direction;

/**
 * A sample of one process's transfers.
 *
 * @param linkLimited a transfer waits for this process's own link
 */
public record TransferLoad(
    RequestTimes.Sample reads,
    RequestTimes.Sample writes,
    boolean linkLimited,
    HostLinkRates hostLinks) {

  /** The sample of a process that moves no bytes. */
  public static final TransferLoad EMPTY =
      new TransferLoad(
          new RequestTimes.Sample(0, 0, 0, 0),
          new RequestTimes.Sample(0, 0, 0, 0),
          false,
          HostLinkRates.getDefaultInstance());

  /** Returns the state of context's transfers, and their request times since the previous call. */
  public static TransferLoad takeSample(TransferContext context) {
    return new TransferLoad(
        context.metrics().getCounters(Direction.READ).times().takeSample(),
        context.metrics().getCounters(Direction.WRITE).times().takeSample(),
        context.client().isLinkLimited(),
        HostLinkRates.newBuilder()
            .setUplinkBytesPerS(LinkRates.estimateMeanRate(context.hosts(), Direction.READ))
            .setDownlinkBytesPerS(LinkRates.estimateMeanRate(context.hosts(), Direction.WRITE))
            .build());
  }
}
