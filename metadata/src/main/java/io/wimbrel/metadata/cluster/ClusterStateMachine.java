package io.wimbrel.metadata.cluster;

import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.Message;
import io.grpc.Status;
import io.grpc.StatusOr;
import io.grpc.StatusRuntimeException;
import io.wimbrel.metadata.cluster.v1.BackupPosition;
import io.wimbrel.metadata.cluster.v1.ClusterCommand;
import io.wimbrel.metadata.cluster.v1.HostExpiryPass;
import io.wimbrel.metadata.store.MetadataStore;
import io.wimbrel.protocol.config.FeatureLevels;
import io.wimbrel.protocol.rpc.MetadataGroups;
import io.wimbrel.protocol.v1.ClusterUpdate;
import io.wimbrel.protocol.v1.ClusterVersion;
import io.wimbrel.protocol.v1.Empty;
import io.wimbrel.protocol.v1.HistoryEntries;
import io.wimbrel.protocol.v1.HistoryEntry;
import io.wimbrel.protocol.v1.HistoryRequest;
import io.wimbrel.protocol.v1.HostRecord;
import io.wimbrel.protocol.v1.Incident;
import io.wimbrel.protocol.v1.MasterKeyState;
import io.wimbrel.protocol.v1.PlacementRecord;
import io.wimbrel.protocol.v1.PollClusterRequest;
import io.wimbrel.protocol.v1.SchedulerLease;
import io.wimbrel.protocol.v1.Settings;
import io.wimbrel.protocol.v1.Subscriber;
import io.wimbrel.raft.ReplicatedStateMachine;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.function.UnaryOperator;

/**
 * Applies the cluster group's log. Versions, host event sequences and scheduler terms are log
 * indexes, so they increase, with gaps.
 */
