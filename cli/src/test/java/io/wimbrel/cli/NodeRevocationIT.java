package io.wimbrel.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import io.wimbrel.protocol.config.Endpoint;
import io.wimbrel.protocol.context.NodeContext;
import io.wimbrel.protocol.node.Role;
import io.wimbrel.protocol.rpc.Rpcs;
import io.wimbrel.protocol.security.Secrets;
import io.wimbrel.protocol.security.SharedCredentials;
import io.wimbrel.protocol.v1.Empty;
import io.wimbrel.protocol.v1.MetadataNodeServiceGrpc;
import io.wimbrel.protocol.v1.SchedulerServiceGrpc;
import io.wimbrel.raft.ReplicaListing;
import io.wimbrel.testkit.cluster.ClusterOptions;
import io.wimbrel.testkit.cluster.LocalCluster;
import io.wimbrel.testkit.cluster.NodeSpec;
import io.wimbrel.testkit.util.FileTrees;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class NodeRevocationIT {
  private static final Duration TIMEOUT = Duration.ofMinutes(2);

  @AutoClose private LocalCluster cluster;

  @Test
  void locksOutSharedCertificateAndLeader(@TempDir Path directory) throws Exception {
    cluster =
        LocalCluster.startTemporary(
            directory.resolve("cluster"),
            new ClusterOptions()
                .withHostCount(30)
                .withProcessCount(Role.HOST, 1)
                .withProcessCount(Role.SCHEDULER, 1)
                .withProcessCount(Role.WORKER, 1)
                .withConfig("shard_count", 1)
                .withConfig("piece_bytes", 1024)
                .withShortLifetime());
    byte[] expectedContent = Secrets.generateBytes(10_000);
    cluster.getDefaultBucket().putObject("saved", expectedContent);
    runCommand("node", "revoke", "wroker-0").assertFailure(2, "no certificate named 'wroker-0'");

    revokeSharedCertificate(directory.resolve("shared"));
    revokeLeader();

    await()
        .atMost(TIMEOUT)
        .ignoreExceptions()
        .untilAsserted(() -> cluster.getDefaultBucket().putObject("new", expectedContent));
    assertThat(cluster.getDefaultBucket().getObject("saved")).isEqualTo(expectedContent);
    assertThat(runCommand("actions").output()).contains("node revoke shared");
  }

  /** Its holder keeps its connections open and ignores the revocation. */
  private void revokeSharedCertificate(Path sharedDirectory) throws Exception {
    Path credentials = Path.of(cluster.getClient().getConfig().credentialsDirectory());
    FileTrees.copyTree(credentials, sharedDirectory);
    SharedCredentials.writeSharedCertificate(credentials, sharedDirectory);
    List<NodeSpec> servers =
        cluster.getProcesses().listNodes().stream()
            .filter(node -> node.role() == Role.METADATA || node.role() == Role.SCHEDULER)
            .toList();
    try (var holder =
        NodeContext.openClient(
            cluster.getClient().getConfig().withCredentialsDirectory(sharedDirectory))) {
      servers.forEach(node ->
          await().atMost(TIMEOUT).ignoreExceptions().untilAsserted(() -> callNode(holder, node)));
      await()
          .atMost(TIMEOUT)
          .untilAsserted(() -> assertThat(runCommand("node", "list").output()).contains("shared"));
      runCommand("node", "revoke", "shared").assertFailure(1, "still use the shared certificate");

      runCommand("node", "revoke", "shared", "--force").assertSuccess();

      for (NodeSpec node : servers) {
        await()
            .atMost(TIMEOUT)
            .untilAsserted(() ->
                assertThatThrownBy(() -> callNode(holder, node))
                    .hasMessageContaining("the shared certificate is revoked"));
      }
    }
  }

  private void revokeLeader() {
    List<NodeSpec> nodes = cluster.getProcesses().listNodes(Role.METADATA);
    Endpoint leaderAddress =
        await()
            .atMost(TIMEOUT)
            .until(
                () ->
                    ReplicaListing.queryReplicas(cluster.getClient().getContext())
                        .replicas()
                        .stream()
                        .filter(row -> row.groupIndex() == 0 && row.role().equals("leader"))
                        .toList(),
                leaders -> leaders.size() == 1)
            .getFirst()
            .node();
    NodeSpec leader =
        nodes.stream().filter(node -> node.toEndpoint().equals(leaderAddress)).findAny().get();
    List<NodeSpec> follower = nodes.stream().filter(node -> !node.equals(leader)).limit(1).toList();
    cluster.getProcesses().stopNodes(follower);
    runCommand("node", "revoke", leader.name()).assertFailure(1, "no majority of running voters");
    cluster.getProcesses().startNodes(follower);
    runCommand("metadata", "status", "--wait-s=120").assertSuccess();

    // A saturated machine can make a voter miss the command's survey.
    await()
        .atMost(TIMEOUT)
        .untilAsserted(() -> runCommand("node", "revoke", leader.name()).assertSuccess());

    await().atMost(TIMEOUT).until(() -> !cluster.getProcesses().isRunning(leader));
    assertThat(runCommand("node", "list").output())
        .containsPattern(leader.name() + " +metadata +revoked");
  }

  private static void callNode(NodeContext caller, NodeSpec node) {
    var channel = caller.transport().getChannel(node.toEndpoint(), node.role());
    Empty request = Empty.getDefaultInstance();
    if (node.role() == Role.SCHEDULER) {
      Rpcs.await(
          Rpcs.callUnary(
              channel, SchedulerServiceGrpc.getGetSchedulerStatusMethod(), request, TIMEOUT));
    } else {
      Rpcs.await(
          Rpcs.callUnary(channel, MetadataNodeServiceGrpc.getListAlertsMethod(), request, TIMEOUT));
    }
  }

  private CommandResult runCommand(Object... arguments) {
    return CommandResult.runOnCluster(cluster, arguments);
  }
}
