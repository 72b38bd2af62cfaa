package io.wimbrel.health;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class JitWarmupTest {
  @Test
  void fillsEveryRefillAfterItsOutages() {
    assertThat(JitWarmup.runWarmup()).isEqualTo(30_000);
  }
}
