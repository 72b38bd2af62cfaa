package io.wimbrel.testkit.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.wimbrel.testkit.hosts.v1.HostSpec;
import java.nio.file.Path;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class PlannerTest {
  @ParameterizedTest
  @CsvSource({"20, 3000, 20000, 9, 500, 700", "5, 100, 400, 1, 3, 4", "3, 50, 20, 2, 10, 1"})
  void plansExactNamespaceShape(
      int subscriberCount,
      int fileCount,
      int chunkCount,
      long maxDepth,
      long directoryFiles,
      int fileChunks) {
    Scenario scenario =
        ScenarioTest.parseScenario(
            """
            'repair_threshold': 25,
            'initial_health': 'steady_state', 'namespace': {'subscribers': %d, 'files': %d, 'chunks': %d,
            'subscriber_zipf': 1, 'max_depth': %d, 'largest_directory_files': %d, 'largest_file_chunks': %d}
            """
                .formatted(
                    subscriberCount, fileCount, chunkCount, maxDepth, directoryFiles, fileChunks));

    List<PlannedFile> files = NamespacePlanner.planFiles(scenario);

    assertThat(files).hasSize(fileCount).isEqualTo(NamespacePlanner.planFiles(scenario));
    List<String> paths =
        files.stream().map(file -> file.subscriberIndex() + "/" + file.key()).toList();
    assertThat(paths).doesNotHaveDuplicates();
    assertThat(countValues(files.stream().map(PlannedFile::subscriberIndex)))
        .hasSize(subscriberCount);
    assertThat(paths.stream().mapToLong(path -> Path.of(path).getNameCount() - 2).max())
        .hasValue(maxDepth);
    assertThat(
            Collections.max(
                countValues(paths.stream().map(path -> Path.of(path).getParent())).values()))
        .isEqualTo(directoryFiles);
    assertThat(files.stream().mapToInt(file -> file.chunkHealths().size()).max())
        .hasValue(fileChunks);
    ByteString healths =
        ByteString.copyFrom(files.stream().map(PlannedFile::chunkHealths).toList());
    assertThat(
            countValues(
                IntStream.range(0, healths.size()).mapToObj(index -> (int) healths.byteAt(index))))
        .containsOnlyKeys(26, 27, 28, 29, 30)
        .allSatisfy((_, count) -> assertThat(count).isEqualTo(chunkCount / 5));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "'files': 0",
        "'files': 1, 'chunks': 9, 'largest_file_chunks': 9, 'largest_directory_files': 1",
        "'files': 2, 'subscribers': 5, 'max_depth': 0"
      })
  void plansDegenerateNamespaces(String namespace) {
    Scenario scenario = ScenarioTest.parseScenario("'namespace': {" + namespace + "}");

    assertThat(NamespacePlanner.planFiles(scenario)).hasSize(scenario.namespace().files());
  }

  @Test
  void plansLogUniformLastChunks() {
    Scenario scenario =
        ScenarioTest.parseScenario("'namespace': {'files': 1000, 'smallest_chunk_bytes': 10}");

    assertThat(NamespacePlanner.planFiles(scenario))
        .map(file -> scenario.getChunkBytes() - file.omittedBytes())
        .allMatch(length -> length >= 10 && length <= 10_240)
        .filteredOn(length -> length < 320)
        .hasSizeBetween(450, 550);
  }

  @Test
  void plansExactHostClassesAndEveryProvider() {
    Scenario scenario =
        ScenarioTest.parseScenario(
            """
            'hosts': {'count': 1000, 'providers': 50, 'provider_zipf': 2,
            'classes': [{'fraction': 0.6, 'latency_ms': 20}, {'fraction': 0.3, 'latency_ms': 80}]}
            """);

    List<HostSpec> hosts = new HostPlanner(scenario.hosts()).planHosts(new SplittableRandom(1));

    assertThat(countValues(hosts.stream().map(HostSpec::getLatencyMs)))
        .isEqualTo(Map.of(20.0, 600L, 80.0, 300L, 0.0, 100L));
    assertThat(countValues(hosts.stream().map(HostSpec::getProvider)))
        .hasSize(50)
        .hasEntrySatisfying("provider-0", count -> assertThat(count).isGreaterThan(500));
  }

  private static <T> Map<T, Long> countValues(Stream<T> values) {
    return values.collect(Collectors.groupingBy(value -> value, Collectors.counting()));
  }
}
