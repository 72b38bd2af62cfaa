package io.wimbrel.testkit.scenario;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.within;
import static org.assertj.core.api.Assertions.withinPercentage;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import java.nio.file.Path;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

final class OutageSampleTest {
  private static final Scenario.Erasure ERASURE = new Scenario.Erasure(10, 30, 20);

  @Test
  void matchesTheChunksAtRiskInASimulatedOutage() {
    var random = new SplittableRandom(1);
    Multiset<OutageSample.Draw> simulated = HashMultiset.create();
    int chunkCount = 300_000;
    for (int index = 0; index < chunkCount; index++) {
      int health = 28 + index % 3;
      int lostCount =
          (int) random.ints(0, 200).distinct().limit(health).filter(host -> host < 50).count();
      if (health - lostCount >= 10 && health - lostCount < 20) {
        simulated.add(new OutageSample.Draw(health, lostCount));
      }
    }
    var sample = new OutageSample(ERASURE, 27, 200, 50);
    assertThat(sample.getEndangeredFraction() * chunkCount)
        .isCloseTo(simulated.size(), withinPercentage(2));
    Multiset<OutageSample.Draw> drawn = HashMultiset.create();
    simulated.forEach(_ -> drawn.add(sample.drawChunk(random)));
    for (OutageSample.Draw draw : simulated.elementSet()) {
      assertThat(drawn.count(draw)).isCloseTo(simulated.count(draw), within(drawn.size() / 100));
    }
  }

  @Test
  void plansTheEndangeredChunksBesideTheOthers() {
    Scenario scenario = Scenario.readScenario(Path.of("../scenarios/replay/outage-400.json"));
    Multiset<String> kinds = HashMultiset.create();
    for (PlannedFile file : NamespacePlanner.planFiles(scenario)) {
      for (int index = 0; index < file.chunkHealths().size(); index++) {
        int health = file.chunkHealths().byteAt(index);
        int lostCount = file.chunkLosses().byteAt(index);
        kinds.add(
            lostCount == 0
                ? "health " + health
                : "at risk " + (health > 27 && health - lostCount < 20));
      }
    }
    assertThat(kinds.count("at risk true")).isEqualTo(29_000);
    assertThat(kinds.count("health 27")).isEqualTo(55_000);
    assertThat(kinds.count("health 30")).isEqualTo(6000);
    assertThat(300e6 * scenario.createOutageSample().getEndangeredFraction())
        .isCloseTo(27_300, withinPercentage(1));
  }

  @Test
  void rejectsAnOutageThatEndangersNoChunk() {
    String namespace = "'namespace': {'chunks': 10, 'endangered_chunks': 5}";
    assertThatThrownBy(() -> ScenarioTest.parseScenario(namespace))
        .hasMessageContaining("needs a first hosts_offline event");
    assertThatThrownBy(() ->
            ScenarioTest.parseScenario(
                namespace + ", 'events': [{'at_s': 0, 'action': 'hosts_offline', 'count': 8}]"))
        .hasMessageContaining("endangered_chunks needs an outage");
  }
}
