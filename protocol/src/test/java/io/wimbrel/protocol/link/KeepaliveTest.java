package io.wimbrel.protocol.link;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

/** Runs no tick, because a sender whose socket is full has a limit of 0 at almost every tick. */
class KeepaliveTest implements TaskTimer {
  private static final int PIECE_BYTES = 4 << 20;

  private long timeNanos;

  @Test
  void waitingFlowGetsKeepaliveBytesWhenItsSocketBecomesWritable() {
    LinkScheduler scheduler = Link.createHostLink(this).outbound();
    scheduler.openFlow("client", Priority.CLIENT, PIECE_BYTES, () -> {}).setLimit(PIECE_BYTES);
    Flow waiting = scheduler.openFlow("client", Priority.CLIENT, PIECE_BYTES, () -> {});
    waiting.setLimit(PIECE_BYTES);
    waiting.setLimit(0);
    assertThat(waiting.getGrantedBytes()).isZero();

    timeNanos += LinkScheduler.KEEPALIVE_INTERVAL.toNanos();
    waiting.setLimit(PIECE_BYTES);

    assertThat(waiting.getGrantedBytes()).isPositive().isLessThan(LinkScheduler.MIN_SLICE_BYTES);
  }

  @Override
  public long getTimeNanos() {
    return timeNanos;
  }

  @Override
  public Runnable scheduleTask(long delayNanos, Runnable task) {
    return () -> {};
  }
}
