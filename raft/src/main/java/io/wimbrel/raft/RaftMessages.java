package io.wimbrel.raft;

import com.alipay.sofa.jraft.error.RaftError;
import com.alipay.sofa.jraft.rpc.RpcRequests;
import com.alipay.sofa.jraft.rpc.RpcRequests.AppendEntriesRequest;
import com.alipay.sofa.jraft.rpc.RpcRequests.AppendEntriesResponse;
import com.alipay.sofa.jraft.rpc.RpcRequests.ErrorResponse;
import com.alipay.sofa.jraft.rpc.RpcRequests.InstallSnapshotRequest;
import com.alipay.sofa.jraft.rpc.RpcRequests.InstallSnapshotResponse;
import com.alipay.sofa.jraft.rpc.RpcRequests.RequestVoteRequest;
import com.alipay.sofa.jraft.rpc.RpcRequests.RequestVoteResponse;
import com.alipay.sofa.jraft.rpc.RpcRequests.TimeoutNowRequest;
import com.alipay.sofa.jraft.rpc.RpcRequests.TimeoutNowResponse;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.Message;
import io.wimbrel.protocol.v1.RaftMessage;

/** Converts between SOFAJRaft's messages and their envelope. */
final class RaftMessages {
  private RaftMessages() {}

  static RaftMessage.Type getType(Message message) {
    return switch (message) {
      case AppendEntriesRequest _, AppendEntriesResponse _ -> RaftMessage.Type.APPEND_ENTRIES;
      case RequestVoteRequest _, RequestVoteResponse _ -> RaftMessage.Type.REQUEST_VOTE;
      case InstallSnapshotRequest _, InstallSnapshotResponse _ -> RaftMessage.Type.INSTALL_SNAPSHOT;
      case TimeoutNowRequest _, TimeoutNowResponse _ -> RaftMessage.Type.TIMEOUT_NOW;
      case RpcRequests.GetFileRequest _, RpcRequests.GetFileResponse _ -> RaftMessage.Type.GET_FILE;
      default -> RaftMessage.Type.ERROR;
    };
  }

  /** Copies message, whose buffers the library reuses. */
  static RaftMessage.Builder wrapMessage(Message message) {
    return RaftMessage.newBuilder().setType(getType(message)).setPayload(message.toByteString());
  }

  static Message parseRequest(RaftMessage envelope) {
    return parsePayload(
        envelope,
        switch (envelope.getType()) {
          case APPEND_ENTRIES -> AppendEntriesRequest.getDefaultInstance();
          case REQUEST_VOTE -> RequestVoteRequest.getDefaultInstance();
          case INSTALL_SNAPSHOT -> InstallSnapshotRequest.getDefaultInstance();
          case TIMEOUT_NOW -> TimeoutNowRequest.getDefaultInstance();
          case GET_FILE -> RpcRequests.GetFileRequest.getDefaultInstance();
          case ERROR, UNRECOGNIZED -> ErrorResponse.getDefaultInstance();
        });
  }

  static Message parseResponse(RaftMessage envelope) {
    return parsePayload(
        envelope,
        switch (envelope.getType()) {
          case APPEND_ENTRIES -> AppendEntriesResponse.getDefaultInstance();
          case REQUEST_VOTE -> RequestVoteResponse.getDefaultInstance();
          case INSTALL_SNAPSHOT -> InstallSnapshotResponse.getDefaultInstance();
          case TIMEOUT_NOW -> TimeoutNowResponse.getDefaultInstance();
          case GET_FILE -> RpcRequests.GetFileResponse.getDefaultInstance();
          case ERROR, UNRECOGNIZED -> ErrorResponse.getDefaultInstance();
        });
  }

  static ErrorResponse createError(String message) {
    return ErrorResponse.newBuilder()
        .setErrorCode(RaftError.EHOSTDOWN.getNumber())
        .setErrorMsg(message)
        .build();
  }

  private static Message parsePayload(RaftMessage envelope, Message prototype) {
    try {
      return prototype.getParserForType().parseFrom(envelope.getPayload());
    } catch (InvalidProtocolBufferException e) {
      throw new IllegalArgumentException(
          "invalid payload for Raft message type " + envelope.getType(), e);
    }
  }
}
