package io.wimbrel.protocol.cluster;

import com.google.common.hash.Hashing;
import io.wimbrel.protocol.v1.HostBalance;
import io.wimbrel.protocol.v1.HostStatus;
import java.nio.charset.StandardCharsets;
import java.util.stream.Stream;

/** Functions of a host's status. */
public final class HostStatuses {
  private HostStatuses() {}

  /** Returns whether pieces on the host count toward health. */
  public static boolean isLive(HostStatus status) {
    return status.getOnline() && !status.getQuarantined() && !status.getRemoved();
  }

  /** Returns the provider_id of a provider. Two providers with equal hashes share one cap. */
  public static int computeProviderId(String provider) {
    int hash = Hashing.murmur3_32_fixed().hashString(provider, StandardCharsets.UTF_8).asInt();
    return hash == 0 ? 1 : hash;
  }

  /** Returns whether placement may choose the host. */
  public static boolean acceptsPieces(HostStatus status) {
    return isLive(status) && !status.getDraining() && !status.getFull();
  }

  /** Returns whether rebalancing moves pieces away from the host. */
  public static boolean isBalanceSource(HostStatus status) {
    return status.getBalance().getRole() == HostBalance.Role.SOURCE && isLive(status);
  }

  /** Returns whether rebalancing may choose the host. */
  public static boolean isBalanceTarget(HostStatus status) {
    return status.getBalance().getRole() == HostBalance.Role.TARGET && acceptsRoutineRepair(status);
  }

  /** Returns the provider cap that the stored data needs in order to fit, or 0. */
  public static int computeSpaceCap(Stream<HostStatus> statuses) {
    return statuses
        .filter(HostStatuses::isLive)
        .mapToInt(status -> status.getBalance().getProviderCap())
        .max()
        .orElse(0);
  }

  /** Returns whether placement may choose the host for a piece that its chunk is safe without. */
  public static boolean acceptsRoutineRepair(HostStatus status) {
    return acceptsPieces(status) && !status.getDefersRoutineRepair();
  }
}