public final class ClusterStateMachine
    implements ReplicatedStateMachine<StatusOr<Message>>, AutoCloseable {

  /** The version of the store at feature level 1. */
  private static final int FORMAT_VERSION = 2;

  private final MetadataStore store;
  private final int initialShardCount;
  private final UnaryOperator<IssuedRecords> lostChangeSource;
  private final Set<CompletableFuture<Boolean>> pollers = ConcurrentHashMap.newKeySet();
  private volatile ClusterTables tables;
  private volatile Leadership leadership = new Leadership(0, 0);

  /** The latest Raft term in which this replica led, and when that began. */
  record Leadership(long term, long startNanos) {}

  /** lostChangeSource adds the revocations and ids that a restore or recovery may have lost. */
  public ClusterStateMachine(
      Path directory, int initialShardCount, UnaryOperator<IssuedRecords> lostChangeSource) {
    this.lostChangeSource = lostChangeSource;
    this.initialShardCount = initialShardCount;
    store = MetadataStore.open(directory, FORMAT_VERSION);
    tables = new ClusterTables(store);
  }

  @Override
  public long getAppliedIndex() {
    return store.getAppliedIndex();
  }

  @Override
  public synchronized List<StatusOr<Message>> applyEntries(List<Entry> entries) {
    ClusterVersion previousVersion = tables.getVersion();
    List<StatusOr<Message>> results = new ArrayList<>();
    for (Entry entry : entries) {
      try {
        results.add(
            StatusOr.fromValue(
                applyCommand(ClusterCommand.parseFrom(entry.command()), entry.logIndex())));
      } catch (StatusRuntimeException rejection) {
        results.add(StatusOr.fromStatus(rejection.getStatus()));
      } catch (InvalidProtocolBufferException e) {
        throw new IllegalStateException(
            "invalid cluster command at log index " + entry.logIndex(), e);
      }
    }
    if (!entries.isEmpty()) {
      tables.commitChanges(entries.getLast().logIndex());
    }
    if (!tables.getVersion().equals(previousVersion)) {
      pollers.forEach(poller -> poller.complete(true));
    }
    return results;
  }

  /** A command that is rejected throws before it changes anything. */
  private Message applyCommand(ClusterCommand command, long logIndex)
      throws InvalidProtocolBufferException {
    return switch (command.getCommandCase()) {
      case REGISTER_HOSTS ->
          HostCommands.registerHosts(tables, command.getRegisterHosts(), logIndex);
      case UPDATE_HOSTS -> HostCommands.updateHosts(tables, command.getUpdateHosts(), logIndex);
      case CREATE_SUBSCRIBER_ROUND_ROBIN ->
          SubscriberCommands.createSubscriber(
              tables,
              command.getCreateSubscriberRoundRobin(),
              (tables.getNextSubscriberId() - 1) % initialShardCount,
              logIndex);
      case CREATE_SUBSCRIBER ->
          SubscriberCommands.createSubscriber(
              tables,
              command.getCreateSubscriber().getSubscriber(),
              SubscriberCommands.chooseShard(
                  tables, command.getCreateSubscriber().getShardChunkCountsList()),
              logIndex);
      case REPLACE_PLACEMENT -> replacePlacement(command.getReplacePlacement(), logIndex);
      case ROTATE_SUBSCRIBER_KEY ->
          SubscriberCommands.rotateKey(tables, command.getRotateSubscriberKey(), logIndex);
      case DELETE_SUBSCRIBER ->
          SubscriberCommands.deleteSubscriber(tables, command.getDeleteSubscriber(), logIndex);
      case CHANGE_SUBSCRIBER ->
          SubscriberChanges.applyChange(tables, command.getChangeSubscriber(), logIndex);
      case EXPIRE_HOSTS -> HostCommands.expireHosts(tables, command.getExpireHosts(), logIndex);
      case UPDATE_SETTINGS -> updateSettings(command.getUpdateSettings(), logIndex);
      case REPLACE_LEASE -> replaceLease(command.getReplaceLease(), logIndex);
      case RAISE_FEATURE_LEVEL ->
          tables.raiseFeatureLevel(command.getRaiseFeatureLevel(), logIndex);
      case PUT_HISTORY -> {
        command.getPutHistory().getEntriesList().forEach(tables.getHistory()::putEntry);
        yield Empty.getDefaultInstance();
      }
      case REPLACE_BACKUP_POSITION ->
          replaceBackupPosition(command.getReplaceBackupPosition(), logIndex);
      case CHANGE_KEYS -> KeyCommands.applyCommand(tables, command.getChangeKeys(), logIndex);
      case COMMAND_NOT_SET -> throw new InvalidProtocolBufferException("unknown command type");
    };
  }

  private Settings updateSettings(Settings changes, long logIndex) {
    tables.requireUnchanged(
        "the settings", tables.getSettings().getVersion(), changes.getVersion());
    Settings.Builder merged = tables.getSettings().toBuilder().mergeFrom(changes);
    if (changes.hasExcludedShards()) {
      merged.setExcludedShards(changes.getExcludedShards());
    }
    if (changes.hasTimedPause()) {
      merged.clearTimedPause();
      if (changes.getTimedPause().getDurationS() > 0) {
        merged.setTimedPause(changes.getTimedPause());
      }
    }
    tables.putSettings(merged.build(), logIndex);
    return tables.getSettings();
  }

  private SchedulerLease replaceLease(SchedulerLease candidate, long logIndex) {
    SchedulerLease current = tables.getLease();
    if (candidate.getTerm() == current.getTerm()) {
      boolean sameHolder = candidate.getHolderId() == current.getHolderId();
      tables.putLease(
          sameHolder ? candidate : candidate.toBuilder().setTerm(logIndex).build(), logIndex);
    }
    return tables.getLease();
  }

  private PlacementRecord replacePlacement(PlacementRecord candidate, long logIndex) {
    if (candidate.getVersion() != tables.getPlacement().getVersion()) {
      throw Status.UNAVAILABLE
          .withDescription("the placement has changed since version " + candidate.getVersion())
          .asRuntimeException();
    }
    int shardCount =
        MetadataGroups.countShards(
            candidate.getAddition().getPending()
                ? candidate.getAddition().getFirstGroupIndex()
                : candidate.getGroupsCount());
    // After a restore, the proposer may not have polled the shard count yet.
    if (getShardCount() > initialShardCount && shardCount < getShardCount()) {
      throw Status.UNAVAILABLE
          .withDescription(
              "the placement has %d active shards, but the cluster has %d"
                  .formatted(shardCount, getShardCount()))
          .asRuntimeException();
    }
    if (shardCount > getShardCount()) {
      tables.putShardCount(shardCount, logIndex);
    }
    tables.putPlacement(candidate, logIndex);
    return tables.getPlacement();
  }

  private BackupPosition replaceBackupPosition(BackupPosition candidate, long logIndex) {
    if (!candidate.getLastSegment().isEmpty()
        && candidate.getVersion() != tables.getBackupPosition().getVersion()) {
      throw Status.UNAVAILABLE
          .withDescription(
              "the backup position has changed since version " + candidate.getVersion())
          .asRuntimeException();
    }
    tables.putBackupPosition(candidate, logIndex);
    return tables.getBackupPosition();
  }

  /** Does not wait for {@link #markRestored}. */
  public BackupPosition getBackupPosition() {
    return tables.getBackupPosition();
  }

  /** Returns whether a deleted subscriber or a removed host has changed after knownVersion. */
  public synchronized boolean hasRemovalAfter(long knownVersion) {
    ClusterUpdate update =
        tables.createUpdate(PollClusterRequest.newBuilder().setKnownVersion(knownVersion).build());
    return update.getSubscribersList().stream().anyMatch(Subscriber::getDeleted)
        || update.getHostsList().stream()
            .map(HostRecord::getStatus)
            .anyMatch(status -> status.getRemoved() && status.getEventSequence() > knownVersion);
  }

  /** Adds the incident of a restore to state that no replica has loaded yet. */
  public synchronized void recordRestore(Instant reachedTime, Instant now) {
    if (getFeatureLevel() >= FeatureLevels.LEVEL_2) {
      var incident =
          Incident.newBuilder()
              .setStartedAtMs(now.toEpochMilli())
              .setRestoredUntilMs(reachedTime.toEpochMilli());
      tables.getHistory().putEntry(HistoryEntry.newBuilder().setIncident(incident).build());
      tables.commitChanges(getAppliedIndex());
    }
  }

  /** Returns the number of active shards. */
  public synchronized int getShardCount() {
    return Math.max(initialShardCount, tables.getVersion().getShardCount());
  }

  synchronized PlacementRecord getPlacement() {
    return tables.getPlacement();
  }

  public synchronized int getFeatureLevel() {
    return store.getFeatureLevel();
  }

  synchronized HistoryEntries listHistory(HistoryRequest request) {
    return tables.getHistory().listEntries(request);
  }

  public synchronized MasterKeyState getMasterKeyState() {
    return tables.getVersion().getMasterKeys();
  }

  synchronized Settings getSettings() {
    return tables.getSettings();
  }

  synchronized SchedulerLease getLease() {
    return tables.getLease();
  }

  synchronized HostExpiryPass getHostExpiryPass() {
    return tables.getHostExpiryPass();
  }

  synchronized List<Integer> listExpirableHosts() {
    return tables.listExpirableHosts();
  }

  public synchronized boolean hasHosts() {
    return tables.hasHosts();
  }

  /** Returns nothing if the cluster is empty. */
  public synchronized Optional<IssuedRecords> findIssuedRecords() {
    return Optional.of(tables.getIssuedRecords())
        .filter(issued -> !issued.subscribers().isEmpty() || tables.hasHosts());
  }

  Leadership getLeadership() {
    return leadership;
  }

  synchronized ClusterUpdate createUpdate(PollClusterRequest request) {
    return tables.createUpdate(request);
  }

  /** Completes with true once the version exceeds knownVersion, or with false after timeout. */
  synchronized CompletableFuture<Boolean> awaitChange(long knownVersion, Duration timeout) {
    if (tables.getVersion().getVersion() > knownVersion) {
      return CompletableFuture.completedFuture(true);
    }
    var poller = new CompletableFuture<Boolean>();
    pollers.add(poller);
    return poller
        .completeOnTimeout(false, timeout.toMillis(), TimeUnit.MILLISECONDS)
        .whenCompleteAsync((_, _) -> pollers.remove(poller));
  }

  @Override
  public void saveSnapshot(Path directory) throws IOException {
    store.saveSnapshot(directory);
  }

  @Override
  public synchronized void loadSnapshot(Path directory) throws IOException {
    store.loadSnapshot(directory);
    tables = new ClusterTables(store);
  }

  @Override
  public void verifySnapshot(Path directory, long minAppliedIndex) {
    store.verifySnapshot(directory, minAppliedIndex);
  }

  @Override
  public Optional<String> findCorruption() {
    return store.findCorruption();
  }

  @Override
  public synchronized void markRestored(long logIndex) {
    tables.markRestored(lostChangeSource.apply(tables.getIssuedRecords()), logIndex);
  }

  @Override
  public void startLeading(long term) {
    leadership = new Leadership(term, System.nanoTime());
  }

  @Override
  public void stopLeading() {
    pollers.forEach(poller -> poller.complete(false));
  }

  @Override
  public void close() {
    store.close();
  }
}
