package io.wimbrel.testkit.scenario;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.collect.Lists;
import io.wimbrel.protocol.config.Json;
import io.wimbrel.protocol.node.Role;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Collections;
import java.util.EnumSet;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import tools.jackson.databind.node.ObjectNode;

class ScenarioTest {
  private static final String MINIMAL =
      """
      {"name": "test", "seed": 1, "hosts": {"count": 40}, "namespace": {"files": 10, "chunks": 50}, "duration_s": 20}\
      """;

  @TempDir Path directory;

  /** Returns the minimal scenario with the top-level keys of overrides, in which ' stands for ". */
  static Scenario parseScenario(String overrides) {
    ObjectNode content = Json.MAPPER.readValue(MINIMAL, ObjectNode.class);
    content.setAll(
        Json.MAPPER.readValue("{" + overrides.replace('\'', '"') + "}", ObjectNode.class));
    return Scenario.parseScenario(content);
  }

  @Test
  void rejectsConfigKeyThatScenarioOverrides() {
    assertThatThrownBy(() -> parseScenario("'config': {'piece_bytes': 4096}").getConfigOverrides())
        .hasMessageContaining("config.piece_bytes is 4096");
  }

  @Test
  void acceptsEveryExampleFile() throws IOException {
    try (Stream<Path> files = Files.walk(Path.of("../scenarios"))) {
      assertThat(files.filter(Files::isRegularFile).map(Scenario::readScenario).map(Scenario::name))
          .contains("mass-outage", "process-faults");
    }
  }

  @ParameterizedTest
  @CsvSource({
    "2, hosts_offline, 5, 7.9, false",
    "2, hosts_offline, 5, 8, true",
    "2, hosts_offline, 5, 14.9, true",
    "2, hosts_offline, 5, 15, false",
    "2, hosts_offline, null, 19, true",
    "2, hosts_full, 5, 11, false",
    "null, hosts_offline, 5, 11, false"
  })
  void pausesChurnOnlyAroundOutages(
      String pause, String action, String duration, double timeSeconds, boolean expectedPaused) {
    Scenario scenario =
        parseScenario(
            "'churn': {'pause_before_outage_s': %s}, 'events': [{'at_s': 10, 'action': '%s', 'duration_s': %s}]"
                .formatted(pause, action, duration));

    assertThat(
            requireNonNull(scenario.churn()).isPausedBy(scenario.events().getFirst(), timeSeconds))
        .isEqualTo(expectedPaused);
  }

  @Test
  void scalesEveryLinkRate() {
    Scenario scenario =
        new ScenarioOverrides(7L, 150.0, 10, Map.of())
            .readScenario(Path.of("../scenarios/wide-area/one-machine.json"));
    assertThat(scenario.seed()).isEqualTo(7);
    assertThat(scenario.cluster().workerBandwidthMbit()).isEqualTo(1500);
    assertThat(scenario.hosts().classes())
        .map(Scenario.HostClass::bandwidthMbit)
        .containsExactly(200.0, 80.0, 32.0);
  }

  @Test
  void givesHostsTheDiskOfTheirClass() {
    Scenario scenario =
        parseScenario(
            "'hosts': {'count': 40, 'classes': [{'fraction': 0.25, 'disk_seek_ms': 8, 'disk_mb_per_s': 150}]}");
    assertThat(ScenarioRunner.createOptions(scenario).getHosts())
        .filteredOn(host -> host.getDiskSeekMs() == 8 && host.getDiskMbPerS() == 150)
        .hasSize(10);
  }

  @Test
  void replacesKeysByTheirDottedNames() {
    Path file = Path.of("../scenarios/limits/outage-400.json");
    var values = Map.of("config.erasure_code", "reed_solomon", "cluster.worker", "7");
    Scenario scenario = new ScenarioOverrides(null, null, 1, values).readScenario(file);
    assertThat(scenario.getConfigOverrides()).containsEntry("erasure_code", "reed_solomon");
    assertThat(scenario.cluster().worker()).isEqualTo(7);
    assertThatThrownBy(
            () -> new ScenarioOverrides(null, null, 1, Map.of("seed.x", "1")).readScenario(file))
        .hasMessage("cannot set seed.x, because seed is not an object");
  }

