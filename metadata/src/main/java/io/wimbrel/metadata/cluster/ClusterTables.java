package io.wimbrel.metadata.cluster;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.Message;
import io.grpc.Status;
import io.wimbrel.metadata.cluster.v1.BackupPosition;
import io.wimbrel.metadata.cluster.v1.HostExpiryPass;
import io.wimbrel.metadata.cluster.v1.IdFloors;
import io.wimbrel.metadata.store.MetadataStore;
import io.wimbrel.metadata.store.ReadPurpose;
import io.wimbrel.metadata.store.StoreBatch;
import io.wimbrel.protocol.config.FeatureLevels;
import io.wimbrel.protocol.spread.DomainLevel;
import io.wimbrel.protocol.v1.ClusterUpdate;
import io.wimbrel.protocol.v1.ClusterVersion;
import io.wimbrel.protocol.v1.HistoryEntry;
import io.wimbrel.protocol.v1.HostRecord;
import io.wimbrel.protocol.v1.HostStatus;
import io.wimbrel.protocol.v1.MasterKeyState;
import io.wimbrel.protocol.v1.PlacementRecord;
import io.wimbrel.protocol.v1.PollClusterRequest;
import io.wimbrel.protocol.v1.SchedulerLease;
import io.wimbrel.protocol.v1.Settings;
import io.wimbrel.protocol.v1.Subscriber;
import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The cluster group's records, held in memory and written through to the store.
 *
 * <p>A key is one table byte and a 32-bit big-endian id. Values are messages of cluster_log.proto
 * and cluster.proto, and log entries are ClusterCommand messages. Versions, host event sequences
 * and scheduler terms are log indexes.
 *
 * <pre>
 * Table  Id             Value
 * h      host id        HostRecord
 * s      subscriber id  Subscriber
 * c      0              Settings
 * l      0              SchedulerLease
 * p      0              PlacementRecord; a restore or recovery empties it
 * e      0              HostExpiryPass
 * i      0              IdFloors
 * b      0              BackupPosition, from feature level 4
 * v      0              ClusterVersion
 * y      entry id       HistoryEntry; one byte with the value's field number precedes the id
 * </pre>
 *
 * <p>The format is version 2 at feature level 1, 3 at level 2, which adds table y, and 4 at level
 * 3. Version 1 has no tables p and e, and is read as it is.
 */
final class ClusterTables {
  private static final byte VERSION_TABLE = 'v';
  private static final byte HOST_TABLE = 'h';
  private static final byte SUBSCRIBER_TABLE = 's';
  private static final byte SETTINGS_TABLE = 'c';
  private static final byte LEASE_TABLE = 'l';
  private static final byte ID_FLOOR_TABLE = 'i';
  private static final byte PLACEMENT_TABLE = 'p';
  private static final byte HOST_EXPIRY_TABLE = 'e';
  private static final byte BACKUP_TABLE = 'b';

  /** The ids that a restore skips: 28 days of new hosts at the worst churn. */
  private static final int RESTORE_ID_GAP = 100_000;

  private final MetadataStore store;
  private final StoreBatch batch;
  private final HistoryTable history;
  private final NavigableMap<Integer, HostRecord> hosts = new TreeMap<>();
  private final Map<ByteString, HostRecord> hostsByIdentity = new HashMap<>();
  private final SubscriberTable subscribers = new SubscriberTable();
  private final ClusterVersion.Builder version = ClusterVersion.newBuilder();
  private Settings settings = Settings.getDefaultInstance();
  private SchedulerLease lease = SchedulerLease.getDefaultInstance();
  private IdFloors idFloors = IdFloors.getDefaultInstance();
  private PlacementRecord placement = PlacementRecord.getDefaultInstance();
  private HostExpiryPass hostExpiryPass = HostExpiryPass.getDefaultInstance();
  private volatile BackupPosition backupPosition = BackupPosition.getDefaultInstance();
  private long hostTableVersion;

