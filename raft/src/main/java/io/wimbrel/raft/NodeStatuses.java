package io.wimbrel.raft;

import io.wimbrel.protocol.config.Endpoint;
import io.wimbrel.protocol.rpc.NodeResponses;
import io.wimbrel.protocol.rpc.RpcTransport;
import io.wimbrel.protocol.v1.RaftServiceGrpc;
import io.wimbrel.protocol.v1.RaftStatus;
import io.wimbrel.protocol.v1.RaftStatusRequest;
import io.wimbrel.protocol.v1.ReplicaStatus;
import java.time.Duration;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Set;

/**
 * The answers of metadata nodes to one status request.
 *
 * @param statuses in the order in which the nodes were listed
 * @param timedOutNodes the nodes that neither answered nor refused the connection
 * @param refusingNodes the nodes that refused the connection
 */
record NodeStatuses(
    Map<Endpoint, RaftStatus> statuses, Set<Endpoint> timedOutNodes, Set<Endpoint> refusingNodes) {
  /** Asks the nodes in parallel. */
  static NodeStatuses queryNodes(
      RpcTransport transport, Collection<Endpoint> nodes, RaftStatusRequest request) {
    return queryNodes(transport, nodes, request, GroupSurvey.RPC_TIMEOUT);
  }

  static NodeStatuses queryNodes(
      RpcTransport transport,
      Collection<Endpoint> nodes,
      RaftStatusRequest request,
      Duration timeout) {
    var answers =
        NodeResponses.callNodes(
            transport, nodes, RaftServiceGrpc.getGetRaftStatusMethod(), request, timeout);
    return new NodeStatuses(answers.responses(), answers.timedOutNodes(), answers.refusingNodes());
  }

  GroupSurvey selectGroup(int groupIndex) {
    Map<Endpoint, ReplicaStatus> replicas = new LinkedHashMap<>();
    statuses.forEach((node, status) ->
        status.getReplicasList().stream()
            .filter(replica -> replica.getGroupIndex() == groupIndex)
            .forEach(replica -> replicas.put(node, replica)));
    long placementVersion =
        statuses.values().stream().mapToLong(RaftStatus::getPlacementVersion).max().orElse(0);
    return new GroupSurvey(
        statuses.keySet(), timedOutNodes, refusingNodes, replicas, placementVersion);
  }
}
