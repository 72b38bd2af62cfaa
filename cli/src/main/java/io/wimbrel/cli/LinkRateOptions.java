package io.wimbrel.cli;

import static java.util.Objects.requireNonNullElse;

import io.wimbrel.testkit.checker.LinkRates;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** Describes link limits that the network imposed during a run, for the computed limits. */
final class LinkRateOptions {
  @Option(
      names = "--host-links",
      paramLabel = "FIRST_ID-LAST_ID:MBIT",
      split = ",",
      description = "The hosts' link rates, such as 1-60:50,61-100:20, for the computed limits.")
  private @Nullable List<String> hostRates;

  @Option(
      names = "--worker-link-mbit",
      paramLabel = "MBIT",
      description = "Each worker's link rate, for the computed limits.")
  private @Nullable Double workerMbit;

  LinkRates toLinkRates() {
    return new LinkRates(requireNonNullElse(hostRates, List.of()), workerMbit);
  }
}
