package io.wimbrel.protocol.link;

import io.wimbrel.protocol.config.Ranges;
import java.util.List;
import java.util.stream.IntStream;

/**
 * The class of a request, and its order within that class.
 *
 * @param health the live pieces of the chunk under repair; 0 in the other classes
 */
public record Priority(TrafficClass trafficClass, int health) {
  private static final int HEALTH_BITS = 6;
  static final int MAX_HEALTH = (1 << HEALTH_BITS) - 1;
  private static final List<Priority> PRIORITIES_BY_RANK =
      IntStream.range(0, 256)
          .mapToObj(
              rank -> new Priority(TrafficClass.values()[rank >> HEALTH_BITS], rank & MAX_HEALTH))
          .toList();

  public static final Priority CLIENT = new Priority(TrafficClass.CLIENT, 0);
  public static final Priority MAINTENANCE = new Priority(TrafficClass.MAINTENANCE, 0);

  public Priority {
    Ranges.checkRange("health", health, 0, MAX_HEALTH);
  }

  public static Priority ofRepair(int health, int safeHealth) {
    return new Priority(
        isUrgent(health, safeHealth) ? TrafficClass.URGENT_REPAIR : TrafficClass.REPAIR, health);
  }

  /**
   * Returns the priority of a started repair. Chunks at risk that are nearer to safety than to loss
   * share one: they start worst first anyway, and one that started early would otherwise wait for
   * all worse ones. See journal/overtaken-repairs.md.
   */
  public static Priority ofChunk(int health, int dataPieces, int safeHealth) {
    int sharedHealth = (dataPieces + safeHealth) / 2;
    return ofRepair(
        isUrgent(health, safeHealth) ? Math.min(health, sharedHealth) : health, safeHealth);
  }

  public static boolean isUrgent(int health, int safeHealth) {
    return health < safeHealth;
  }

  public static Priority ofRank(int rank) {
    return PRIORITIES_BY_RANK.get(rank);
  }

  /** Returns a number from 0 to 255 that is lower for a more urgent request. */
  @SuppressWarnings("EnumOrdinal")
  public int getRank() {
    return (trafficClass.ordinal() << HEALTH_BITS) | health;
  }

  public boolean isClient() {
    return trafficClass == TrafficClass.CLIENT;
  }
}
