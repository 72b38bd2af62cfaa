package io.wimbrel.protocol.spread;

import com.google.common.hash.Hashing;
import com.google.common.net.InetAddresses;
import io.wimbrel.protocol.v1.HostRecordOrBuilder;
import io.wimbrel.protocol.v1.HostStatus;
import java.math.BigInteger;
import java.net.Inet4Address;
import java.net.InetAddress;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;

/**
 * A way to divide the hosts into failure domains: groups that can fail together. Levels need not be
 * nested. Health checkpoints store a level by its ordinal.
 */
public enum DomainLevel {
  PROVIDER,
  REGION,
  SUBNET;

  public static final List<DomainLevel> ALL = List.of(values());

  /** The id of a host that is in no domain of a level. No cap applies to it. */
  public static final int NO_DOMAIN = 0;

  private static final int IPV4_PREFIX_BYTES = 3;
  private static final int IPV6_PREFIX_BYTES = 6;

  public String getLabel() {
    return name().toLowerCase(Locale.ROOT);
  }

  public int getDomainId(HostStatus status) {
    return switch (this) {
      case PROVIDER -> status.getProviderId();
      case REGION -> status.getRegionId();
      case SUBNET -> status.getSubnetId();
    };
  }

  public String getDomainName(HostRecordOrBuilder host) {
    return switch (this) {
      case PROVIDER -> host.getProvider();
      case REGION -> host.getRegion();
      case SUBNET -> deriveSubnet(host.getAddress());
    };
  }

  /** Returns the id for the host's status. Two domains with equal hashes share one cap. */
  public int computeDomainId(HostRecordOrBuilder host) {
    String name = getDomainName(host);
    return this == REGION && name.isEmpty() ? NO_DOMAIN : computeNameHash(name);
  }

  /** Returns a hash that differs from {@link #NO_DOMAIN}. */
  public static int computeNameHash(String name) {
    int hash = Hashing.murmur3_32_fixed().hashString(name, StandardCharsets.UTF_8).asInt();
    return hash == NO_DOMAIN ? 1 : hash;
  }

  /** Replicas must agree on the result, so a DNS name is not resolved, and is its own subnet. */
  private static String deriveSubnet(String address) {
    String name = address.substring(0, Math.max(0, address.lastIndexOf(':')));
    if (name.contains("%") || !InetAddresses.isUriInetAddress(name)) {
      return name.toLowerCase(Locale.ROOT);
    }
    InetAddress ipAddress = InetAddresses.forUriString(name);
    boolean ipv4 = ipAddress instanceof Inet4Address;
    int prefixBytes = ipv4 ? IPV4_PREFIX_BYTES : IPV6_PREFIX_BYTES;
    byte[] bytes = ipAddress.getAddress();
    Arrays.fill(bytes, prefixBytes, bytes.length, (byte) 0);
    var number = new BigInteger(1, bytes);
    InetAddress prefix =
        ipv4 ? InetAddresses.fromIPv4BigInteger(number) : InetAddresses.fromIPv6BigInteger(number);
    return InetAddresses.toAddrString(prefix) + "/" + prefixBytes * Byte.SIZE;
  }
}