  @Test
  void appliesDefaultsToFileWithByteOrderMark() throws IOException {
    Scenario scenario =
        Scenario.readScenario(
            Files.writeString(directory.resolve("a.json"), "\uFEFF" + MINIMAL + "\r\n"));

    assertThat(scenario.erasure()).isEqualTo(new Scenario.Erasure(10, 30, 20));
    assertThat(scenario.getRepairThreshold()).isEqualTo(27);
    assertThat(scenario.withDefaultThreshold(26).withDefaultThreshold(28).getRepairThreshold())
        .isEqualTo(26);
    assertThat(scenario.getProcessCount(Role.METADATA)).isEqualTo(3);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      textBlock =
          """
          'host': 1 | unknown key 'host'
          'seed': null | seed is required
          'piece_bytes': 63 | piece_bytes must be from 64 to 8388608, but was 63
          'piece_bytes': 'many' | piece_bytes
          'hosts': {} | hosts: count is required
          'hosts': {'count': 29} | hosts.count must be from 30
          'hosts': {'count': 40, 'classes': [{'fraction': 0.7}, {'fraction': 0.7}]} | fraction must be from 0 to 1, but was 1.4
          'erasure': {'data_pieces': 30} | erasure: data_pieces must be from 1 to 29, but was 30
          'initial_health': 'steady' | initial_health must be one of [steady_state], but was 'steady'
          'initial_health': [{'live_pieces': 31, 'chunks': 1}] | initial_health[0].live_pieces must be from 0 to 30, but was 31
          'initial_health': [{'live_pieces': 20, 'chunks': 51}] | chunks must be from 0 to 50, but was 51
          'initial_health': [{'live_pieces': 20, 'chunks': 5, 'x': 1}] | unknown key 'initial_health[0].x'
          'namespace': {'files': 2, 'chunks': 9, 'largest_file_chunks': 4} | largest_file_chunks must be from 5 to 9, but was 4
          'events': [null] | events must not contain null
          'events': [{'at_s': 1, 'action': 'hosts_vanish'}] | hosts_vanish
          'events': [{'at': 1, 'action': 'hosts_full'}] | unknown key 'events[0].at'
          'events': [{'at_s': 21, 'action': 'hosts_full'}] | events[0].at_s must be from 0 to 20, but was 21
          'events': [{'at_s': 1, 'action': 'hosts_offline', 'count': 41}] | events[0].count must be from 0 to 40, but was 41
          'events': [{'at_s': 1, 'action': 'hosts_flap'}] | events[0]: period_s is required
          'events': [{'at_s': 1, 'action': 'hosts_full', 'disk': 'old'}] | disk 'old' does not apply to action hosts_full
          'events': [{'at_s': 1, 'action': 'process_kill', 'role': 'worker', 'select': 'leader'}] | role was 'worker'
          """)
  void namesKeyAndValueOfInvalidInput(String overrides, String expectedMessage) {
    assertThatIllegalArgumentException()
        .isThrownBy(() -> parseScenario(overrides))
        .withMessageContaining(expectedMessage);
  }

  @Test
  void addsHostProcessForJoiningHosts() {
    Scenario scenario =
        parseScenario("'hosts': {'count': 1000}, 'events': [{'at_s': 1, 'action': 'hosts_join'}]");

    assertThat(ScenarioRunner.createOptions(scenario).getProcessCount(Role.HOST)).isEqualTo(2);
  }

  @Test
  void replacesLostHostsInLongScenario() {
    Scenario scenario = Scenario.parseScenario(ScenarioGenerator.generateScenario(1, 3600));
    int hostCount = scenario.hosts().count();
    int outageCount = 0;
    for (ScenarioEvent event : scenario.events()) {
      if (event.action() == FaultAction.HOSTS_JOIN) {
        hostCount += event.count();
      } else if (event.action() == FaultAction.HOSTS_OFFLINE && event.durationS() == null) {
        hostCount -= event.count();
        outageCount++;
      }
      assertThat(hostCount).isGreaterThan(scenario.hosts().count() * 9 / 10);
    }
    assertThat(outageCount).isEqualTo(15);
  }

  @Test
  void generatesLargePiecesLimitedDisksFiveReplicasAndCompleteLosses() {
    List<Scenario> scenarios =
        LongStream.range(0, 200)
            .mapToObj(seed -> Scenario.parseScenario(ScenarioGenerator.generateScenario(seed, 120)))
            .toList();

    assertThat(scenarios).map(Scenario::getRepairThreshold).containsOnly(27);
    assertThat(scenarios)
        .map(scenario ->
            List.of(
                scenario.pieceBytes() > 8192,
                scenario.hosts().classes().stream().anyMatch(hosts -> hosts.capacityMib() != null),
                scenario.cluster().metadata() == 5))
        .containsAll(Lists.cartesianProduct(Collections.nCopies(3, List.of(false, true))));
    assertThat(scenarios.stream().flatMap(scenario -> scenario.events().stream()))
        .anyMatch(event ->
            event.action() == FaultAction.HOSTS_DROP_PIECES
                && Objects.equals(event.fraction(), 1.0));
  }

  @Test
  void generatesEmergenciesWithBothCodesOnUnevenLinks() {
    var kinds = new HashSet<String>();
    for (int seed = 0; seed < 2000; seed += 4) {
      Scenario scenario = Scenario.parseScenario(ScenarioGenerator.generateScenario(seed, 30));
      assertThat(scenario.pieceBytes()).isGreaterThanOrEqualTo(64 << 10);
      assertThat(scenario.namespace().smallestChunkBytes()).isLessThan(10 * (64 << 10));
      assertThat(scenario.hosts().classes())
          .map(Scenario.HostClass::bandwidthMbit)
          .hasSize(3)
          .doesNotHaveDuplicates();
      assertThat(scenario.traffic().uploadsPerS()).isPositive();
      scenario.events().forEach(event -> kinds.add(event.action() + " " + event.select()));
    }
    assertThat(kinds)
        .contains(
            "hosts_offline provider",
            "hosts_offline random",
            "hosts_slow random",
            "hosts_corrupt worst_chunk",
            "process_kill leader");
  }

  @Test
  void generatesValidScenariosWithoutOverlappingMetadataFaults() {
    var actions = EnumSet.noneOf(FaultAction.class);
    for (int seed = 0; seed < 200; seed++) {
      Scenario scenario =
          Json.convertValue(ScenarioGenerator.generateScenario(seed, 120), Scenario.class);
      double metadataFaultEnd = 0;
      for (ScenarioEvent event : scenario.events()) {
        actions.add(event.action());
        if (event.role() == Role.METADATA) {
          assertThat(event.atS()).isGreaterThan(metadataFaultEnd);
          metadataFaultEnd = event.atS() + event.durationS();
        }
      }
    }
    assertThat(actions).containsExactly(FaultAction.values());
  }
}
