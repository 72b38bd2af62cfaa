package io.wimbrel.metadata.cluster;

import com.google.protobuf.Message;
import io.grpc.StatusOr;
import io.grpc.stub.StreamObserver;
import io.wimbrel.metadata.cluster.v1.ClusterCommand;
import io.wimbrel.metadata.cluster.v1.CreateSubscriber;
import io.wimbrel.metadata.placement.PlacementBalancer;
import io.wimbrel.protocol.config.Endpoint;
import io.wimbrel.protocol.config.FeatureLevels;
import io.wimbrel.protocol.rpc.Rpcs;
import io.wimbrel.protocol.v1.AddShardsRequest;
import io.wimbrel.protocol.v1.ClusterServiceGrpc;
import io.wimbrel.protocol.v1.ClusterUpdate;
import io.wimbrel.protocol.v1.ClusterVersion;
import io.wimbrel.protocol.v1.Empty;
import io.wimbrel.protocol.v1.HostList;
import io.wimbrel.protocol.v1.LeaseRequest;
import io.wimbrel.protocol.v1.LeaseResponse;
import io.wimbrel.protocol.v1.MembershipChange;
import io.wimbrel.protocol.v1.PlacementRecord;
import io.wimbrel.protocol.v1.PollClusterRequest;
import io.wimbrel.protocol.v1.SchedulerLease;
import io.wimbrel.protocol.v1.Settings;
import io.wimbrel.protocol.v1.Subscriber;
import io.wimbrel.protocol.v1.SuspectHosts;
import io.wimbrel.protocol.v1.UpdateHostsRequest;
import io.wimbrel.raft.ReplicatedLog;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/** Serves the cluster group's RPCs on its leader. */
public final class ClusterRpcService extends ClusterServiceGrpc.ClusterServiceImplBase {
  static final Duration POLL_TIMEOUT = Duration.ofSeconds(1);

  private final ClusterReplica replica;
  private final PlacementBalancer balancer;
  private final ClusterStateMachine stateMachine;
  private final ReplicatedLog<StatusOr<Message>> log;
  private final Consumer<List<Integer>> suspectHandler;
  private final FeatureLevelUpdater featureLevels;
  private final Runnable firstRegistrationCheck;
  private final Consumer<Subscriber> revocationRecorder;
  private final HolderProbe holderProbe = new HolderProbe();
  private LeaseArbiter arbiter =
      new LeaseArbiter(System.nanoTime(), System.nanoTime(), FeatureLevels.LEVEL_1);
  private long arbiterRaftTerm;

  public ClusterRpcService(
      ClusterReplica replica,
      PlacementBalancer balancer,
      Consumer<List<Integer>> suspectHandler,
      FeatureLevelUpdater featureLevels,
      Runnable firstRegistrationCheck,
      Consumer<Subscriber> revocationRecorder) {
    this.revocationRecorder = revocationRecorder;
    this.firstRegistrationCheck = firstRegistrationCheck;
    this.featureLevels = featureLevels;
    this.replica = replica;
    this.balancer = balancer;
    stateMachine = replica.stateMachine();
    log = replica.log();
    this.suspectHandler = suspectHandler;
  }

  @Override
  public void pollCluster(PollClusterRequest request, StreamObserver<ClusterUpdate> observer) {
    long knownVersion = request.getReturnImmediately() ? -1 : request.getKnownVersion();
    replica.respondAsLeader(
        observer,
        () ->
            stateMachine
                .awaitChange(knownVersion, POLL_TIMEOUT)
                .thenCompose(_ -> log.awaitReadIndex())
                .thenApplyAsync(_ -> stateMachine.createUpdate(request)));
  }

  @Override
  public void registerHosts(HostList request, StreamObserver<HostList> observer) {
    replica.respondAsLeader(
        observer,
        () -> {
          if (!stateMachine.hasHosts()) {
            firstRegistrationCheck.run();
            featureLevels.updateLevel();
          }
          request.getHostsList().forEach(host -> Endpoint.parse(host.getAddress()));
          return replica.proposeCommand(
              ClusterCommand.newBuilder().setRegisterHosts(request), HostList.class);
        });
  }

  @Override
  public void updateHosts(UpdateHostsRequest request, StreamObserver<ClusterVersion> observer) {
    replica.respondAsLeader(
        observer,
        () ->
            replica.proposeCommand(
                ClusterCommand.newBuilder().setUpdateHosts(request), ClusterVersion.class));
  }

  @Override
  public void changeMembers(MembershipChange request, StreamObserver<PlacementRecord> observer) {
    replica.respondAsLeader(observer, () -> balancer.changeMembers(request));
  }

