package io.wimbrel.metadata.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import com.google.protobuf.Message;
import io.grpc.Status;
import io.grpc.StatusOr;
import io.wimbrel.metadata.cluster.v1.ClusterCommand;
import io.wimbrel.metadata.cluster.v1.CreateSubscriber;
import io.wimbrel.metadata.cluster.v1.ExpireHosts;
import io.wimbrel.protocol.cluster.ClusterSnapshot;
import io.wimbrel.protocol.config.FeatureLevels;
import io.wimbrel.protocol.security.Secrets;
import io.wimbrel.protocol.v1.ClusterUpdate;
import io.wimbrel.protocol.v1.ClusterVersion;
import io.wimbrel.protocol.v1.HostChange;
import io.wimbrel.protocol.v1.HostList;
import io.wimbrel.protocol.v1.HostRecord;
import io.wimbrel.protocol.v1.PollClusterRequest;
import io.wimbrel.protocol.v1.SchedulerLease;
import io.wimbrel.protocol.v1.Settings;
import io.wimbrel.protocol.v1.Subscriber;
import io.wimbrel.protocol.v1.UpdateHostsRequest;
import io.wimbrel.raft.ReplicatedStateMachine;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ClusterStateMachineTest {
  @TempDir Path directory;
  private ClusterStateMachine stateMachine;
  private long logIndex;

  @BeforeEach
  void openStateMachine() {
    stateMachine =
        new ClusterStateMachine(directory.resolve("first"), 3, subscribers -> subscribers);
  }

  @AfterEach
  void closeStateMachine() {
    stateMachine.close();
  }

  @Test
  void registersIdentityOnceUnderTwoAddresses() {
    HostRecord host = createHost("127.0.0.1:2000");
    registerHosts(host);
    registerHosts(host.toBuilder().setAddress("localhost:2000").build());
    assertThat(pollUpdate(stateMachine, 0).getHostsList())
        .extracting(HostRecord::getAddress)
        .containsExactly("localhost:2000");
  }

  @Test
  void rejectsWholeRegistrationWhenKnownIdentityHasOtherKey() {
    HostRecord host = createHost("127.0.0.1:2000");
    registerHosts(host);
    ClusterUpdate expected = pollUpdate(stateMachine, 0);
    var result =
        registerHosts(
            createHost("127.0.0.1:2001"),
            createHost("127.0.0.1:2002").toBuilder().setIdentity(host.getIdentity()).build());
    assertThat(result.getStatus().getDescription()).contains("127.0.0.1:2002", "different key");
    assertThat(pollUpdate(stateMachine, 0)).isEqualTo(expected);
  }

  @Test
  void createsHostEventOnlyWhenStatusChanges() {
    registerHosts(createHost("127.0.0.1:2000"), createHost("127.0.0.1:2001"));
    assertThat(
            changeHost(HostChange.newBuilder().setHostId(2).setOnline(true)).getHostEventSequence())
        .isEqualTo(2);
    assertThat(
            changeHost(HostChange.newBuilder().setHostId(2).setOnline(true).setFreeBytes(9))
                .getHostEventSequence())
        .isEqualTo(2);
    assertThat(pollUpdate(stateMachine, 2).getHostsList())
        .extracting(HostRecord::getFreeBytes)
        .containsExactly(9L);
  }

  @Test
  void recreatedSubscriberGetsNewIdAndSurvivesRepeatedDeletion() {
    var creation = createSubscriberCommand("acme", 0L, 0L, 0L);
    var first = (Subscriber) applyCommand(creation).getValue();
    assertThat(applyCommand(creation).getValue()).isEqualTo(first);
    var secondCreation = createSubscriberCommand("acme", 0L, 0L, 0L);
    assertThat(applyCommand(secondCreation).getStatus().getCode())
        .isEqualTo(Status.Code.ALREADY_EXISTS);
    ClusterSnapshot snapshot = ClusterSnapshot.EMPTY.applyUpdate(pollUpdate(stateMachine, 0));

    applyCommand(ClusterCommand.newBuilder().setDeleteSubscriber(first));
    var second = (Subscriber) applyCommand(secondCreation).getValue();
    applyCommand(ClusterCommand.newBuilder().setDeleteSubscriber(first));

    snapshot = snapshot.applyUpdate(pollUpdate(stateMachine, snapshot.getVersion()));
    assertThat(second.getSubscriberId()).isGreaterThan(first.getSubscriberId());
    assertThat(snapshot.findSubscriber("acme")).isEqualTo(second);
    assertThat(snapshot.findSubscriberByAccessKey(first.getAccessKeyId())).isNull();
  }

  @Test
  void delayedCopyOfRotationOrCreationRevivesNoKey() {
    applyCommand(ClusterCommand.newBuilder().setRaiseFeatureLevel(FeatureLevels.LEVEL_3));
    var creation = createSubscriberCommand("acme", 0L);
    creation.getCreateSubscriberBuilder().getSubscriberBuilder().setVersion(logIndex);
    applyCommand(creation);
    var firstRotation = createRotationCommand("acme");
    applyCommand(firstRotation);
    assertThat(applyCommand(firstRotation).hasValue()).isTrue();
    var current = (Subscriber) applyCommand(createRotationCommand("acme")).getValue();

    applyCommand(firstRotation);
    assertThat(pollUpdate(stateMachine, 0).getSubscribersList()).containsExactly(current);

    applyCommand(ClusterCommand.newBuilder().setDeleteSubscriber(current));
    applyCommand(creation);
    assertThat(pollUpdate(stateMachine, 0).getSubscribersList()).allMatch(Subscriber::getDeleted);
  }

  @Test
  void delayedCopyOfPauseOrDrainRevertsNoLaterCommand() {
    applyCommand(ClusterCommand.newBuilder().setRaiseFeatureLevel(FeatureLevels.LEVEL_3));
    registerHosts(createHost("127.0.0.1:2000"));
    var pause = ClusterCommand.newBuilder();
    pause.getUpdateSettingsBuilder().setRepairPaused(true).setVersion(logIndex);
    var drain = ClusterCommand.newBuilder();
    drain
        .getUpdateHostsBuilder()
        .setKnownVersion(logIndex)
        .addChanges(HostChange.newBuilder().setHostId(1).setDraining(true));
    assertThat(applyCommand(pause).hasValue()).isTrue();
    assertThat(applyCommand(drain).hasValue()).isTrue();
    applyCommand(
        ClusterCommand.newBuilder()
            .setUpdateSettings(Settings.newBuilder().setRepairPaused(false)));
    changeHost(HostChange.newBuilder().setHostId(1).setDraining(false));
    ClusterUpdate expected = pollUpdate(stateMachine, 0);

    assertThat(applyCommand(pause).getStatus().getCode()).isEqualTo(Status.Code.ABORTED);
    assertThat(applyCommand(drain).getStatus().getCode()).isEqualTo(Status.Code.ABORTED);
    assertThat(pollUpdate(stateMachine, 0)).isEqualTo(expected);
  }

  @Test
  void ignoresLeaseChangeFromEarlierTerm() {
    applyCommand(
        ClusterCommand.newBuilder().setReplaceLease(SchedulerLease.newBuilder().setHolderId(1)));
    applyCommand(
        ClusterCommand.newBuilder().setReplaceLease(SchedulerLease.newBuilder().setHolderId(2)));
    assertThat(stateMachine.getLease())
        .isEqualTo(SchedulerLease.newBuilder().setHolderId(1).setTerm(1).build());
  }

  @Test
  void snapshotCarriesAllTables() throws IOException {
    registerHosts(createHost("127.0.0.1:2000"));
    applyCommand(createSubscriberCommand("acme", 0L, 0L, 0L));
    applyCommand(
        ClusterCommand.newBuilder().setUpdateSettings(Settings.newBuilder().setRepairPaused(true)));
    applyCommand(
        ClusterCommand.newBuilder().setReplaceLease(SchedulerLease.newBuilder().setHolderId(1)));
    stateMachine.saveSnapshot(directory.resolve("snapshot"));
    try (var replica =
        new ClusterStateMachine(directory.resolve("second"), 3, subscribers -> subscribers)) {
      replica.loadSnapshot(directory.resolve("snapshot"));
      assertThat(replica.getAppliedIndex()).isEqualTo(4);
      assertThat(pollUpdate(replica, 0)).isEqualTo(pollUpdate(stateMachine, 0));
    }
  }

  @Test
  void restoreSkipsIdsEndsLeaseAndRepublishesHosts() {
    registerHosts(createHost("127.0.0.1:2000"));
    applyCommand(
        ClusterCommand.newBuilder().setReplaceLease(SchedulerLease.newBuilder().setHolderId(1)));
    logIndex = 1_000;
    stateMachine.markRestored(logIndex);
    closeStateMachine();
    openStateMachine();
    assertThat(stateMachine.getLease())
        .isEqualTo(SchedulerLease.newBuilder().setTerm(1_000).build());
    registerHosts(createHost("127.0.0.1:2001"));
    assertThat(pollUpdate(stateMachine, 999).getHostsList())
        .extracting(host -> host.getStatus().getHostId())
        .containsExactly(1, 100_002);
    var creation = createSubscriberCommand("acme", 0L, 0L, 0L);
    assertThat(((Subscriber) applyCommand(creation).getValue()).getSubscriberId())
        .isEqualTo(100_001);
  }

  @Test
  void assignsSubscribersToLeastLoadedShards() {
    assertThat(assignShards("first", 6, 0L, 0L, 0L)).containsExactly(0, 1, 2, 0, 1, 2);
    assertThat(assignShards("second", 6, 9_000L, 1_000L, 500L)).containsExactly(2, 1, 2, 1, 2, 1);
  }

  @Test
  void expiresHostsThatStayedOfflineForWholePassAndReusesNoId() {
    IntStream.range(0, 4).forEach(index -> registerHosts(createHost("127.0.0.1:200" + index)));
    changeHost(HostChange.newBuilder().setHostId(2).setOnline(true));
    changeHost(HostChange.newBuilder().setHostId(3).setOnline(true));
    expireHosts(1, 2, 3, 4);
    changeHost(HostChange.newBuilder().setHostId(3).setOnline(false));
    ClusterSnapshot snapshot = ClusterSnapshot.EMPTY.applyUpdate(pollUpdate(stateMachine, 0));
    assertThat(snapshot.getHosts()).hasSize(4);

    expireHosts(1, 2, 3, 4);
    closeStateMachine();
    openStateMachine();
    registerHosts(createHost("127.0.0.1:2004"));
    assertThat(snapshot.applyUpdate(pollUpdate(stateMachine, snapshot.getVersion())).getHosts())
        .extracting(host -> host.getStatus().getHostId())
        .containsExactly(2, 3, 4, 5);
  }

  private void expireHosts(Integer... hostIds) {
    applyCommand(
        ClusterCommand.newBuilder()
            .setExpireHosts(
                ExpireHosts.newBuilder()
                    .setPreviousPass(stateMachine.getHostExpiryPass())
                    .addAllHostIds(List.of(hostIds))));
  }

  private List<Integer> assignShards(String prefix, int subscriberCount, Long... chunkCounts) {
    return IntStream.range(0, subscriberCount)
        .mapToObj(index -> applyCommand(createSubscriberCommand(prefix + index, chunkCounts)))
        .map(result -> ((Subscriber) result.getValue()).getShardId())
        .toList();
  }

  private static ClusterCommand.Builder createSubscriberCommand(String name, Long... chunkCounts) {
    return ClusterCommand.newBuilder()
        .setCreateSubscriber(
            CreateSubscriber.newBuilder()
                .setSubscriber(Secrets.generateSubscriber(name))
                .addAllShardChunkCounts(List.of(chunkCounts)));
  }

  private ClusterCommand.Builder createRotationCommand(String name) {
    return ClusterCommand.newBuilder()
        .setRotateSubscriberKey(Secrets.generateSubscriber(name).toBuilder().setVersion(logIndex));
  }

  private static HostRecord createHost(String address) {
    return HostRecord.newBuilder()
        .setAddress(address)
        .setIdentity(ByteString.copyFrom(Secrets.generateBytes(16)))
        .setSecretKey(ByteString.copyFrom(Secrets.generateBytes(32)))
        .build();
  }

  private static ClusterUpdate pollUpdate(ClusterStateMachine source, long knownVersion) {
    return source.createUpdate(
        PollClusterRequest.newBuilder().setKnownVersion(knownVersion).build());
  }

  private ClusterVersion changeHost(HostChange.Builder change) {
    return (ClusterVersion)
        applyCommand(
                ClusterCommand.newBuilder()
                    .setUpdateHosts(UpdateHostsRequest.newBuilder().addChanges(change)))
            .getValue();
  }

  private StatusOr<Message> registerHosts(HostRecord... hosts) {
    return applyCommand(
        ClusterCommand.newBuilder()
            .setRegisterHosts(HostList.newBuilder().addAllHosts(List.of(hosts))));
  }

  private StatusOr<Message> applyCommand(ClusterCommand.Builder command) {
    var entry =
        new ReplicatedStateMachine.Entry(
            ++logIndex, ByteBuffer.wrap(command.build().toByteArray()));
    return stateMachine.applyEntries(List.of(entry)).getFirst();
  }
}
