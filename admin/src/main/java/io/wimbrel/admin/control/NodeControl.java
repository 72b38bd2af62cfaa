package io.wimbrel.admin.control;

import io.wimbrel.admin.query.ClusterAccess;
import io.wimbrel.admin.query.NodeQuery;
import io.wimbrel.protocol.config.Endpoint;
import io.wimbrel.protocol.context.NodeContext;
import io.wimbrel.protocol.node.Role;
import io.wimbrel.protocol.rpc.NodeResponses;
import io.wimbrel.protocol.security.CertificateAuthority;
import io.wimbrel.protocol.security.NodeIdentity;
import io.wimbrel.protocol.security.RevocationSet;
import io.wimbrel.protocol.v1.NodeAccessServiceGrpc;
import io.wimbrel.protocol.v1.RevocationReceipt;
import io.wimbrel.protocol.v1.Revocations;
import io.wimbrel.raft.QuorumCheck;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Collection;
import java.util.List;
import java.util.Optional;

/** Revokes node certificates. */
public final class NodeControl {
  /** Longer than a metadata node waits for the backup target. */
  private static final Duration TIMEOUT = Duration.ofSeconds(15);

  private NodeControl() {}

  /**
   * Returns once a majority of the metadata nodes and the backup target have the revocations. Even
   * after a refusal, context no longer connects to the named nodes.
   *
   * @param force whether to skip the checks against a mistyped name and against an outage
   */
  public static void revokeNodes(NodeContext context, List<String> names, boolean force) {
    Path directory = Path.of(context.config().credentialsDirectory());
    var authority = CertificateAuthority.openAuthority(directory);
    var request = Revocations.newBuilder();
    for (String name : names) {
      NodeIdentity.checkName(name);
      if (name.equals(context.credentials().getTls().getIdentity().name())) {
        throw new IllegalArgumentException(
            "'%s' is this command's own certificate; replace it first with 'wimbrel node issue NAME --role admin --output-dir %s'"
                .formatted(name, directory));
      }
      request.addRevocations(authority.signRevocation(name));
    }
    RevocationSet revocations = context.credentials().getRevocations();
    NodeQuery.Result listing = NodeQuery.listNodes(context);
    boolean needsQuorumCheck = false;
    for (String name : names) {
      if (!force && !revocations.isRevoked(name)) {
        needsQuorumCheck |= checkRevocable(listing, name);
      }
    }
    // From here on the named nodes are unreachable, as they will be for their peers.
    revocations.addRevocations(request.build());
    if (needsQuorumCheck) {
      requireQuorums(context, names);
    }
    publishRevocations(context, request.build(), directory);
    ActionLog.recordAction(new ClusterAccess(context), "node revoke " + String.join(" ", names));
  }

  /**
   * Throws for an unknown name, and for the shared certificate while it is in use. Returns whether
   * a metadata node may have the certificate.
   */
  private static boolean checkRevocable(NodeQuery.Result listing, String name) {
    Optional<NodeQuery.Row> node = listing.findNode(name);
    if (name.equals(NodeIdentity.SHARED.name())) {
      List<String> hosts = node.map(NodeQuery.Row::hosts).orElse(List.of());
      if (!hosts.isEmpty()) {
        throw new IllegalStateException(
            "processes on %s still use the shared certificate; give each its own, or pass --force to lock them out"
                .formatted(hosts));
      }
      return true;
    } else if (node.isEmpty()) {
      throw new IllegalArgumentException(
          "no certificate named '%s' is issued or connected; see 'wimbrel node list', or pass --force"
              .formatted(name));
    }
    return node.get().role().equals(Role.METADATA.toString());
  }

  private static void requireQuorums(NodeContext context, List<String> names) {
    List<String> groups = QuorumCheck.listGroupsWithoutQuorum(context);
    if (!groups.isEmpty()) {
      throw new IllegalStateException(
          "without %s, the groups %s would have no majority of running voters; start the other metadata nodes or retire these first, or pass --force and then run 'wimbrel metadata recover'"
              .formatted(names, groups));
    }
  }

  private static void publishRevocations(NodeContext context, Revocations request, Path directory) {
    List<Endpoint> members = context.metadata().getPlacement().nodes();
    NodeResponses<RevocationReceipt> answers =
        NodeResponses.callNodes(
            context.transport(),
            members,
            NodeAccessServiceGrpc.getAddRevocationsMethod(),
            request,
            TIMEOUT);
    Collection<RevocationReceipt> receipts = answers.responses().values();
    if (receipts.isEmpty()) {
      throw new IllegalStateException(
          "none of the metadata nodes %s confirmed the revocation: %s"
              .formatted(
                  members,
                  answers.failedNodes().values().stream()
                      .map(status -> String.valueOf(status.getDescription()))
                      .findFirst()
                      .orElse("they are unreachable")));
    }
    context.credentials().getRevocations().saveFile(directory);
    if (2 * receipts.size() <= members.size()) {
      throw new IllegalStateException(
          "only %s of the metadata nodes %s enforce the revocation; the others will once they reach one of those"
              .formatted(answers.responses().keySet(), members));
    } else if (receipts.stream().noneMatch(receipt -> receipt.getBackupProblem().isEmpty())) {
      throw new IllegalStateException(
          "the revocation is in force, but a restore could revert it: %s. It is stored without another command once the target is usable"
              .formatted(receipts.iterator().next().getBackupProblem()));
    }
  }
}