  @Override
  public void addShards(AddShardsRequest request, StreamObserver<PlacementRecord> observer) {
    replica.respondAsLeader(observer, () -> balancer.addShards(request.getShardCount()));
  }

  @Override
  public void reportSuspectHosts(SuspectHosts request, StreamObserver<Empty> observer) {
    replica.respondAsLeader(
        observer,
        () -> {
          suspectHandler.accept(request.getHostIdsList());
          return CompletableFuture.completedFuture(Empty.getDefaultInstance());
        });
  }

  @Override
  public void createSubscriber(Subscriber request, StreamObserver<Subscriber> observer) {
    replica.respondAsLeader(
        observer,
        () -> {
          if (!stateMachine.hasHosts()) {
            featureLevels.updateLevel();
          }
          var command =
              CreateSubscriber.newBuilder()
                  .setSubscriber(request)
                  .addAllShardChunkCounts(balancer.getShardChunkCounts());
          return replica.proposeCommand(
              ClusterCommand.newBuilder().setCreateSubscriber(command), Subscriber.class);
        });
  }

  @Override
  public void rotateSubscriberKey(Subscriber request, StreamObserver<Subscriber> observer) {
    replica.respondAsLeader(
        observer, () -> revokeKey(ClusterCommand.newBuilder().setRotateSubscriberKey(request)));
  }

  @Override
  public void deleteSubscriber(Subscriber request, StreamObserver<Subscriber> observer) {
    replica.respondAsLeader(
        observer, () -> revokeKey(ClusterCommand.newBuilder().setDeleteSubscriber(request)));
  }

  @Override
  public void updateSettings(Settings request, StreamObserver<Settings> observer) {
    Settings.Builder changes = request.toBuilder();
    if (changes.hasTimedPause()) {
      changes.getTimedPauseBuilder().setStartTimeMs(System.currentTimeMillis());
    }
    replica.respondAsLeader(
        observer,
        () ->
            replica.proposeCommand(
                ClusterCommand.newBuilder().setUpdateSettings(changes), Settings.class));
  }

  @Override
  public void acquireLease(LeaseRequest request, StreamObserver<LeaseResponse> observer) {
    replica.respondAsLeader(observer, () -> handleLeaseRequest(request));
  }

  private synchronized CompletableFuture<LeaseResponse> handleLeaseRequest(LeaseRequest request) {
    long holderId = request.getCandidate().getHolderId();
    if (holderId == 0) {
      throw new IllegalArgumentException("holder_id must not be 0");
    }
    ClusterStateMachine.Leadership leadership = stateMachine.getLeadership();
    if (leadership.term() != arbiterRaftTerm) {
      arbiter =
          new LeaseArbiter(
              leadership.startNanos(),
              log.getPredecessorEndNanos(leadership.term()),
              stateMachine.getFeatureLevel());
      arbiterRaftTerm = leadership.term();
    }
    long nowNanos = System.nanoTime();
    SchedulerLease current = stateMachine.getLease();

    LeaseArbiter.Decision decision = arbiter.decideRequest(current, request, nowNanos);
    if (current.getHolderId() != 0 && arbiter.isRenewalOverdue(nowNanos)) {
      holderProbe.startProbe(current, this::recordStoppedHolder);
    }
    SchedulerLease next = decision.computeNextLease(current, request);
    boolean accepted = decision.isGranted();
    var response =
        LeaseResponse.newBuilder()
            .setDurationMs((int) LeaseArbiter.LEASE_DURATION.toMillis())
            .setStandbyReachableShardCount(arbiter.getStandbyReachableShardCount(nowNanos));
    CompletableFuture<SchedulerLease> confirmed =
        next.equals(current)
            ? log.awaitReadIndex().thenApply(_ -> stateMachine.getLease())
            : replica.proposeCommand(
                ClusterCommand.newBuilder().setReplaceLease(next), SchedulerLease.class);
    return confirmed.thenApply(lease ->
        response.setLease(lease).setGranted(accepted && lease.getHolderId() == holderId).build());
  }

  private synchronized void recordStoppedHolder(long term) {
    arbiter.recordStoppedHolder(term);
  }

  /** Blocks until command is committed, and recorded where a restore finds it. */
  private CompletableFuture<Subscriber> revokeKey(ClusterCommand.Builder command) {
    CompletableFuture<Subscriber> result = replica.proposeCommand(command, Subscriber.class);
    revocationRecorder.accept(Rpcs.await(result));
    return result;
  }
}
