package io.wimbrel.raft;

import io.grpc.MethodDescriptor;
import io.wimbrel.protocol.config.Endpoint;
import io.wimbrel.protocol.node.Role;
import io.wimbrel.protocol.rpc.RpcTransport;
import io.wimbrel.protocol.rpc.Rpcs;
import io.wimbrel.protocol.v1.Empty;
import io.wimbrel.protocol.v1.RaftStatusRequest;
import io.wimbrel.protocol.v1.ReplicaStatus;
import java.time.Duration;
import java.util.Collection;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/**
 * The answers of metadata nodes about one group.
 *
 * @param respondents the nodes that answered, with or without a replica
 * @param timedOutNodes the nodes that neither answered nor refused the connection
 * @param refusingNodes the nodes that refused the connection
 * @param replicas the replicas by node, in the order in which the nodes were listed
 * @param placementVersion the highest placement version among the respondents
 */
record GroupSurvey(
    Set<Endpoint> respondents,
    Set<Endpoint> timedOutNodes,
    Set<Endpoint> refusingNodes,
    Map<Endpoint, ReplicaStatus> replicas,
    long placementVersion) {
  static final Duration RPC_TIMEOUT = Duration.ofSeconds(3);

  /** Asks the nodes in parallel. Reported log positions are synced. */
  static GroupSurvey queryNodes(
      RpcTransport transport, Collection<Endpoint> nodes, int groupIndex) {
    var request = RaftStatusRequest.newBuilder().setGroupIndex(groupIndex).setSyncLog(true).build();

    return NodeStatuses.queryNodes(transport, nodes, request).selectGroup(groupIndex);
  }

  /** Asks the nodes, and any voters that their answers add. */
  static GroupSurvey queryNodesAndVoters(
      RpcTransport transport, Collection<Endpoint> initialNodes, int groupIndex) {
    Set<Endpoint> nodes = new LinkedHashSet<>(initialNodes);
    GroupSurvey survey;
    do {
      survey = queryNodes(transport, nodes, groupIndex);
    } while (nodes.addAll(survey.listVoterNodes()));
    return survey;
  }

  /** Calls every open replica, and throws unless all succeed. */
  <Q> void callOpenReplicas(
      RpcTransport transport,
      MethodDescriptor<Q, Empty> method,
      Function<String, Q> requestByReplicaId) {
    listOpenReplicas().stream()
        .map(ReplicaStatus::getReplicaId)
        .map(id ->
            callNode(
                transport, ReplicaStatuses.getAddress(id), method, requestByReplicaId.apply(id)))
        .toList()
        .forEach(Rpcs::await);
  }

  static <Q, R> CompletableFuture<R> callNode(
      RpcTransport transport, Endpoint node, MethodDescriptor<Q, R> method, Q request) {
    return callNode(transport, node, method, request, RPC_TIMEOUT);
  }

  static <Q, R> CompletableFuture<R> callNode(
      RpcTransport transport,
      Endpoint node,
      MethodDescriptor<Q, R> method,
      Q request,
      Duration timeout) {
    return Rpcs.callUnary(transport.getChannel(node, Role.METADATA), method, request, timeout);
  }

  /** Ignores a leader that has lost its majority and has not stepped down yet. */
  Optional<ReplicaStatus> findLeader() {
    return listLeaders().stream().findFirst();
  }

  /** Returns the leaders that a majority of their voters follows; several only after a rebuild. */
  List<ReplicaStatus> listLeaders() {
    return replicas.values().stream()
        .filter(ReplicaStatus::getLeader)
        .filter(leader -> 2 * countFollowingVoters(leader) > leader.getVoterIdsCount())
        .toList();
  }

  private long countFollowingVoters(ReplicaStatus leader) {
    return replicas.values().stream()
        .filter(replica ->
            replica.getLeaderId().equals(leader.getReplicaId())
                && leader.getVoterIdsList().contains(replica.getReplicaId()))
        .count();
  }

  /** Returns the nodes of the voters that the most advanced log names. */
  List<Endpoint> listVoterNodes() {
    return listVoterIds().stream().map(ReplicaStatuses::getAddress).distinct().toList();
  }

  /** Returns the voters of the most advanced log that can be elected, and are not corrupt. */
  List<ReplicaStatus> listIntactVoters() {
    List<String> voterIds = listVoterIds();
    return replicas.values().stream()
        .filter(replica ->
            replica.getPhase() == ReplicaStatus.Phase.ACTIVE
                && !replica.getStateCorrupt()
                && StartupRules.reachesFence(replica.getFence(), replica.getLastPosition())
                && voterIds.contains(replica.getReplicaId()))
        .toList();
  }

  /** Returns whether an intact voter leads, and needs no corrupt one in any configuration. */
  boolean hasIntactMajority() {
    List<String> intactIds = listIntactVoters().stream().map(ReplicaStatus::getReplicaId).toList();
    return findLeader()
        .filter(leader -> intactIds.contains(leader.getReplicaId()))
        .filter(leader ->
            ReplicaStatuses.listConfigurations(leader).stream()
                .allMatch(ids -> 2 * ids.stream().filter(intactIds::contains).count() > ids.size()))
        .isPresent();
  }

  /** Returns the voters that the most advanced log names. */
  List<String> listVoterIds() {
    return ReplicaStatuses.findMostAdvanced(listOpenReplicas()).stream()
        .flatMap(replica -> replica.getVoterIdsList().stream())
        .toList();
  }

  boolean hasPhase(Endpoint node, ReplicaStatus.Phase phase) {
    ReplicaStatus replica = replicas.get(node);
    return replica != null && replica.getPhase() == phase;
  }

  List<ReplicaStatus> listOpenReplicas() {
    return replicas.values().stream().filter(ReplicaStatuses::isLogOpen).toList();
  }
}
