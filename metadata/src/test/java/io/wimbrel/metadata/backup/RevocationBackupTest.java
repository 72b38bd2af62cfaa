package io.wimbrel.metadata.backup;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.wimbrel.protocol.file.DurableFiles;
import io.wimbrel.protocol.security.CertificateAuthority;
import io.wimbrel.protocol.v1.NodeAccessServiceGrpc;
import io.wimbrel.protocol.v1.Revocation;
import io.wimbrel.protocol.v1.RevocationDigest;
import io.wimbrel.protocol.v1.RevocationReceipt;
import io.wimbrel.protocol.v1.Revocations;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class RevocationBackupTest {
  @TempDir Path directory;
  @AutoClose private BackupFixture fixture;
  private Instant shippedTime;

  @BeforeEach
  void startNode() {
    fixture = new BackupFixture(directory, Map.of("backup_lag_s", 1));
    fixture.nodes.registerHost();
    shippedTime = fixture.awaitShipping();
  }

  @Test
  void keepsRevocationAcrossRestartAndRestoreToEarlierTime() throws IOException {
    assertThat(revokeNode("worker-1").getBackupProblem()).isEmpty();

    fixture.nodes.stopNode(0);
    fixture.nodes.startNode(0);
    assertThat(listRevokedNames()).containsExactly("worker-1");

    fixture.restoreNode(new MetadataRestore.Request(null, shippedTime, false));
    assertThat(listRevokedNames()).containsExactly("worker-1");
  }

  @Test
  void reportsUnusableTargetAndWritesRevocationOnceItIsBack() throws IOException {
    Path identity = fixture.targetPath.resolve("identity");
    Path movedIdentity = Files.move(identity, directory.resolve("identity"));
    Path storedRevocation = fixture.targetPath.resolve("revocations/worker-1");

    assertThat(revokeNode("worker-1").getBackupProblem()).contains("has no identity");
    assertThat(listRevokedNames()).containsExactly("worker-1");
    assertThat(storedRevocation).doesNotExist();

    Files.move(movedIdentity, identity);
    await().atMost(BackupFixture.TIMEOUT).until(() -> DurableFiles.exists(storedRevocation));
  }

  private RevocationReceipt revokeNode(String name) {
    var authority =
        CertificateAuthority.openAuthority(Path.of(fixture.client.config().credentialsDirectory()));
    return fixture.nodes.callCluster(
        NodeAccessServiceGrpc.getAddRevocationsMethod(),
        Revocations.newBuilder().addRevocations(authority.signRevocation(name)).build());
  }

  private List<String> listRevokedNames() {
    return fixture
        .nodes
        .callCluster(
            NodeAccessServiceGrpc.getGetRevocationsMethod(), RevocationDigest.getDefaultInstance())
        .getRevocationsList()
        .stream()
        .map(Revocation::getName)
        .toList();
  }
}
