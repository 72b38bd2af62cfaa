package io.wimbrel.testkit.scenario;

import static io.wimbrel.testkit.scenario.ScenarioGenerator.addEvent;

import java.util.SplittableRandom;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.ObjectNode;

/**
 * Turns a generated scenario into an emergency on slow, uneven links. Pieces have mixed sizes, so
 * both codes occur. Uploads load the links, many hosts leave at once, and sources turn slow or
 * corrupt while their chunks are at risk. Only the scenario's process faults remain.
 */
final class WideAreaGenerator {
  private static final int TOTAL_PIECES = 30;
  private static final int DATA_PIECES = 10;

  /** The pieces that each scenario loads, if all its chunks were full. */
  private static final double LOADED_BYTES = 2e9;

  /** A client's upload has this many chunks on average. */
  private static final double MEAN_UPLOAD_CHUNKS = 1.5;

  private final SplittableRandom random;
  private final ObjectNode scenario;
  private final int hostCount;
  private final int pieceBytes;

  private WideAreaGenerator(SplittableRandom random, ObjectNode scenario) {
    this.random = random;
    this.scenario = scenario;
    hostCount = random.nextInt(80, 161);
    pieceBytes = random.nextInt(64, 257) << 10;
  }

  static void convertScenario(ObjectNode scenario, SplittableRandom random) {
    new WideAreaGenerator(random, scenario).replaceSections();
  }

  private void replaceSections() {
    scenario.put("piece_bytes", pieceBytes).put("read_back_chunks", 200);
    double bytesPerSecond = drawHosts();
    int chunkCount = (int) (LOADED_BYTES / TOTAL_PIECES / pieceBytes);
    ObjectNode namespace =
        scenario
            .withObjectProperty("namespace")
            .put("files", chunkCount / random.nextInt(2, 5))
            .put("chunks", chunkCount)
            .put("smallest_chunk_bytes", 1 << random.nextInt(8, 19));
    double uploadBytes = MEAN_UPLOAD_CHUNKS * TOTAL_PIECES * pieceBytes;
    double uploadsPerSecond = random.nextDouble(0.05, 0.5) * bytesPerSecond / uploadBytes;
    double readsPerSecond =
        random.nextDouble(0.02, 0.2) * bytesPerSecond / (3.0 * DATA_PIECES * pieceBytes);
    scenario
        .putObject("traffic")
        .put("uploads_per_s", roundValue(0.8 * uploadsPerSecond))
        .put("reads_per_s", roundValue(readsPerSecond))
        .put("overwrites_per_s", roundValue(0.2 * uploadsPerSecond))
        .put("deletes_per_s", 0.2)
        .put("key_zipf", 0.8);

    ArrayNode events = scenario.withArrayProperty("events");
    events.removeIf(event -> !event.has("role") || !keepsProcessEvent(event));
    int outageS = random.nextInt(3, 12);
    ObjectNode outage = addEvent(events, outageS, FaultAction.HOSTS_OFFLINE);
    if (random.nextBoolean()) {
      outage.put("select", "provider").put("count", hostCount * random.nextInt(25, 36) / 100);
    } else {
      outage.put("count", hostCount * random.nextInt(15, 26) / 100);
      namespace.put("endangered_chunks", chunkCount * random.nextInt(30, 80) / 100);
    }
    for (int count = random.nextInt(1, 5); count > 0; count--) {
      drawSourceFault(events, outageS + random.nextInt(12));
    }
  }

  /** Returns the sum of the links' rates. */
  private double drawHosts() {
    ArrayNode classes =
        scenario
            .putObject("hosts")
            .put("count", hostCount)
            .put("providers", random.nextInt(15, 40))
            .put("provider_zipf", random.nextInt(6) / 10.0)
            .putArray("classes");
    int fastPercent = random.nextInt(10, 61);
    int slowPercent = random.nextInt(10, 41);
    double mbit = random.nextDouble(3, 12);
    int latencyMs = random.nextInt(10, 40);
    double sumMbit = 0;
    for (int percent : new int[] {fastPercent, 100 - fastPercent - slowPercent, slowPercent}) {
      classes
          .addObject()
          .put("fraction", percent / 100.0)
          .put("latency_ms", latencyMs)
          .put("bandwidth_mbit", roundValue(mbit));
      sumMbit += hostCount * mbit * percent / 100;
      mbit /= random.nextDouble(2, 5);
      latencyMs += random.nextInt(30, 100);
    }
    return sumMbit * 1e6 / 8;
  }

  /** A fault of all processes of a role would leave little time for the emergency. */
  private boolean keepsProcessEvent(JsonNode event) {
    return random.nextBoolean() && !event.path("select").asString().equals("all");
  }

  private void drawSourceFault(ArrayNode events, int timeS) {
    ObjectNode event =
        random.nextBoolean()
            ? addEvent(events, timeS, FaultAction.HOSTS_SLOW)
                .put("count", random.nextInt(1, hostCount / 12))
                .put("bandwidth_mbit", random.nextInt(1, 30) / 100.0)
            : addEvent(events, timeS, FaultAction.HOSTS_CORRUPT)
                .put("count", random.nextInt(1, 4))
                .put("fraction", random.nextInt(1, 11) / 10.0);
    if (random.nextInt(4) == 0) {
      event.put("select", "worst_chunk");
    }
    if (random.nextBoolean()) {
      event.put("duration_s", random.nextInt(3, 30));
    }
  }

  private static double roundValue(double value) {
    return Math.round(value * 100) / 100.0;
  }
}
