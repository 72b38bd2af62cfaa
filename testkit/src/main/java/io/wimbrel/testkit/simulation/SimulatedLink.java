package io.wimbrel.testkit.simulation;

import static java.util.Objects.requireNonNull;

import io.wimbrel.protocol.link.Flow;
import io.wimbrel.protocol.link.Link;
import io.wimbrel.protocol.link.LinkScheduler;
import io.wimbrel.protocol.link.Priority;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * A machine's network link: one FIFO per direction below the production {@link Link} schedulers. It
 * models no TCP congestion control and no loss.
 */
final class SimulatedLink {
  /** A frame's header and tag, with the TCP and IP headers of one packet. */
  private static final int FRAME_BYTES = 120;

  /** A payload in transit, with the credit and receipts of the piece protocol. */
  static final class Stream {
    private final SimulatedLink sender;
    private final SimulatedLink receiver;
    private final Priority priority;
    private final int totalBytes;
    private final Runnable arrivalListener;
    private @Nullable Flow outboundFlow;
    private @Nullable Flow inboundFlow;
    private int sentCredit;
    private int receivedCredit;
    private int sentBytes;
    private int receivedBytes;

    Stream(
        SimulatedLink sender,
        SimulatedLink receiver,
        Priority priority,
        int totalBytes,
        Runnable arrivalListener) {
      this.sender = sender;
      this.receiver = receiver;
      this.priority = priority;
      this.totalBytes = totalBytes;
      this.arrivalListener = arrivalListener;
    }

    int getReceivedBytes() {
      return receivedBytes;
    }

    void openEnd(SimulatedLink end) {
      if (end == sender) {
        outboundFlow =
            end.link
                .outbound()
                .openFlow(
                    receiver,
                    priority,
                    totalBytes,
                    () -> end.time.scheduleAction(0, this::sendSlices));
        outboundFlow.setLimit(receivedCredit);
      } else {
        inboundFlow =
            end.link
                .inbound()
                .openFlow(
                    sender,
                    priority,
                    totalBytes,
                    () -> end.time.scheduleAction(0, this::sendCredit));
        inboundFlow.setLimit(totalBytes);
      }
    }

    void updateFlow(SimulatedLink end, Consumer<Flow> update) {
      Flow flow = end == sender ? outboundFlow : inboundFlow;
      if (flow != null) {
        update.accept(flow);
      }
    }

    private void sendCredit() {
      int credit = requireNonNull(inboundFlow).getGrantedBytes();
      if (credit > sentCredit) {
        sentCredit = credit;
        receiver.sendFrame(
            sender,
            () -> {
              receivedCredit = credit;
              if (outboundFlow != null) {
                outboundFlow.setLimit(credit);
              }
            });
      }
    }

    private void sendSlices() {
      Flow flow = requireNonNull(outboundFlow);
      int sliceBytes =
          Math.min(sender.link.outbound().getSliceBytes(), receiver.link.inbound().getSliceBytes());
      while (sentBytes < flow.getGrantedBytes()) {
        int length =
            LinkScheduler.chooseSliceLength(flow.getGrantedBytes() - sentBytes, sliceBytes);
        sentBytes += length;
        int offset = sentBytes;
        long sharedNanos = sender.link.outbound().getSharedDelayNanos();
        sender.sendFrame(
            receiver, length, delayNanos -> receiveSlice(offset, delayNanos, sharedNanos));
      }
    }

    private void receiveSlice(int offset, long delayNanos, long senderDelayNanos) {
      receivedBytes = offset;
      requireNonNull(inboundFlow).recordDelivery(offset, delayNanos - senderDelayNanos, 0);
      long reportedNanos = delayNanos - receiver.link.inbound().getSharedDelayNanos();
      receiver.sendFrame(
          sender,
          0,
          receiptDelayNanos ->
              requireNonNull(outboundFlow)
                  .recordDelivery(offset, reportedNanos, receiptDelayNanos));
      if (offset == totalBytes) {
        arrivalListener.run();
      }
    }
  }

  final Link link;

  /** A change applies to the frames that are sent after it. */
  double mbit;

  private final VirtualTime time;
  private final long propagationNanos;
  private long outboundFreeNanos;
  private long inboundFreeNanos;
  private long outboundBusyNanos;
  private boolean down;

  /** An mbit of 0 is unlimited. */
  SimulatedLink(VirtualTime time, Link link, double mbit, int roundTripMs) {
    this.time = time;
    this.link = link;
    this.mbit = mbit;
    propagationNanos = TimeUnit.MILLISECONDS.toNanos(roundTripMs) / 2;
  }

  boolean isDown() {
    return down;
  }

  void takeDown() {
    down = true;
  }

  /** Returns the time for which the outbound direction has transmitted so far. */
  long getSendingNanos() {
    return outboundBusyNanos - getOutboundQueueNanos();
  }

  /** Returns how long a frame that is sent now waits for earlier ones. */
  long getOutboundQueueNanos() {
    return Math.max(0, outboundFreeNanos - time.getTimeNanos());
  }

  void sendFrame(SimulatedLink receiver, Runnable arrivalListener) {
    sendFrame(receiver, 0, _ -> arrivalListener.run());
  }

  /** Once the last byte has arrived, arrivalListener gets the queueing delay of the first. */
  private void sendFrame(SimulatedLink receiver, int payloadBytes, LongConsumer arrivalListener) {
    long sentNanos = time.getTimeNanos();
    long sendingNanos = getTransmissionNanos(payloadBytes);
    long departureNanos = Math.max(sentNanos, outboundFreeNanos);
    outboundFreeNanos = departureNanos + sendingNanos;
    outboundBusyNanos += sendingNanos;
    time.scheduleAction(
        outboundFreeNanos - sentNanos + propagationNanos + receiver.propagationNanos,
        () -> {
          long queueNanos = Math.max(0, receiver.inboundFreeNanos - time.getTimeNanos());
          long delayNanos =
              time.getTimeNanos()
                  + queueNanos
                  - sendingNanos
                  - sentNanos
                  - propagationNanos
                  - receiver.propagationNanos;
          long arrivalDelayNanos = queueNanos + receiver.getTransmissionNanos(payloadBytes);
          receiver.inboundFreeNanos = time.getTimeNanos() + arrivalDelayNanos;
          if (!down && !receiver.down) {
            time.scheduleAction(arrivalDelayNanos, () -> arrivalListener.accept(delayNanos));
          }
        });
  }

  private long getTransmissionNanos(int payloadBytes) {
    return mbit == 0 ? 0 : (long) ((payloadBytes + FRAME_BYTES) * 8000.0 / mbit);
  }
}
