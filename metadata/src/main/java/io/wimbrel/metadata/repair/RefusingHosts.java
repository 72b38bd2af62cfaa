package io.wimbrel.metadata.repair;

import java.util.Set;

/**
 * Hosts whose probes show a lack of space that their statuses may not show yet.
 *
 * @param deferringHostIds these refuse only routine repair
 */
public record RefusingHosts(Set<Integer> fullHostIds, Set<Integer> deferringHostIds) {
  public static final RefusingHosts NONE = new RefusingHosts(Set.of(), Set.of());
}
