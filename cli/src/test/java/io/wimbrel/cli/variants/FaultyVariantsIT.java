package io.wimbrel.cli.variants;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.wimbrel.testkit.scenario.Scenario;
import io.wimbrel.testkit.scenario.ScenarioRunner;
import java.nio.file.Path;
import java.util.EnumMap;
import java.util.Map;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import tools.jackson.databind.JsonNode;

/** Runs each faulty variant on a real cluster, and requires the history checker to find it. */
class FaultyVariantsIT {
  private static final Map<FaultyVariant, Future<JsonNode>> REPORTS =
      new EnumMap<>(FaultyVariant.class);

  @TempDir(cleanup = CleanupMode.ON_SUCCESS)
  static Path directory;

  /** The runs overlap, because they mostly wait for the bounds of 30 s and 60 s to pass. */
  @BeforeAll
  static void runVariants() {
    int threadCount = Math.clamp(Runtime.getRuntime().availableProcessors() / 2, 2, 4);
    try (ExecutorService executor = Executors.newFixedThreadPool(threadCount)) {
      for (FaultyVariant variant : FaultyVariant.values()) {
        REPORTS.put(variant, executor.submit(() -> runVariant(variant)));
      }
    }
  }

  @ParameterizedTest
  @EnumSource
  void detectsDefect(FaultyVariant variant) throws Exception {
    JsonNode report = requireNonNull(REPORTS.get(variant)).get();

    assertThat(report.path("passed").asBoolean(true)).isFalse();
    assertThat(report.path("violations").valueStream().map(JsonNode::asString))
        .anyMatch(violation ->
            violation.startsWith(variant.violatedRule) && violation.contains(variant.expectedText));
  }

  private static JsonNode runVariant(FaultyVariant variant) {
    return ScenarioRunner.runLocal(
        Scenario.readScenario(Path.of("../scenarios/variants", variant.scenarioName + ".json")),
        directory.resolve(variant.name()),
        _ -> {},
        options -> {
          options.withShortLifetime();
          variant.listRoles().forEach(role -> options.withMainClass(role, FaultyNodeMain.class));
        });
  }
}
