package io.wimbrel.benchmarks.repair;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class ProgressTimelineTest {
  @Test
  void interpolatesAcrossSecondsAndOmitsTheIncompleteSecond() {
    var timeline = new ProgressTimeline();
    timeline.addSample(0, 0);
    timeline.addSample(500, 0);
    timeline.addSample(2500, 200);
    timeline.addSample(3000, 500);
    timeline.addSample(3400, 900);
    assertThat(timeline.getCountsBySecond()).containsExactly(50L, 100L, 350L);
  }
}
