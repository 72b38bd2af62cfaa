package io.wimbrel.metadata;

import io.grpc.Status;
import io.grpc.stub.StreamObserver;
import io.wimbrel.metadata.backup.BackupTarget;
import io.wimbrel.metadata.backup.RevocationBackup;
import io.wimbrel.protocol.config.FeatureLevels;
import io.wimbrel.protocol.context.NodeContext;
import io.wimbrel.protocol.node.Node;
import io.wimbrel.protocol.node.PeriodicTask;
import io.wimbrel.protocol.node.ResourceStack;
import io.wimbrel.protocol.rpc.Rpcs;
import io.wimbrel.protocol.security.NodeIdentity;
import io.wimbrel.protocol.security.RevocationSet;
import io.wimbrel.protocol.v1.Empty;
import io.wimbrel.protocol.v1.NodeAccessServiceGrpc;
import io.wimbrel.protocol.v1.Peers;
import io.wimbrel.protocol.v1.RevocationDigest;
import io.wimbrel.protocol.v1.RevocationReceipt;
import io.wimbrel.protocol.v1.Revocations;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntSupplier;

/**
 * Serves the revocations that this node knows, and copies them to its data directory and the backup
 * target. It needs no Raft group, so a revoked leader cannot delay it. Thread-safe.
 */
final class NodeAccessService extends NodeAccessServiceGrpc.NodeAccessServiceImplBase {
  private static final Duration SAVE_INTERVAL = Duration.ofSeconds(1);
  private static final Duration BACKUP_INTERVAL = Duration.ofSeconds(10);

  private final NodeContext context;
  private final RevocationSet revocations;
  private final BackupTarget backupTarget;
  private final IntSupplier committedLevel;
  private long savedDigest;

  NodeAccessService(NodeContext context, BackupTarget backupTarget, IntSupplier committedLevel) {
    this.context = context;
    this.backupTarget = backupTarget;
    this.committedLevel = committedLevel;
    revocations = context.credentials().getRevocations();
  }

  /** Covers what this node learns from its peers, and a target that is replaced. */
  Node startCopying() {
    var tasks = new ResourceStack();
    tasks.addResource(PeriodicTask.start("revocation-file", SAVE_INTERVAL, this::saveChanges));
    tasks.addResource(
        PeriodicTask.start("revocation-backup", BACKUP_INTERVAL, this::backUpRevocations));
    return tasks;
  }

  @Override
  public void getRevocations(RevocationDigest request, StreamObserver<Revocations> observer) {
    observer.onNext(
        request.getDigest() == revocations.getDigest()
            ? Revocations.getDefaultInstance()
            : revocations.listRevocations());
    observer.onCompleted();
  }

  @Override
  public void addRevocations(Revocations request, StreamObserver<RevocationReceipt> observer) {
    Rpcs.respond(observer, () -> CompletableFuture.completedFuture(storeRevocations(request)));
  }

  private RevocationReceipt storeRevocations(Revocations request) {
    if (committedLevel.getAsInt() < FeatureLevels.LEVEL_4) {
      throw Status.FAILED_PRECONDITION
          .withDescription("a revocation needs feature level 4; upgrade every process first")
          .asRuntimeException();
    }
    revocations.addRevocations(request);
    if (!request.getRevocationsList().stream()
        .allMatch(revocation -> revocations.isRevoked(revocation.getName()))) {
      throw new IllegalArgumentException("this node's ca.pem lacks the authority that signed");
    }
    saveChanges();
    try {
      backUpRevocations();
      return RevocationReceipt.getDefaultInstance();
    } catch (UncheckedIOException e) {
      return RevocationReceipt.newBuilder().setBackupProblem(String.valueOf(e.getCause())).build();
    }
  }

  @Override
  public void listPeers(Empty request, StreamObserver<Peers> observer) {
    var peers = Peers.newBuilder();
    addPeer(peers, context.credentials().getTls().getIdentity(), context.listenAddress().host());
    context
        .transport()
        .getConnections()
        .listPeers()
        .forEach(peer -> addPeer(peers, peer.identity(), peer.host()));
    observer.onNext(peers.build());
    observer.onCompleted();
  }

  private static void addPeer(Peers.Builder peers, NodeIdentity identity, String host) {
    peers
        .addPeersBuilder()
        .setName(identity.name())
        .setRole(Objects.toString(identity.role(), ""))
        .setHost(host);
  }

  private synchronized void saveChanges() {
    long digest = revocations.getDigest();
    if (digest != savedDigest) {
      revocations.saveFile(context.dataDirectory());
      savedDigest = digest;
    }
  }

  private void backUpRevocations() {
    Revocations known = revocations.listRevocations();
    try {
      if (known.getRevocationsCount() > 0) {
        RevocationBackup.writeRevocations(backupTarget, known);
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
