package io.wimbrel.raft;

import com.alipay.sofa.jraft.core.NodeImpl;
import com.alipay.sofa.jraft.rpc.RpcRequestClosure;
import com.alipay.sofa.jraft.rpc.RpcRequests;
import com.alipay.sofa.jraft.rpc.RpcRequests.AppendEntriesRequest;
import com.alipay.sofa.jraft.rpc.RpcRequests.AppendEntriesResponse;
import com.alipay.sofa.jraft.rpc.RpcRequests.InstallSnapshotRequest;
import com.alipay.sofa.jraft.rpc.RpcRequests.InstallSnapshotResponse;
import com.alipay.sofa.jraft.rpc.RpcRequests.RequestVoteRequest;
import com.alipay.sofa.jraft.rpc.RpcRequests.RequestVoteResponse;
import com.alipay.sofa.jraft.rpc.RpcRequests.TimeoutNowRequest;
import com.alipay.sofa.jraft.storage.FileService;
import com.google.protobuf.Message;
import io.wimbrel.protocol.v1.LogPosition;
import io.wimbrel.protocol.v1.RaftFence;
import io.wimbrel.protocol.v1.ReplicaRecord;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Checks one incoming Raft request against the replica's id and fence, and then delivers it. */
final class FencedRequest extends RpcRequestClosure {
  private final NodeImpl node;
  private final ReplicaRecord record;
  private final Consumer<Message> responder;

  FencedRequest(NodeImpl node, ReplicaRecord record, Consumer<Message> responder) {
    super(null);
    this.node = node;
    this.record = record;
    this.responder = responder;
  }

  @Override
  public void sendResponse(Message response) {
    responder.accept(response);
  }

  void handleRequest(Message message) {
    Message response =
        switch (message) {
          case AppendEntriesRequest request when isRecipient(request.getPeerId()) ->
              handleAppend(request);
          case RequestVoteRequest request when isRecipient(request.getPeerId()) ->
              handleVote(request);
          case InstallSnapshotRequest request when isRecipient(request.getPeerId()) ->
              handleSnapshot(request);
          case TimeoutNowRequest request when isRecipient(request.getPeerId()) ->
              node.handleTimeoutNowRequest(request, this);
          case RpcRequests.GetFileRequest request ->
              FileService.getInstance().handleGetFile(request, this);
          default ->
              RaftMessages.createError("the replica at this address is " + record.getReplicaId());
        };
    // Null means that the library calls sendResponse itself.
    if (response != null) {
      sendResponse(response);
    }
  }

  /** A replica must not vote or acknowledge entries under the id of the disk that it replaces. */
  private boolean isRecipient(String replicaId) {
    return replicaId.equals(record.getReplicaId());
  }

  private @Nullable Message handleAppend(AppendEntriesRequest request) {
    long fenceTerm = record.getFence().getTerm();
    return request.getTerm() < fenceTerm
        ? AppendEntriesResponse.newBuilder().setTerm(fenceTerm).setSuccess(false).build()
        : node.handleAppendEntriesRequest(request, this);
  }

  private @Nullable Message handleSnapshot(InstallSnapshotRequest request) {
    long fenceTerm = record.getFence().getTerm();
    return request.getTerm() < fenceTerm
        ? InstallSnapshotResponse.newBuilder().setTerm(fenceTerm).setSuccess(false).build()
        : node.handleInstallSnapshot(request, this);
  }

  private Message handleVote(RequestVoteRequest request) {
    RaftFence fence = record.getFence();
    LogPosition position =
        ReplicaStatuses.createPosition(request.getLastLogTerm(), request.getLastLogIndex());
    if (!StartupRules.allowsVote(fence, request.getTerm(), position)) {
      return RequestVoteResponse.newBuilder().setTerm(fence.getTerm()).setGranted(false).build();
    }
    return request.getPreVote()
        ? node.handlePreVoteRequest(request)
        : node.handleRequestVoteRequest(request);
  }
}
