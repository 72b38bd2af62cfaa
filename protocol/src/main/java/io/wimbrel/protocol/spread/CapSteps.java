package io.wimbrel.protocol.spread;

import io.wimbrel.protocol.config.ClusterConfig;
import java.util.List;
import java.util.stream.IntStream;

/**
 * The values that each level's cap can have. Regions and subnets have few, so that the health cache
 * needs two bits per chunk for each: 10, 18, 20 and 30 by default.
 */
public record CapSteps(
    int dataPieces,
    int totalPieces,
    int minUploadPieces,
    int repairThreshold,
    int maxPiecesPerProvider,
    boolean spreadOverSubnets) {
  public static CapSteps fromConfig(ClusterConfig config) {
    return new CapSteps(
        config.dataPieces(),
        config.totalPieces(),
        config.minUploadPieces(),
        config.repairThreshold(),
        config.maxPiecesPerProvider(),
        config.spreadOverSubnets());
  }

  /** Returns the caps of a cluster that has enough domains. */
  public DomainCaps getLowestCaps() {
    int safeCap = Math.max(maxPiecesPerProvider, totalPieces - minUploadPieces);
    return new DomainCaps(maxPiecesPerProvider, safeCap, spreadOverSubnets ? safeCap : totalPieces);
  }

  /** Returns the highest cap with which a complete chunk survives the loss of any domain. */
  public int getReadableCap() {
    return totalPieces - dataPieces;
  }

  /** Returns the cap with which a chunk also survives that at any health above repairThreshold. */
  public int getMarginCap() {
    return repairThreshold + 1 - dataPieces;
  }

  /** Returns the level's caps, ascending. The last is at least totalPieces. */
  public List<Integer> listSteps(DomainLevel level) {
    int lowestCap = getLowestCaps().getCap(level);
    IntStream caps =
        level == DomainLevel.PROVIDER
            ? IntStream.rangeClosed(1, totalPieces)
            : IntStream.of(getMarginCap(), getReadableCap(), totalPieces);
    return IntStream.concat(IntStream.of(lowestCap), caps.filter(cap -> cap > lowestCap))
        .distinct()
        .boxed()
        .toList();
  }
}
