package io.wimbrel.cli;

import io.wimbrel.admin.query.FailureDomain;
import java.util.ArrayList;
import java.util.List;
import picocli.CommandLine.Option;

/** The options that select all hosts of failure domains. */
final class DomainOptions {
  @Option(names = "--provider", paramLabel = "NAME", description = "All hosts of this provider.")
  private List<String> providers = new ArrayList<>();

  @Option(names = "--region", paramLabel = "NAME", description = "All hosts of this region.")
  private List<String> regions = new ArrayList<>();

  @Option(
      names = "--subnet",
      paramLabel = "PREFIX",
      description = "All hosts of this subnet, such as 192.0.2.0/24.")
  private List<String> subnets = new ArrayList<>();

  List<FailureDomain> listDomains() {
    return FailureDomain.listDomains(level ->
        switch (level) {
          case PROVIDER -> providers;
          case REGION -> regions;
          case SUBNET -> subnets;
        });
  }
}
