package io.wimbrel.transfer.fleet;

import io.wimbrel.protocol.v1.PieceReport;
import java.util.List;

/**
 * Sends observations to the metadata service, without blocking and without a delivery guarantee.
 */
public interface EvidenceReporter {
  void reportSuspectHosts(List<Integer> hostIds);

  void reportPieces(int shardId, List<PieceReport> reports);
}
