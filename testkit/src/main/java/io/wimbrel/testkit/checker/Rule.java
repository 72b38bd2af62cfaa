package io.wimbrel.testkit.checker;

import java.util.Locale;

/** A property that a passing history has: the six guarantees, then the other conditions. */
enum Rule {
  /**
   * Violated by a saved chunk with too few confirmed distinct hosts, a recorded piece that no host
   * confirmed, a successful write without a commit during the request, a commit without a request
   * of its own, the removal of a saved file's chunk, or a read error while enough valid pieces, the
   * gateway and the metadata were reachable throughout its last 60 s. Checked per saved chunk,
   * loaded file and request.
   */
  DURABLE_UPLOAD,
  /**
   * Violated by content that was never written, or was not the committed version at any time during
   * the read. Checked per answered read.
   */
  EXACT_READ,
  /**
   * Violated by a commit of an unconfirmed or collected piece, the replacement of a live piece that
   * has no reason to move, two pieces on one host, or the deletion of a referenced piece. Checked
   * per replaced or deleted piece.
   */
  SAFE_REPLACEMENT,
  /**
   * Violated by a start with an inversion above 60 s, or by a worker that accepts a grant from a
   * superseded leader or one older than 10 s. Checked per start.
   */
  PRIORITY_ORDER,
  /** Violated by more than 1,000 entries and reservations. Checked per reservation and refill. */
  BOUNDED_QUEUE,
  /**
   * Violated by more than 4 repair reads per committed repair, over the whole run. The caller names
   * the purpose of a read, so a mislabelled one shows only in metadata_reads.
   */
  BOUNDED_READS,
  /**
   * Violated by a recoverable chunk that ends with too few valid pieces on hosts that answer or
   * will return.
   */
  NO_LOSS,
  /**
   * Violated by 30 s without a repair commit while unblocked chunks waited, and every shard, a
   * scheduler and a worker were reachable; or by 60 s of that for one chunk or shard that had no
   * other to wait for. Checked four times per second.
   */
  NO_STALL,
  /**
   * Violated by a failed PUT or DELETE while the gateway and the metadata were reachable throughout
   * (for a DELETE, its last 60 s), and for a PUT total_pieces hosts had space and no fault, of
   * which data_pieces are outside any one provider if uploads require that. Checked per write.
   */
  WRITE_AVAILABILITY,
  /**
   * Violated by the status "safe" although a chunk was below min_upload_pieces: for 2 s by its
   * recorded health, or without the hosts that had not answered for 10 s. Silent damage does not
   * count. Checked per such status.
   */
  STATUS_ACCURACY,
  /** No sequence number, log entry, response, read counter or end marker is missing. */
  COMPLETE_HISTORY,
  /**
   * Replicas applied the same entries; the scheduler, the worker and the shard all show each grant,
   * outcome and commit; and unless a fault can delay it, no shard report misses a commit older than
   * 10 s.
   *
   * <p>A report may omit a chunk that only awaits a move, because no event shows its postponement.
   */
  CONSISTENT_HISTORY;

  boolean isGuarantee() {
    return compareTo(BOUNDED_READS) <= 0;
  }

  String getKey() {
    return name().toLowerCase(Locale.ROOT);
  }
}
