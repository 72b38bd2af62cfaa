package io.wimbrel.metadata.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import com.google.protobuf.Message;
import io.grpc.StatusOr;
import io.wimbrel.metadata.cluster.v1.ClusterCommand;
import io.wimbrel.metadata.cluster.v1.HostSecretChanges;
import io.wimbrel.metadata.cluster.v1.KeyCommand;
import io.wimbrel.protocol.piece.HostIdentities;
import io.wimbrel.protocol.security.Secrets;
import io.wimbrel.protocol.v1.HostList;
import io.wimbrel.protocol.v1.HostRecord;
import io.wimbrel.protocol.v1.HostStatus;
import io.wimbrel.protocol.v1.PollClusterRequest;
import io.wimbrel.raft.ReplicatedStateMachine;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class KeyCommandsTest {
  private static final int HOST_ID = 1;

  private final HostRecord importedHost =
      HostIdentities.createIdentity().toBuilder().setAddress("127.0.0.1:2000").build();
  private final ByteString secondSecret = ByteString.copyFrom(Secrets.generateBytes(32));
  private final ByteString thirdSecret = ByteString.copyFrom(Secrets.generateBytes(32));
  @AutoClose private final ClusterStateMachine stateMachine;
  private long logIndex;

  KeyCommandsTest(@TempDir Path directory) {
    stateMachine = new ClusterStateMachine(directory, 1, issued -> issued);
    registerHost(importedHost);
    changeKeys(KeyCommand.newBuilder().setActivateVersion(2));
  }

  @Test
  void delayedCommandsOfAnEarlierVersionChangeNothing() {
    changeKeys(KeyCommand.newBuilder().setActivateVersion(3));
    changeKeys(KeyCommand.newBuilder().setActivateVersion(2));
    changeKeys(KeyCommand.newBuilder().setReplaceSecrets(createChanges(2, secondSecret)));
    assertThat(getHost().getSecretKey()).isEqualTo(importedHost.getSecretKey());

    changeKeys(KeyCommand.newBuilder().setReplaceSecrets(createChanges(3, thirdSecret)));
    changeKeys(KeyCommand.newBuilder().setConfirmSecrets(createChanges(2, secondSecret)));
    assertThat(getHost().getSecretKey()).isEqualTo(thirdSecret);
    assertThat(HostIdentities.acceptsOutdatedSecret(getHost(), 3)).isTrue();

    changeKeys(KeyCommand.newBuilder().setConfirmSecrets(createChanges(3, thirdSecret)));
    assertThat(HostIdentities.acceptsOutdatedSecret(getHost(), 3)).isFalse();
  }

  @Test
  void rotationIsNoHostEventAndAnImportDoesNotRevertIt() {
    HostStatus expectedStatus = getHost().getStatus();
    changeKeys(KeyCommand.newBuilder().setReplaceSecrets(createChanges(2, secondSecret)));
    assertThat(registerHost(importedHost).hasValue()).isTrue();
    assertThat(getHost().getSecretKey()).isEqualTo(secondSecret);
    assertThat(getHost().getStatus()).isEqualTo(expectedStatus);
  }

  @Test
  void resetNeedsTheImportedSecretOfEveryHost() {
    HostRecord expected = getHost();
    changeKeys(KeyCommand.newBuilder().setReplaceSecrets(createChanges(2, secondSecret)));
    assertThat(
            resetHosts(importedHost.toBuilder().setSecretKey(thirdSecret).build())
                .getStatus()
                .getDescription())
        .contains("different key");
    assertThat(
            resetHosts(importedHost, HostIdentities.createIdentity()).getStatus().getDescription())
        .contains("is not registered");
    assertThat(getHost().getSecretKey()).isEqualTo(secondSecret);

    resetHosts(importedHost);
    assertThat(getHost()).isEqualTo(expected.toBuilder().setVersion(logIndex).build());
  }

  private static HostSecretChanges.Builder createChanges(int version, ByteString secret) {
    return HostSecretChanges.newBuilder()
        .setMasterKeyVersion(version)
        .putSecretKeys(HOST_ID, secret);
  }

  private HostRecord getHost() {
    return stateMachine.createUpdate(PollClusterRequest.getDefaultInstance()).getHosts(0);
  }

  private StatusOr<Message> registerHost(HostRecord host) {
    return applyCommand(
        ClusterCommand.newBuilder().setRegisterHosts(HostList.newBuilder().addHosts(host)));
  }

  private StatusOr<Message> resetHosts(HostRecord... hosts) {
    return changeKeys(
        KeyCommand.newBuilder().setResetSecrets(HostList.newBuilder().addAllHosts(List.of(hosts))));
  }

  private StatusOr<Message> changeKeys(KeyCommand.Builder command) {
    return applyCommand(ClusterCommand.newBuilder().setChangeKeys(command));
  }

  private StatusOr<Message> applyCommand(ClusterCommand.Builder command) {
    var entry =
        new ReplicatedStateMachine.Entry(
            ++logIndex, ByteBuffer.wrap(command.build().toByteArray()));
    return stateMachine.applyEntries(List.of(entry)).getFirst();
  }
}