  ClusterTables(MetadataStore store) {
    this.store = store;
    batch = store.createBatch();
    history = new HistoryTable(batch);
    store.scanPrefix(ReadPurpose.RECOVERY, new byte[0], this::loadRecord);
  }

  private boolean loadRecord(byte[] key, byte[] value) {
    try {
      switch (key[0]) {
        case VERSION_TABLE -> version.mergeFrom(value);
        case HOST_TABLE -> indexHost(HostRecord.parseFrom(value));
        case SUBSCRIBER_TABLE -> subscribers.indexSubscriber(Subscriber.parseFrom(value));
        case SETTINGS_TABLE -> settings = Settings.parseFrom(value);
        case LEASE_TABLE -> lease = SchedulerLease.parseFrom(value);
        case ID_FLOOR_TABLE -> idFloors = IdFloors.parseFrom(value);
        case PLACEMENT_TABLE -> placement = PlacementRecord.parseFrom(value);
        case HOST_EXPIRY_TABLE -> hostExpiryPass = HostExpiryPass.parseFrom(value);
        case BACKUP_TABLE -> backupPosition = BackupPosition.parseFrom(value);
        case HistoryTable.TABLE -> history.loadEntry(HistoryEntry.parseFrom(value));
        default -> throw new InvalidProtocolBufferException("unknown table");
      }
      return true;
    } catch (InvalidProtocolBufferException e) {
      throw new IllegalStateException(
          "invalid cluster record with key " + HexFormat.of().formatHex(key), e);
    }
  }

  ClusterVersion getVersion() {
    return version.build();
  }

  int getFeatureLevel() {
    return store.getFeatureLevel();
  }

  ClusterVersion raiseFeatureLevel(int newLevel, long logIndex) {
    if (newLevel > getFeatureLevel()) {
      store.raiseFeatureLevel(newLevel);
      version.setVersion(logIndex).setFeatureLevel(newLevel);
      List.copyOf(hosts.values()).forEach(host -> putHost(host.toBuilder(), logIndex));
    }
    return getVersion();
  }

  /**
   * Rejects a command whose caller read knownVersion, if subject has changed since. A delayed copy
   * of a retried request therefore cannot revert a later command. Version 0 is unconditional.
   */
  void requireUnchanged(String subject, long subjectVersion, long knownVersion) {
    if (getFeatureLevel() >= FeatureLevels.LEVEL_3
        && knownVersion != 0
        && subjectVersion > knownVersion) {
      throw Status.ABORTED
          .withDescription(
              subject + " changed after version " + knownVersion + "; repeat the command")
          .asRuntimeException();
    }
  }

  HistoryTable getHistory() {
    return history;
  }

  Settings getSettings() {
    return settings;
  }

  SchedulerLease getLease() {
    return lease;
  }

  PlacementRecord getPlacement() {
    return placement;
  }

  void putPlacement(PlacementRecord newPlacement, long logIndex) {
    placement = newPlacement.toBuilder().setVersion(logIndex).build();
    writeRecord(PLACEMENT_TABLE, 0, placement);
    version.setVersion(logIndex);
  }

  void putShardCount(int shardCount, long logIndex) {
    version.setVersion(logIndex).setShardCount(shardCount);
  }

  void putMasterKeyState(MasterKeyState state, long logIndex) {
    version.setVersion(logIndex).setMasterKeys(state);
  }

  BackupPosition getBackupPosition() {
    return backupPosition;
  }

  /** It changes every few seconds, and no poller needs it, so the cluster version stays. */
  void putBackupPosition(BackupPosition position, long logIndex) {
    backupPosition = position.toBuilder().setVersion(logIndex).build();
    writeRecord(BACKUP_TABLE, 0, backupPosition);
  }

  boolean hasHosts() {
    return !hosts.isEmpty();
  }

