package io.wimbrel.testkit.simulation;

import io.wimbrel.protocol.link.TaskTimer;
import java.time.Duration;
import java.util.List;
import java.util.PriorityQueue;
import java.util.SplittableRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.random.RandomGenerator;

/** The event queue, true time and random source of one run. */
final class VirtualTime implements TaskTimer {
  private record Event(long timeNanos, long number, Runnable action) implements Comparable<Event> {
    @Override
    public int compareTo(Event other) {
      return timeNanos == other.timeNanos
          ? Long.compare(number, other.number)
          : Long.compare(timeNanos, other.timeNanos);
    }
  }

  private final PriorityQueue<Event> events = new PriorityQueue<>();
  private final RandomGenerator random;
  private long nowNanos;
  private long eventCount;

  VirtualTime(long seed) {
    random = new SplittableRandom(seed);
  }

  @Override
  public Runnable scheduleTask(long delayNanos, Runnable task) {
    var cancelled = new AtomicBoolean();
    scheduleAction(
        delayNanos,
        () -> {
          if (!cancelled.get()) {
            task.run();
          }
        });
    return () -> cancelled.set(true);
  }

  @Override
  public long getTimeNanos() {
    return nowNanos;
  }

  RandomGenerator getRandom() {
    return random;
  }

  boolean drawChance(double probability) {
    return random.nextDouble() < probability;
  }

  /** Returns a uniformly distributed duration below maxMs, in nanoseconds. */
  long drawDelayNanos(long maxMs) {
    return random.nextLong(TimeUnit.MILLISECONDS.toNanos(maxMs));
  }

  <T> T drawElement(List<T> elements) {
    return elements.get(random.nextInt(elements.size()));
  }

  void scheduleAction(long delayNanos, Runnable action) {
    events.add(new Event(nowNanos + delayNanos, eventCount++, action));
  }

  void advanceTime(Duration duration) {
    long endNanos = nowNanos + duration.toNanos();
    while (!events.isEmpty() && events.element().timeNanos() <= endNanos) {
      Event event = events.remove();
      nowNanos = event.timeNanos();
      event.action().run();
    }
    nowNanos = endNanos;
  }
}
