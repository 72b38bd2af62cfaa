package io.wimbrel.cli;

import io.wimbrel.admin.query.ClusterAccess;
import io.wimbrel.admin.query.HostQuery;
import io.wimbrel.cli.option.ConfigOption;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.BiConsumer;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

/** The hosts that a command changes, by id or by failure domain. */
final class HostSelection {
  @Parameters(paramLabel = "ID", arity = "0..*", split = ",", description = "Host ids.")
  private List<Integer> hostIds = new ArrayList<>();

  @Mixin private DomainOptions domains = new DomainOptions();

  Set<Integer> fetchHostIds(ClusterAccess access) {
    return HostQuery.selectHostIds(access, hostIds, domains.listDomains());
  }

  /** Returns the ids that action was applied to. */
  Set<Integer> applyAction(ConfigOption cluster, BiConsumer<ClusterAccess, Set<Integer>> action) {
    return cluster.runQuery(access -> {
      Set<Integer> selectedIds = fetchHostIds(access);
      action.accept(access, selectedIds);
      return selectedIds;
    });
  }
}
