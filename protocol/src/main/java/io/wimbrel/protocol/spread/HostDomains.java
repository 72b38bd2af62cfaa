package io.wimbrel.protocol.spread;

import io.wimbrel.protocol.v1.HostRecord;
import io.wimbrel.protocol.v1.HostStatus;

/** The ids of a host's failure domains. */
public record HostDomains(int providerId, int regionId, int subnetId) {
  public static HostDomains fromStatus(HostStatus status) {
    return new HostDomains(status.getProviderId(), status.getRegionId(), status.getSubnetId());
  }

  /** Returns the host's status with a provider_id, which it lacks below feature level 2. */
  public static HostStatus getLabelledStatus(HostRecord host) {
    HostStatus status = host.getStatus();
    return status.getProviderId() != DomainLevel.NO_DOMAIN
        ? status
        : status.toBuilder().setProviderId(DomainLevel.PROVIDER.computeDomainId(host)).build();
  }

  public int getDomainId(DomainLevel level) {
    return switch (level) {
      case PROVIDER -> providerId;
      case REGION -> regionId;
      case SUBNET -> subnetId;
    };
  }
}
