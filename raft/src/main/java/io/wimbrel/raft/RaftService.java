package io.wimbrel.raft;

import io.grpc.Status;
import io.grpc.stub.ServerCallStreamObserver;
import io.grpc.stub.StreamObserver;
import io.wimbrel.protocol.rpc.ReplicaPlacement;
import io.wimbrel.protocol.rpc.Rpcs;
import io.wimbrel.protocol.v1.Empty;
import io.wimbrel.protocol.v1.ExportSnapshotRequest;
import io.wimbrel.protocol.v1.GroupRebuild;
import io.wimbrel.protocol.v1.LogBlock;
import io.wimbrel.protocol.v1.LogPosition;
import io.wimbrel.protocol.v1.LogRange;
import io.wimbrel.protocol.v1.PlacementRecord;
import io.wimbrel.protocol.v1.PlacementRequest;
import io.wimbrel.protocol.v1.RaftMessage;
import io.wimbrel.protocol.v1.RaftServiceGrpc;
import io.wimbrel.protocol.v1.RaftStatus;
import io.wimbrel.protocol.v1.RaftStatusRequest;
import io.wimbrel.protocol.v1.RaiseFenceRequest;
import io.wimbrel.protocol.v1.RebuildGroupRequest;
import io.wimbrel.protocol.v1.ReplicaStatus;
import io.wimbrel.protocol.v1.SnapshotBlock;
import io.wimbrel.protocol.v1.SuspendVoterRequest;
import io.wimbrel.protocol.v1.VerifyStateRequest;
import java.io.IOException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Consumer;

/** Routes the Raft RPCs of a node to its replicas. */
final class RaftService extends RaftServiceGrpc.RaftServiceImplBase {
  private final RaftRuntime runtime;
  private final Executor executor;

  RaftService(RaftRuntime runtime, Executor executor) {
    this.runtime = runtime;
    this.executor = executor;
  }

  @Override
  public void getRaftStatus(RaftStatusRequest request, StreamObserver<RaftStatus> observer) {
    Rpcs.respond(observer, () -> CompletableFuture.completedFuture(runtime.getStatus(request)));
  }

  @Override
  public void getPlacement(PlacementRequest request, StreamObserver<PlacementRecord> observer) {
    ReplicaPlacement placement = runtime.getPlacement();
    observer.onNext(
        placement.version() > request.getKnownVersion()
            ? placement.toRecord()
            : PlacementRecord.getDefaultInstance());
    observer.onCompleted();
  }

  @Override
  public void raiseFence(RaiseFenceRequest request, StreamObserver<Empty> observer) {
    updateReplica(
        request.getGroupIndex(),
        request.getReplicaId(),
        observer,
        replica -> replica.getFile().acceptPeerFence(request.getFence()));
  }

  @Override
  public void suspendVoter(SuspendVoterRequest request, StreamObserver<Empty> observer) {
    updateReplica(
        request.getGroupIndex(),
        request.getReplicaId(),
        observer,
        replica -> replica.suspendVoter(request.getVoterId()));
  }

  @Override
  public void verifyState(VerifyStateRequest request, StreamObserver<Empty> observer) {
    updateReplica(
        request.getGroupIndex(), request.getReplicaId(), observer, RaftReplica::verifyState);
  }

  @Override
  public void rebuildGroup(RebuildGroupRequest request, StreamObserver<Empty> observer) {
    updateReplica(
        request.getGroupIndex(),
        request.getReplicaId(),
        observer,
        replica -> {
          ReplicaStatus status = replica.getStatus(false);
          GroupRebuild rebuild = request.getRebuild();
          if (!ReplicaStatuses.isLogOpen(status) || ReplicaStatuses.followsLeader(status)) {
            throw Status.FAILED_PRECONDITION
                .withDescription(
                    "a rebuild needs an open log and no leader, but %s has phase %s and leader '%s'"
                        .formatted(status.getReplicaId(), status.getPhase(), status.getLeaderId()))
                .asRuntimeException();
          }
          replica.getFile().updateRecord(record -> record.setPendingRebuild(rebuild));
        });
  }

