package io.wimbrel.admin.query;

import io.wimbrel.protocol.spread.DomainLevel;
import io.wimbrel.protocol.v1.HostRecord;
import java.util.List;
import java.util.function.Function;

/** A provider, region or subnet that an operator names, in any letter case. */
public record FailureDomain(DomainLevel level, String name) {
  public static List<FailureDomain> listDomains(Function<DomainLevel, List<String>> namesByLevel) {
    return DomainLevel.ALL.stream()
        .flatMap(
            level -> namesByLevel.apply(level).stream().map(name -> new FailureDomain(level, name)))
        .toList();
  }

  boolean containsHost(HostRecord host) {
    return level.getDomainName(host).equalsIgnoreCase(name);
  }
}
