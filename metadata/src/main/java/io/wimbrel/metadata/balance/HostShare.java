package io.wimbrel.metadata.balance;

import io.wimbrel.protocol.spread.DomainCaps;
import io.wimbrel.protocol.spread.DomainLevel;
import io.wimbrel.protocol.v1.HostRecord;
import java.util.List;
import java.util.Map;
import java.util.function.ToDoubleFunction;
import java.util.stream.Collectors;

/**
 * A host's part of a full cluster.
 *
 * @param fraction the fraction of all chunks that have a piece on the host
 * @param providerPieces the pieces per chunk that the host's provider could hold without a cap
 * @param oversize the highest ratio of size to usable space among the host and its domains
 */
record HostShare(HostRecord host, double fraction, double providerPieces, double oversize) {
  /**
   * Returns shares in proportion to the hosts' sizes, within one piece per chunk and within caps.
   *
   * @param stripeCount a host's size, as a multiple of one piece of every chunk
   */
  static List<HostShare> computeShares(
      List<HostRecord> hosts, ToDoubleFunction<HostRecord> stripeCount, DomainCaps caps) {
    List<HostShare> shares =
        hosts.stream()
            .map(host ->
                new HostShare(
                    host,
                    Math.min(1, stripeCount.applyAsDouble(host)),
                    0,
                    stripeCount.applyAsDouble(host)))
            .toList();
    for (DomainLevel level : DomainLevel.ALL) {
      Map<Integer, Double> piecesByDomain =
          shares.stream()
              .collect(
                  Collectors.groupingBy(
                      share -> SpaceModel.getDomainId(share.host, level),
                      Collectors.summingDouble(HostShare::fraction)));
      piecesByDomain.remove(DomainLevel.NO_DOMAIN);
      shares =
          shares.stream()
              .map(share ->
                  share.applyCap(
                      level,
                      piecesByDomain.getOrDefault(SpaceModel.getDomainId(share.host, level), 0.0),
                      caps.getCap(level)))
              .toList();
    }
    return shares;
  }

  private HostShare applyCap(DomainLevel level, double domainPieces, int cap) {
    double ratio = domainPieces > cap ? domainPieces / cap : 1;
    return new HostShare(
        host,
        fraction / ratio,
        level == DomainLevel.PROVIDER ? domainPieces : providerPieces,
        Math.max(oversize, ratio));
  }
}