  private void updateReplica(
      int groupIndex,
      String replicaId,
      StreamObserver<Empty> observer,
      Consumer<RaftReplica<?>> update) {
    Rpcs.respond(
        observer,
        () -> {
          RaftReplica<?> replica = runtime.getReplica(groupIndex);
          if (!replica.getFile().getRecord().getReplicaId().equals(replicaId)) {
            throw replica.getGroup().createUnavailableError("its id is not " + replicaId);
          }
          update.accept(replica);
          return CompletableFuture.completedFuture(Empty.getDefaultInstance());
        });
  }

  @Override
  public void exportSnapshot(
      ExportSnapshotRequest request, StreamObserver<SnapshotBlock> observer) {
    try {
      SnapshotExporter.exportSnapshot(
          runtime.getReplica(request.getGroupIndex()),
          (ServerCallStreamObserver<SnapshotBlock>) observer);
      observer.onCompleted();
    } catch (IOException | RuntimeException e) {
      observer.onError(Rpcs.getStatus(e).asRuntimeException());
    }
  }

  @Override
  public void confirmLogIndex(LogRange request, StreamObserver<LogPosition> observer) {
    Rpcs.respond(
        observer,
        () -> {
          RaftReplica<?> replica = runtime.getReplica(request.getGroupIndex());
          LogExporter exporter = replica.getActiveNode().getLogExporter();
          return replica
              .awaitReadIndex()
              .thenApply(_ -> {
                exporter.recordProgress(request.getAfterIndex());
                return LogPosition.newBuilder().setIndex(exporter.getAppliedIndex()).build();
              });
        });
  }

  @Override
  public void readLog(LogRange request, StreamObserver<LogBlock> observer) {
    Rpcs.respond(
        observer,
        () -> {
          RaftReplica<?> replica = runtime.getReplica(request.getGroupIndex());
          if (!replica.isLeader()) {
            throw replica.getGroup().createUnavailableError("not the leader");
          }
          return CompletableFuture.completedFuture(
              replica.getActiveNode().getLogExporter().readBlock(request));
        });
  }

  @Override
  public StreamObserver<RaftMessage> exchangeMessages(StreamObserver<RaftMessage> responses) {
    // With a handler, gRPC discards responses to a cancelled stream instead of throwing.
    ((ServerCallStreamObserver<RaftMessage>) responses).setOnCancelHandler(() -> {});
    return new RequestStream(responses);
  }

  private final class RequestStream implements StreamObserver<RaftMessage> {
    private final StreamObserver<RaftMessage> responses;
    private boolean closed;

    RequestStream(StreamObserver<RaftMessage> responses) {
      this.responses = responses;
    }

    @Override
    public void onNext(RaftMessage request) {
      if (request.getType() == RaftMessage.Type.APPEND_ENTRIES) {
        handleRequest(request);
      } else {
        executor.execute(() -> handleRequest(request));
      }
    }

    @Override
    public synchronized void onError(Throwable error) {
      closed = true;
    }

    @Override
    public synchronized void onCompleted() {
      closed = true;
      responses.onCompleted();
    }

    private void handleRequest(RaftMessage request) {
      long requestId = request.getRequestId();
      try {
        RaftReplica<?> replica = runtime.getReplica(request.getGroupIndex());
        replica.handleRequest(
            RaftMessages.parseRequest(request),
            response -> {
              RaftMessage.Builder envelope = RaftMessages.wrapMessage(response);
              if (envelope.getType() == RaftMessage.Type.REQUEST_VOTE) {
                envelope.setAppendSilenceMs(replica.getAppendSilence().toMillis());
              }
              sendResponse(requestId, envelope);
            });
      } catch (RuntimeException e) {
        sendResponse(requestId, RaftMessages.wrapMessage(RaftMessages.createError(e.toString())));
      }
    }

    private synchronized void sendResponse(long requestId, RaftMessage.Builder envelope) {
      if (!closed) {
        responses.onNext(envelope.setRequestId(requestId).build());
      }
    }
  }
}
