package io.wimbrel.admin.query;

import com.google.common.collect.SortedSetMultimap;
import com.google.common.collect.TreeMultimap;
import io.wimbrel.protocol.config.Endpoint;
import io.wimbrel.protocol.context.NodeContext;
import io.wimbrel.protocol.rpc.NodeResponses;
import io.wimbrel.protocol.security.CredentialBundles;
import io.wimbrel.protocol.security.RevocationSet;
import io.wimbrel.protocol.v1.Empty;
import io.wimbrel.protocol.v1.NodeAccessServiceGrpc;
import io.wimbrel.protocol.v1.Peer;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Lists the node certificates that are issued, in use or revoked. */
public final class NodeQuery {
  private static final Duration TIMEOUT = Duration.ofSeconds(3);

  /**
   * One certificate name.
   *
   * @param role empty for the shared certificate, or if it is unknown
   * @param state revoked, connected (to a metadata node) or disconnected
   * @param hosts the machines that are connected with the certificate
   * @param expiresAt null if this credentials directory did not issue the certificate
   */
  public record Row(
      String name, String role, String state, List<String> hosts, @Nullable Instant expiresAt) {}

  public record Result(List<Row> nodes, List<Endpoint> unreachableMetadataNodes) {
    public Optional<Row> findNode(String name) {
      return nodes.stream().filter(node -> node.name().equals(name)).findFirst();
    }
  }

  private NodeQuery() {}

  public static Result listNodes(NodeContext context) {
    Map<String, String> rolesByName = new TreeMap<>();
    Map<String, Instant> expiryTimesByName = new HashMap<>();
    for (var certificate :
        new CredentialBundles(Path.of(context.config().credentialsDirectory()))
            .listCertificates()) {
      String name = certificate.identity().name();
      rolesByName.put(name, Objects.toString(certificate.identity().role(), ""));
      expiryTimesByName.put(name, certificate.expiryTime());
    }
    List<Endpoint> members = context.metadata().getPlacementCache().refreshPlacement().nodes();
    var peersByMember =
        NodeResponses.callNodes(
                context.transport(),
                members,
                NodeAccessServiceGrpc.getListPeersMethod(),
                Empty.getDefaultInstance(),
                TIMEOUT)
            .responses();
    SortedSetMultimap<String, String> hostsByName = TreeMultimap.create();
    for (var peers : peersByMember.values()) {
      for (Peer peer : peers.getPeersList()) {
        rolesByName.putIfAbsent(peer.getName(), peer.getRole());
        hostsByName.put(peer.getName(), peer.getHost());
      }
    }
    RevocationSet revocations = context.credentials().getRevocations();
    revocations
        .listRevocations()
        .getRevocationsList()
        .forEach(revocation -> rolesByName.putIfAbsent(revocation.getName(), ""));
    return new Result(
        rolesByName.entrySet().stream()
            .map(entry -> {
              String name = entry.getKey();
              String connection = hostsByName.containsKey(name) ? "connected" : "disconnected";
              return new Row(
                  name,
                  entry.getValue(),
                  revocations.isRevoked(name) ? "revoked" : connection,
                  List.copyOf(hostsByName.get(name)),
                  expiryTimesByName.get(name));
            })
            .toList(),
        members.stream().filter(member -> !peersByMember.containsKey(member)).toList());
  }
}