  @Nullable HostRecord findHost(int hostId) {
    return hosts.get(hostId);
  }

  List<Integer> listHostsRemovedAfter(long eventSequence) {
    return hosts.values().stream()
        .map(HostRecord::getStatus)
        .filter(status -> status.getRemoved() && status.getEventSequence() > eventSequence)
        .map(HostStatus::getHostId)
        .toList();
  }

  @Nullable HostRecord findHostByIdentity(ByteString identity) {
    return hostsByIdentity.get(identity);
  }

  /** For reading; {@link #putSubscriber} changes it. */
  SubscriberTable getSubscribers() {
    return subscribers;
  }

  IssuedRecords getIssuedRecords() {
    return new IssuedRecords(
        subscribers.listAll(),
        new IssuedRecords.Counters(getNextHostId(), getNextSubscriberId(), store.getAppliedIndex()),
        backupPosition);
  }

  HostExpiryPass getHostExpiryPass() {
    return hostExpiryPass;
  }

  /**
   * Returns the hosts, except the newest, that have been unreachable since before the last pass.
   */
  List<Integer> listExpirableHosts() {
    return hosts.values().stream()
        .map(HostRecord::getStatus)
        .filter(status ->
            (!status.getOnline() || status.getRemoved())
                && status.getEventSequence() < hostExpiryPass.getLogIndex())
        .map(HostStatus::getHostId)
        .filter(hostId -> hostId < hosts.lastKey())
        .toList();
  }

  void deleteHost(int hostId, long logIndex) {
    hostsByIdentity.remove(Objects.requireNonNull(hosts.remove(hostId)).getIdentity());
    batch.deleteKey(encodeKey(HOST_TABLE, hostId));
    version.setVersion(logIndex).setHostEventSequence(logIndex).setHostExpiryVersion(logIndex);
  }

  void putHostExpiryPass(HostExpiryPass pass) {
    hostExpiryPass = pass;
    writeRecord(HOST_EXPIRY_TABLE, 0, pass);
  }

  // The newest host and all deleted subscribers keep their records, so ids are never reused.
  int getNextHostId() {
    return Math.max(idFloors.getHostId(), hosts.isEmpty() ? 1 : hosts.lastKey() + 1);
  }

  int getNextSubscriberId() {
    return Math.max(idFloors.getSubscriberId(), subscribers.getLastId() + 1);
  }

  /** Stores the next id, because the record of a deleted bucket does not stay. */
  int allocateBucketId() {
    int bucketId = getNextSubscriberId();
    idFloors = idFloors.toBuilder().setSubscriberId(bucketId + 1).build();
    writeRecord(ID_FLOOR_TABLE, 0, idFloors);
    return bucketId;
  }

  /**
   * Skips the ids that lost commands may have issued, ends the lease, and republishes every record,
   * so that it overrides lost changes that shards and pollers have seen.
   */
  void markRestored(IssuedRecords issued, long logIndex) {
    idFloors =
        IdFloors.newBuilder()
            .setHostId(Math.addExact(issued.counters().nextHostId(), RESTORE_ID_GAP))
            .setSubscriberId(Math.addExact(issued.counters().nextSubscriberId(), RESTORE_ID_GAP))
            .build();
    writeRecord(ID_FLOOR_TABLE, 0, idFloors);
    for (HostRecord host : List.copyOf(hosts.values())) {
      putHost(
          host.toBuilder().setStatus(host.getStatus().toBuilder().setEventSequence(logIndex)),
          logIndex);
    }
    issued.subscribers().forEach(subscriber -> putSubscriber(subscriber.toBuilder(), logIndex));
    putLease(
        SchedulerLease.newBuilder()
            .setTerm(logIndex)
            .putAllShardMinima(lease.getShardMinimaMap())
            .build(),
        logIndex);
    // A backup may be restored to other nodes than those that wrote it.
    placement = PlacementRecord.getDefaultInstance();
    writeRecord(PLACEMENT_TABLE, 0, placement);
    version.setRestoreVersion(logIndex).setHostEventSequence(logIndex);
    commitChanges(logIndex);
  }

