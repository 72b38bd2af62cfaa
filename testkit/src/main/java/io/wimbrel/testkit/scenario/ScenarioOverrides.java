package io.wimbrel.testkit.scenario;

import static io.wimbrel.protocol.config.Ranges.checkRange;

import io.wimbrel.protocol.config.Json;
import java.nio.file.Path;
import java.util.List;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/**
 * Changes to a scenario file from the command line. Null keeps the file's value.
 *
 * @param rateScale multiplies every link rate, workerBandwidthMbit included
 */
public record ScenarioOverrides(
    @Nullable Long seed, @Nullable Double workerBandwidthMbit, double rateScale) {
  public ScenarioOverrides {
    checkRange("the rate scale", rateScale, 1e-3, 1e3);
  }

  /** Reads file, changes it and validates the result. */
  public Scenario readScenario(Path file) {
    ObjectNode content = Json.readFile(file, ObjectNode.class);
    if (seed != null) {
      content.put("seed", seed);
    }
    if (workerBandwidthMbit != null) {
      content.withObjectProperty("cluster").put("worker_bandwidth_mbit", workerBandwidthMbit);
    }
    for (String key :
        List.of("bandwidth_mbit", "worker_bandwidth_mbit", "gateway_bandwidth_mbit")) {
      for (JsonNode parent : content.findParents(key)) {
        if (parent.get(key).isNumber()) {
          ((ObjectNode) parent).put(key, parent.get(key).doubleValue() * rateScale);
        }
      }
    }
    return Scenario.parseScenario(content);
  }
}
