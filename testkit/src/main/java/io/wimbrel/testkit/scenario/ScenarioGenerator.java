package io.wimbrel.testkit.scenario;

import io.wimbrel.protocol.config.Json;
import io.wimbrel.protocol.node.Role;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import tools.jackson.databind.node.ObjectNode;

/**
 * Draws a fault scenario that the cluster must survive. Metadata faults never overlap, because a
 * group tolerates one lost or rolled-back disk at a time. All other faults overlap freely.
 */
public final class ScenarioGenerator {
  private static final int MIN_DURATION_S = 30;
  private static final int MEAN_EVENT_INTERVAL_S = 5;

  /** The time without new faults after a metadata fault, and at the end of the run. */
  private static final int RECOVERY_S = 15;

  private static final int MAX_FAULT_DURATION_S = 25;

  /** The share of hosts that all events together may affect. */
  private static final double MAX_AFFECTED_FRACTION = 0.35;

  private static final List<Role> ROLES =
      List.of(Role.METADATA, Role.SCHEDULER, Role.WORKER, Role.GATEWAY, Role.HOST);

  private final SplittableRandom random;
  private final int hostCount;
  private int remainingHostCount;
  private int metadataRecoveredAtS;

  private ScenarioGenerator(long seed) {
    random = new SplittableRandom(seed);
    hostCount = random.nextInt(100, 301);
    remainingHostCount = (int) (hostCount * MAX_AFFECTED_FRACTION);
  }

  /** Returns the content of a scenario file. */
  public static ObjectNode generateScenario(long seed, int durationS) {
    Checks.checkRange("duration_s", durationS, MIN_DURATION_S, Checks.MAX_SECONDS);
    return new ScenarioGenerator(seed).drawScenario(seed, durationS);
  }

  private ObjectNode drawScenario(long seed, int durationS) {
    ObjectNode scenario =
        Json.MAPPER
            .createObjectNode()
            .put("name", "random-" + seed)
            .put("seed", seed)
            .put("piece_bytes", 64 << random.nextInt(6));
    scenario
        .putObject("cluster")
        .put("gateway", random.nextInt(1, 3))
        .put("host", random.nextInt(2, 5));
    scenario.putObject("config").put("gc_interval_s", random.nextInt(5, 30));
    var classes =
        scenario
            .putObject("hosts")
            .put("count", hostCount)
            .put("providers", random.nextInt(10, 40))
            .putArray("classes");
    classes
        .addObject()
        .put("fraction", 0.9)
        .put("latency_ms", random.nextInt(30))
        .put("bandwidth_mbit", random.nextInt(1, 20) / 10.0);
    classes.addObject().put("fraction", 0.1).put("latency_ms", random.nextInt(300));
    int fileCount = random.nextInt(500, 2000);
    scenario
        .putObject("namespace")
        .put("subscribers", random.nextInt(3, 40))
        .put("files", fileCount)
        .put("chunks", fileCount * random.nextInt(2, 8))
        .put("subscriber_zipf", 1.0)
        .put("max_depth", random.nextInt(1, 12));
    scenario.put("initial_health", "steady_state");
    scenario
        .putObject("traffic")
        .put("uploads_per_s", random.nextInt(2, 10))
        .put("reads_per_s", random.nextInt(5, 30))
        .put("overwrites_per_s", random.nextInt(1, 8))
        .put("deletes_per_s", random.nextInt(1, 3))
        .put("key_zipf", 1.2);
    var events = scenario.putArray("events");
    events
        .addObject()
        .put("at_s", 1)
        .put("action", FaultAction.HOSTS_OFFLINE.toString())
        .put("count", takeHosts(hostCount * 8 / 100));
    for (int timeS = 2;
        timeS < durationS - RECOVERY_S;
        timeS += random.nextInt(2 * MEAN_EVENT_INTERVAL_S)) {
      boolean processEvent = remainingHostCount == 0 || random.nextInt(5) < 3;
      FaultAction action =
          drawElement(
              Arrays.stream(FaultAction.values())
                  .filter(candidate -> candidate.isProcessAction() == processEvent)
                  .toList());
      ObjectNode event = events.addObject().put("at_s", timeS).put("action", action.toString());
      int faultDurationS = random.nextInt(1, Math.min(MAX_FAULT_DURATION_S, durationS - timeS - 5));
      if (!action.isInstantaneous()) {
        event.put("duration_s", faultDurationS);
      }
      if (processEvent) {
        drawProcessEvent(event, action, timeS, faultDurationS);
      } else {
        drawHostEvent(event, action);
      }
    }
    return scenario.put("duration_s", durationS);
  }

  private void drawHostEvent(ObjectNode event, FaultAction action) {
    String select = drawElement(List.of("random", "random", "provider", "worst_chunk"));
    event
        .put("select", select)
        .put(
            "count",
            takeHosts(1 + random.nextInt(select.equals("worst_chunk") ? 4 : hostCount / 12)));
    switch (action) {
      case HOSTS_SLOW ->
          event.put("latency_ms", random.nextInt(100, 6000)).put("bandwidth_mbit", 0.01);
      case HOSTS_FLAP -> event.put("period_s", random.nextInt(1, 10));
      case HOSTS_CORRUPT, HOSTS_DROP_PIECES -> event.put("fraction", random.nextInt(1, 11) / 10.0);
      default -> {}
    }
  }

  private void drawProcessEvent(
      ObjectNode event, FaultAction action, int timeS, int faultDurationS) {
    Role role =
        timeS >= metadataRecoveredAtS && random.nextBoolean()
            ? Role.METADATA
            : drawElement(ROLES.subList(1, ROLES.size()));
    boolean hasLeader = role == Role.METADATA || role == Role.SCHEDULER;
    String select =
        random.nextInt(5) == 0
            ? "all"
            : drawElement(hasLeader ? List.of("leader", "leader", "random") : List.of("random"));
    event.put("role", role.toString()).put("select", select);
    if (action == FaultAction.PROCESS_PARTITION && random.nextBoolean()) {
      event.putArray("from").add(drawElement(ROLES).toString());
    }
    if (role == Role.METADATA) {
      metadataRecoveredAtS = timeS + faultDurationS + RECOVERY_S;
      if (action == FaultAction.PROCESS_KILL && !select.equals("all")) {
        event.put("disk", drawElement(List.of("same", "empty", "old")));
      }
    }
  }

  private int takeHosts(int requestedCount) {
    int count = Math.min(requestedCount, remainingHostCount);
    remainingHostCount -= count;
    return count;
  }

  private <T> T drawElement(List<T> elements) {
    return elements.get(random.nextInt(elements.size()));
  }
}
