package io.wimbrel.testkit.scenario;

import static io.wimbrel.protocol.config.Ranges.checkRange;

import io.wimbrel.protocol.config.Json;
import io.wimbrel.protocol.node.Role;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.ObjectNode;

/**
 * Draws a fault scenario that the cluster must survive. Metadata faults never overlap, because a
 * group tolerates one lost or rolled-back disk at a time. All other faults overlap freely. A long
 * scenario consists of rounds; each begins with a permanent outage and replaces the hosts lost so
 * far.
 */
public final class ScenarioGenerator {
  private static final int MIN_DURATION_S = 30;
  private static final int MEAN_EVENT_INTERVAL_S = 5;

  /** The time without new faults after a metadata fault, and at the end of the run. */
  private static final int RECOVERY_S = 15;

  private static final int MAX_FAULT_DURATION_S = 25;

  private static final int ROUND_S = 240;

  /** The share of hosts that the events of one round may affect. */
  private static final double MAX_AFFECTED_FRACTION = 0.35;

  private static final List<Role> ROLES =
      List.of(Role.METADATA, Role.SCHEDULER, Role.WORKER, Role.GATEWAY, Role.HOST);

  /** Pieces above 8 KiB are subject to link scheduling. */
  private static final int LARGE_PIECE_BYTES = 16 << 10;

  /** Keeps the stored bytes of large pieces near those of the largest small ones. */
  private static final int LARGE_PIECE_FILE_DIVISOR = 8;

  private final SplittableRandom random;

  /** Draws the kind of cluster and of loss, which therefore does not shift a seed's events. */
  private final SplittableRandom variantRandom;

  private final int hostCount;
  private int remainingHostCount;
  private int metadataRecoveredAtS;

  /** Hosts of the current round that never return, or that audits may quarantine. */
  private int lostHostCount;

  private ScenarioGenerator(long seed) {
    random = new SplittableRandom(seed);
    variantRandom = new SplittableRandom(seed).split();
    hostCount = random.nextInt(100, 301);
  }

  /** Returns the content of a scenario file. Every fourth seed is a wide-area emergency. */
  public static ObjectNode generateScenario(long seed, int durationS) {
    checkRange("duration_s", durationS, MIN_DURATION_S, Checks.MAX_SECONDS);
    ObjectNode scenario = new ScenarioGenerator(seed).drawScenario(seed, durationS);
    // The uploads of a longer wide-area scenario would fill the disk.
    if (seed % 4 == 0 && durationS <= ROUND_S) {
      WideAreaGenerator.convertScenario(scenario, new SplittableRandom(~seed));
    }
    return scenario;
  }

  private ObjectNode drawScenario(long seed, int durationS) {
    boolean largePieces = variantRandom.nextInt(3) == 0;
    boolean limitedDisks = variantRandom.nextInt(3) == 0;
    int metadataCount = variantRandom.nextInt(3) == 0 ? 5 : 3;
    int smallPieceBytes = 64 << random.nextInt(6);
    int pieceBytes = largePieces ? LARGE_PIECE_BYTES : smallPieceBytes;
    ObjectNode scenario =
        Json.MAPPER
            .createObjectNode()
            .put("name", "random-" + seed)
            .put("seed", seed)
            .put("piece_bytes", pieceBytes);
    scenario
        .putObject("cluster")
        .put("metadata", metadataCount)
        .put("gateway", random.nextInt(1, 3))
        .put("host", random.nextInt(2, 5));
    ObjectNode config = scenario.putObject("config").put("gc_interval_s", random.nextInt(5, 30));
    if (durationS > ROUND_S) {
      // Backups, trash expiry and log compaction then happen during the run.
      config
          .put("backup_interval_s", 60)
          .put("backup_retention_count", 1)
          .put("trash_retention_s", 120);
    }
    var classes =
        scenario
            .putObject("hosts")
            .put("count", hostCount)
            .put("providers", random.nextInt(10, 40))
            .putArray("classes");
    ObjectNode mainClass =
        classes
            .addObject()
            .put("fraction", limitedDisks ? 0.65 : 0.9)
            .put("latency_ms", random.nextInt(30))
            .put("bandwidth_mbit", random.nextInt(1, 20) / (largePieces ? 1.0 : 10.0));
    classes.addObject().put("fraction", 0.1).put("latency_ms", random.nextInt(300));
    int fileCount = random.nextInt(500, 2000) / (largePieces ? LARGE_PIECE_FILE_DIVISOR : 1);
    int subscriberCount = random.nextInt(3, 40);
    int chunkCount = fileCount * random.nextInt(2, 8);
    if (limitedDisks) {
      // A quarter of the hosts fill up during loading or during the run.
      double meanMib = 30.0 * chunkCount * pieceBytes / hostCount / (1 << 20);
      classes.add(
          mainClass
              .deepCopy()
              .put("fraction", 0.25)
              .put(
                  "capacity_mib",
                  Math.ceil(1000 * meanMib * variantRandom.nextDouble(0.5, 1.5)) / 1000));
    }
    scenario
        .putObject("namespace")
        .put("subscribers", subscriberCount)
        .put("files", fileCount)
        .put("chunks", chunkCount)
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
    drawEvents(scenario.putArray("events"), durationS);
    return scenario.put("duration_s", durationS);
  }

  private void drawEvents(ArrayNode events, int durationS) {
    startRound(events, 1);
    int nextRoundS = ROUND_S;
    for (int timeS = 2;
        timeS < durationS - RECOVERY_S;
        timeS += random.nextInt(2 * MEAN_EVENT_INTERVAL_S)) {
      if (timeS >= nextRoundS) {
        startRound(events, timeS);
        nextRoundS += ROUND_S;
      }
      boolean processEvent = remainingHostCount == 0 || random.nextInt(5) < 3;
      FaultAction action =
          drawElement(
              Arrays.stream(FaultAction.values())
                  .filter(candidate -> candidate.isProcessAction() == processEvent)
                  // It replaces half of the complete losses instead, which keeps the other draws of
                  // each seed.
                  .filter(candidate -> candidate != FaultAction.HOSTS_EVADE_AUDITS)
                  .toList());
      ObjectNode event = addEvent(events, timeS, action);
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
  }

  private void startRound(ArrayNode events, int timeS) {
    if (lostHostCount > 0) {
      addEvent(events, timeS, FaultAction.HOSTS_JOIN).put("count", lostHostCount);
    }
    remainingHostCount = (int) (hostCount * MAX_AFFECTED_FRACTION);
    lostHostCount = takeHosts(hostCount * 8 / 100);
    addEvent(events, timeS, FaultAction.HOSTS_OFFLINE).put("count", lostHostCount);
  }

  static ObjectNode addEvent(ArrayNode events, int timeS, FaultAction action) {
    return events.addObject().put("at_s", timeS).put("action", action.toString());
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
      case HOSTS_CORRUPT, HOSTS_DROP_PIECES -> {
        int tenths = random.nextInt(1, 11);
        if (action == FaultAction.HOSTS_DROP_PIECES
            && tenths == 10
            && variantRandom.nextBoolean()) {
          event.put("action", FaultAction.HOSTS_EVADE_AUDITS.toString());
        } else {
          event.put("fraction", tenths / 10.0);
        }
        lostHostCount += event.path("count").asInt();
      }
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