  /**
   * Stores host. A status whose event sequence is logIndex is a new host event, and so is a changed
   * failure domain.
   */
  HostRecord putHost(HostRecord.Builder builder, long logIndex) {
    HostStatus.Builder status = builder.getStatus().toBuilder();
    if (getFeatureLevel() >= FeatureLevels.LEVEL_2) {
      status.setProviderId(DomainLevel.PROVIDER.computeDomainId(builder));
    }
    if (getFeatureLevel() >= FeatureLevels.LEVEL_4) {
      status
          .setRegionId(DomainLevel.REGION.computeDomainId(builder))
          .setSubnetId(DomainLevel.SUBNET.computeDomainId(builder));
    }
    if (!status.build().equals(builder.getStatus())) {
      builder.setStatus(status.setEventSequence(logIndex));
    }
    HostRecord host = builder.setVersion(logIndex).build();
    indexHost(host);
    writeRecord(HOST_TABLE, host.getStatus().getHostId(), host);
    version.setVersion(logIndex);
    version.setHostEventSequence(
        Math.max(version.getHostEventSequence(), host.getStatus().getEventSequence()));
    return host;
  }

  Subscriber putSubscriber(Subscriber.Builder builder, long logIndex) {
    Subscriber subscriber = builder.setVersion(logIndex).build();
    subscribers.indexSubscriber(subscriber);
    writeRecord(SUBSCRIBER_TABLE, subscriber.getSubscriberId(), subscriber);
    version.setVersion(logIndex);
    return subscriber;
  }

  void putSettings(Settings newSettings, long logIndex) {
    settings =
        getFeatureLevel() >= FeatureLevels.LEVEL_3
            ? newSettings.toBuilder().setVersion(logIndex).build()
            : newSettings;
    writeRecord(SETTINGS_TABLE, 0, settings);
    version.setVersion(logIndex);
  }

  void putLease(SchedulerLease newLease, long logIndex) {
    // Shard minima change often, and only a successor needs them, so they wake no poller.
    if (newLease.getTerm() != lease.getTerm()) {
      version.setVersion(logIndex);
    }
    lease = newLease;
    writeRecord(LEASE_TABLE, 0, lease);
  }

  void commitChanges(long appliedIndex) {
    writeRecord(VERSION_TABLE, 0, version.build());
    batch.commitBatch(appliedIndex);
  }

  ClusterUpdate createUpdate(PollClusterRequest request) {
    long knownVersion = request.getKnownVersion();
    var update =
        ClusterUpdate.newBuilder().setVersion(version).setSettings(settings).setLease(lease);
    boolean hostsExpired = version.getHostExpiryVersion() > knownVersion;
    if (!request.getOmitHosts() && (hostsExpired || hostTableVersion > knownVersion)) {
      hosts.values().stream()
          .filter(host -> hostsExpired || host.getVersion() > knownVersion)
          .forEach(update::addHosts);
    }
    if (!request.getOmitSubscribers()) {
      update.addAllSubscribers(subscribers.listChangedAfter(knownVersion));
    }
    if (placement.getVersion() > knownVersion) {
      update.setPlacement(placement);
    }
    return update.build();
  }

  private void indexHost(HostRecord host) {
    hosts.put(host.getStatus().getHostId(), host);
    hostsByIdentity.put(host.getIdentity(), host);
    hostTableVersion = Math.max(hostTableVersion, host.getVersion());
  }

  private void writeRecord(byte table, int id, Message value) {
    batch.putValue(encodeKey(table, id), value.toByteArray());
  }

  private static byte[] encodeKey(byte table, int id) {
    return ByteBuffer.allocate(1 + Integer.BYTES).put(table).putInt(id).array();
  }
}
