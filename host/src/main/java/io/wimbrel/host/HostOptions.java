package io.wimbrel.host;

import io.wimbrel.protocol.config.Endpoint;
import io.wimbrel.protocol.piece.HostListFile;
import java.nio.file.Path;

/**
 * The settings of a host process. Its hosts listen on consecutive ports from the advertised
 * address, and each has capacityBytes.
 */
public record HostOptions(
    Path dataDirectory, Endpoint address, int hostCount, String provider, long capacityBytes) {
  public static final int MAX_HOST_COUNT = 1000;

  public HostOptions {
    int maxCount = Math.min(MAX_HOST_COUNT, 65_536 - address.port());
    if (hostCount < 1 || hostCount > maxCount) {
      throw new IllegalArgumentException(
          "host count must be from 1 to " + maxCount + ", but was " + hostCount);
    }
    if (capacityBytes < 1 || capacityBytes > 1L << 50) {
      throw new IllegalArgumentException(
          "capacity must be from 1 byte to 1 PiB, but was " + capacityBytes + " bytes");
    }
    HostListFile.checkProvider(provider);
  }
}
