package io.wimbrel.metadata.raft;

import io.grpc.Status;
import io.grpc.StatusRuntimeException;
import io.wimbrel.protocol.config.Endpoint;
import io.wimbrel.protocol.rpc.RpcTransport;
import io.wimbrel.protocol.rpc.Rpcs;
import io.wimbrel.protocol.v1.RaftServiceGrpc;
import io.wimbrel.protocol.v1.RaftStatus;
import io.wimbrel.protocol.v1.RaftStatusRequest;
import io.wimbrel.protocol.v1.ReplicaStatus;
import java.util.Collection;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/**
 * The answers of metadata nodes to one status request.
 *
 * @param statuses in the order in which the nodes were listed
 * @param timedOutNodes the nodes that neither answered nor refused the connection
 */
record NodeStatuses(Map<Endpoint, RaftStatus> statuses, Set<Endpoint> timedOutNodes) {
  /** Asks the nodes in parallel. */
  static NodeStatuses queryNodes(
      RpcTransport transport, Collection<Endpoint> nodes, RaftStatusRequest request) {
    Map<Endpoint, CompletableFuture<RaftStatus>> calls = new LinkedHashMap<>();
    for (Endpoint node : nodes) {
      calls.put(
          node,
          GroupSurvey.callNode(transport, node, RaftServiceGrpc.getGetRaftStatusMethod(), request));
    }
    var answers = new NodeStatuses(new LinkedHashMap<>(), new HashSet<>());
    calls.forEach((node, call) -> {
      try {
        answers.statuses.put(node, Rpcs.await(call));
      } catch (StatusRuntimeException e) {
        if (e.getStatus().getCode() == Status.Code.DEADLINE_EXCEEDED) {
          answers.timedOutNodes.add(node);
        }
      }
    });
    return answers;
  }

  GroupSurvey selectGroup(int groupIndex) {
    Map<Endpoint, ReplicaStatus> replicas = new LinkedHashMap<>();
    statuses.forEach((node, status) ->
        status.getReplicasList().stream()
            .filter(replica -> replica.getGroupIndex() == groupIndex)
            .forEach(replica -> replicas.put(node, replica)));
    long placementVersion =
        statuses.values().stream().mapToLong(RaftStatus::getPlacementVersion).max().orElse(0);
    return new GroupSurvey(statuses.keySet(), timedOutNodes, replicas, placementVersion);
  }
}
