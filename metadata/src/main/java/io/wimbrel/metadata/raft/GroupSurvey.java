package io.wimbrel.metadata.raft;

import io.grpc.MethodDescriptor;
import io.wimbrel.protocol.config.Endpoint;
import io.wimbrel.protocol.node.Role;
import io.wimbrel.protocol.rpc.RpcTransport;
import io.wimbrel.protocol.rpc.Rpcs;
import io.wimbrel.protocol.v1.RaftServiceGrpc;
import io.wimbrel.protocol.v1.RaftStatus;
import io.wimbrel.protocol.v1.RaftStatusRequest;
import io.wimbrel.protocol.v1.ReplicaStatus;
import java.time.Duration;
import java.util.Collection;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/**
 * The answers of metadata nodes about one group.
 *
 * @param respondents the nodes that answered, with or without a replica
 * @param replicas the replicas by node, in the order in which the nodes were listed
 */
record GroupSurvey(Set<Endpoint> respondents, Map<Endpoint, ReplicaStatus> replicas) {
  private static final Duration RPC_TIMEOUT = Duration.ofSeconds(3);

  /** Asks the nodes in parallel. Reported log positions are synced. */
  static GroupSurvey queryNodes(
      RpcTransport transport, Collection<Endpoint> nodes, int groupIndex) {
    var request = RaftStatusRequest.newBuilder().setGroupIndex(groupIndex).setSyncLog(true).build();
    Map<Endpoint, CompletableFuture<Optional<RaftStatus>>> calls = new LinkedHashMap<>();
    for (Endpoint node : nodes) {
      calls.computeIfAbsent(
          node,
          _ ->
              callNode(transport, node, RaftServiceGrpc.getGetRaftStatusMethod(), request)
                  .handle((status, _) -> Optional.ofNullable(status)));
    }
    var survey = new GroupSurvey(new HashSet<>(), new LinkedHashMap<>());
    calls.forEach((node, call) ->
        call.join()
            .ifPresent(status -> {
              survey.respondents.add(node);
              status.getReplicasList().forEach(replica -> survey.replicas.put(node, replica));
            }));
    return survey;
  }

  static <Q, R> CompletableFuture<R> callNode(
      RpcTransport transport, Endpoint node, MethodDescriptor<Q, R> method, Q request) {
    return Rpcs.callUnary(transport.getChannel(node, Role.METADATA), method, request, RPC_TIMEOUT);
  }

  List<ReplicaStatus> listOpenReplicas() {
    return replicas.values().stream().filter(ReplicaStatuses::isLogOpen).toList();
  }
}
