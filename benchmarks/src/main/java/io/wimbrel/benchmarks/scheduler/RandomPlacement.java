package io.wimbrel.benchmarks.scheduler;

import io.wimbrel.protocol.cluster.HostStatuses;
import io.wimbrel.protocol.v1.HostStatus;
import io.wimbrel.protocol.v1.StoredPiece;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;

/**
 * Chooses random hosts within max_pieces_per_provider. A chunk above that cap would need a further
 * repair, which no health histogram shows. Immutable.
 */
final class RandomPlacement {
  /** After this many draws for one piece, the providers are too few for the cap. */
  private static final int MAX_DRAWS_WITHIN_CAP = 200;

  private final List<HostStatus> targets;
  private final int[] providerIdsByHostId;
  private final int providerCap;

  RandomPlacement(List<HostStatus> hosts, int providerCap) {
    this.providerCap = providerCap;
    targets = hosts.stream().filter(HostStatuses::acceptsPieces).toList();
    providerIdsByHostId =
        new int[1 + hosts.stream().mapToInt(HostStatus::getHostId).max().orElse(0)];
    hosts.forEach(host -> providerIdsByHostId[host.getHostId()] = host.getProviderId());
  }

  /** Assigns each piece of pieceMask a host that is not in hostIds, and writes it to hostIds. */
  List<StoredPiece> placePieces(int[] hostIds, long pieceMask) {
    long requiredCount =
        Arrays.stream(hostIds).filter(hostId -> hostId != 0).count() + Long.bitCount(pieceMask);
    if (targets.size() < requiredCount) {
      throw new IllegalStateException(
          "at least %d hosts must accept pieces, but %d do"
              .formatted(requiredCount, targets.size()));
    }
    List<StoredPiece> pieces = new ArrayList<>(Long.bitCount(pieceMask));
    for (long remainingMask = pieceMask; remainingMask != 0; remainingMask &= remainingMask - 1) {
      int pieceIndex = Long.numberOfTrailingZeros(remainingMask);
      HostStatus host = drawHost(hostIds);
      hostIds[pieceIndex] = host.getHostId();
      pieces.add(
          StoredPiece.newBuilder()
              .setPieceIndex(pieceIndex)
              .setHostId(host.getHostId())
              .setBootId(host.getBootId())
              .build());
    }
    return pieces;
  }

  private HostStatus drawHost(int[] hostIds) {
    for (int drawCount = 0; ; drawCount++) {
      HostStatus host = targets.get(ThreadLocalRandom.current().nextInt(targets.size()));
      boolean used = false;
      int providerPieceCount = 0;
      for (int hostId : hostIds) {
        used |= hostId == host.getHostId();
        if (hostId < providerIdsByHostId.length
            && providerIdsByHostId[hostId] == host.getProviderId()) {
          providerPieceCount++;
        }
      }
      if (!used
          && (providerPieceCount < providerCap
              || host.getProviderId() == 0
              || drawCount >= MAX_DRAWS_WITHIN_CAP)) {
        return host;
      }
    }
  }
}
