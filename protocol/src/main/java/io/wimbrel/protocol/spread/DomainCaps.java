package io.wimbrel.protocol.spread;

import io.wimbrel.protocol.v1.HostBalance;
import java.util.function.ToIntFunction;

/** For each level, the most pieces of one chunk in one failure domain. */
public record DomainCaps(int providerCap, int regionCap, int subnetCap) {
  public static DomainCaps computeCaps(ToIntFunction<DomainLevel> capByLevel) {
    return new DomainCaps(
        capByLevel.applyAsInt(DomainLevel.PROVIDER),
        capByLevel.applyAsInt(DomainLevel.REGION),
        capByLevel.applyAsInt(DomainLevel.SUBNET));
  }

  /** Returns the caps within which rebalancing moves pieces to a host. */
  public static DomainCaps fromBalance(HostBalance balance) {
    return new DomainCaps(balance.getProviderCap(), balance.getRegionCap(), balance.getSubnetCap());
  }

  public int getCap(DomainLevel level) {
    return switch (level) {
      case PROVIDER -> providerCap;
      case REGION -> regionCap;
      case SUBNET -> subnetCap;
    };
  }

  public DomainCaps withCap(DomainLevel level, int cap) {
    return computeCaps(other -> other == level ? cap : getCap(other));
  }

  /** Returns the higher cap of each level. */
  public DomainCaps raiseTo(DomainCaps other) {
    return computeCaps(level -> Math.max(getCap(level), other.getCap(level)));
  }

  /** Removes the caps of the levels without domains, and those that a whole chunk is within. */
  public DomainCaps removeIneffectiveCaps(int totalPieces) {
    return computeCaps(level ->
        getCap(level) == 0 || getCap(level) >= totalPieces ? Integer.MAX_VALUE : getCap(level));
  }

  /** Returns whether no cap exceeds that of other. */
  public boolean isWithin(DomainCaps other) {
    return providerCap <= other.providerCap
        && regionCap <= other.regionCap
        && subnetCap <= other.subnetCap;
  }

  /** Returns the caps by the levels' ordinals. */
  public int[] toArray() {
    return new int[] {providerCap, regionCap, subnetCap};
  }
}
