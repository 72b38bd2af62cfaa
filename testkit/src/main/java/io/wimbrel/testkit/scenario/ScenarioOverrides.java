package io.wimbrel.testkit.scenario;

import static io.wimbrel.protocol.config.Ranges.checkRange;

import com.google.common.base.Splitter;
import io.wimbrel.protocol.config.Json;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/**
 * Changes to a scenario file from the command line. Null keeps the file's value.
 *
 * @param rateScale multiplies every link rate, workerBandwidthMbit included
 * @param values by dotted key, such as config.erasure_code; each is JSON or else a string
 */
public record ScenarioOverrides(
    @Nullable Long seed,
    @Nullable Double workerBandwidthMbit,
    double rateScale,
    Map<String, String> values) {
  public ScenarioOverrides {
    checkRange("the rate scale", rateScale, 1e-3, 1e3);
  }

  /** Reads file, changes it and validates the result. */
  public Scenario readScenario(Path file) {
    ObjectNode content = Json.readFile(file, ObjectNode.class);
    values.forEach((key, value) -> setValue(content, key, value));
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

  private static void setValue(ObjectNode content, String key, String value) {
    JsonNode parent = content;
    List<String> names = Splitter.on('.').splitToList(key);
    for (String name : names.subList(0, names.size() - 1)) {
      parent = parent.has(name) ? parent.get(name) : parent.asObject().putObject(name);
      if (!parent.isObject()) {
        throw new IllegalArgumentException(
            "cannot set " + key + ", because " + name + " is not an object");
      }
    }
    try {
      parent.asObject().set(names.getLast(), Json.MAPPER.readTree(value));
    } catch (JacksonException _) {
      parent.asObject().put(names.getLast(), value);
    }
  }
}
