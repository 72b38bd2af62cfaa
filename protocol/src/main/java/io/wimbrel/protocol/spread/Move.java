package io.wimbrel.protocol.spread;

import java.util.List;

/**
 * The effect of moving one live piece.
 *
 * @param holders the chunk's pieces before the move, that on source included
 * @param requiredLevels the levels at which the chunk must not depend on a domain
 */
public record Move(
    DomainCounts holders, HostDomains source, List<DomainLevel> requiredLevels, int dataPieces) {
  /** Returns whether the chunk depends on a domain that the piece can leave. */
  public boolean reducesDependence() {
    return requiredLevels.stream().anyMatch(this::dependsOnSource);
  }

  /** Returns whether the chunk survives the loss of any domain, at each level where it does now. */
  public boolean keepsSurvivability(HostDomains target) {
    return requiredLevels.stream()
        .noneMatch(level ->
            source.getDomainId(level) != target.getDomainId(level)
                && holders.dependsOnDomain(level, target, dataPieces + 1)
                && holders.isSurvivable(level, dataPieces));
  }

  /**
   * Returns whether the target's domain is left with fewer pieces than the source's has now: at a
   * level at which the chunk depends on the latter, or without such a level at any.
   */
  public boolean improvesSpread(HostDomains target) {
    boolean dependent = reducesDependence();
    return DomainLevel.ALL.stream()
        .filter(level -> !dependent || (requiredLevels.contains(level) && dependsOnSource(level)))
        .anyMatch(level -> holders.getCount(level, target) + 1 < holders.getCount(level, source));
  }

  private boolean dependsOnSource(DomainLevel level) {
    return holders.dependsOnDomain(level, source, dataPieces);
  }
}
