package io.wimbrel.testkit.checker;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

final class FindingsTest {
  private final Findings findings = new Findings(0);

  @Test
  void keepsEveryViolation() {
    addViolations(1000);

    assertThat(findings.getSamples()).hasSize(1000).endsWith("exact_read at 0.0 s: read 999");
  }

  @Test
  void statesTruncationAndKeepsOtherKinds() {
    addViolations(Findings.MAX_SAMPLES_PER_FORMAT + 10);
    findings.addViolation(Rule.NO_LOSS, "lost chunk");

    assertThat(findings.getSamples().stream().skip(Findings.MAX_SAMPLES_PER_FORMAT))
        .containsExactly(
            "exact_read at 0.0 s: read 100000 (later violations of this kind are only counted)",
            "no_loss at 0.0 s: lost chunk");
    assertThat(findings.getCounts(Rule::isGuarantee))
        .containsEntry("exact_read", new CheckResult.Counts(0, 100_010));
  }

  private void addViolations(int count) {
    for (int index = 0; index < count; index++) {
      findings.addViolation(Rule.EXACT_READ, "read %d", index);
    }
  }
}
