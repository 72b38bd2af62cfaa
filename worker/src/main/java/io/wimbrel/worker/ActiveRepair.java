package io.wimbrel.worker;

import static java.util.Objects.requireNonNull;

import io.wimbrel.protocol.v1.Grant;
import io.wimbrel.protocol.v1.GrantResult;
import io.wimbrel.protocol.v1.RepairCommit;
import io.wimbrel.transfer.RepairRequest;
import java.util.concurrent.Future;
import org.jspecify.annotations.Nullable;

/** One grant, from its receipt to the state FINISHED. Confined to the worker's thread. */
final class ActiveRepair {
  final long term;
  final Grant grant;

  /** The chunk was at risk when it was granted. */
  final boolean urgent;

  /** When the poll that received the grant was sent. */
  final long requestedNanos;

  final GrantResult.Builder result;
  long reservedBytes;

  /** When the transfer began. */
  long begunNanos;

  /** When the transfer began or last sent a commit. The lease expires a timeout later. */
  long progressNanos;

  long backoffEndNanos;

  /** False for a recoding, and if the shard's build has no lease table. */
  boolean leased;

  /** Confirmed pieces that the running transfer has reported, and no commit has carried. */
  @Nullable RepairCommit unsentCommit;

  /** The pieces of the last commit that was sent during the transfer. */
  int sentPieceCount;

  /** The shard has recorded a piece of this grant. */
  boolean committed;

  @Nullable RepairRequest request;
  @Nullable Future<?> transfer;

  private RepairState state = RepairState.BEGINNING;

  ActiveRepair(long term, Grant grant, boolean urgent, long requestedNanos) {
    this.term = term;
    this.grant = grant;
    this.urgent = urgent;
    this.requestedNanos = requestedNanos;
    result = GrantResult.newBuilder().setTerm(term).setGrantId(grant.getGrantId());
  }

  RepairState getState() {
    return state;
  }

  void changeState(RepairState next) {
    if (!state.allowsTransition(next)) {
      throw new IllegalStateException(
          "grant %d of term %d cannot change from %s to %s"
              .formatted(grant.getGrantId(), term, state, next));
    }
    state = next;
  }

  /** The transfer must have begun. */
  RepairRequest getRequest() {
    return requireNonNull(request);
  }
}
