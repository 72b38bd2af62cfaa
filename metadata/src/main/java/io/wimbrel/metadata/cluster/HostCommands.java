package io.wimbrel.metadata.cluster;

import com.google.protobuf.ByteString;
import io.grpc.Status;
import io.grpc.StatusRuntimeException;
import io.wimbrel.metadata.cluster.v1.ExpireHosts;
import io.wimbrel.metadata.cluster.v1.HostExpiryPass;
import io.wimbrel.protocol.config.FeatureLevels;
import io.wimbrel.protocol.piece.HostIdentities;
import io.wimbrel.protocol.v1.ClusterVersion;
import io.wimbrel.protocol.v1.HostChange;
import io.wimbrel.protocol.v1.HostList;
import io.wimbrel.protocol.v1.HostRecord;
import io.wimbrel.protocol.v1.HostStatus;
import io.wimbrel.protocol.v1.UpdateHostsRequest;
import java.util.HashSet;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Validates and applies the commands that change hosts. */
final class HostCommands {
  private static final int IDENTITY_BYTES = 16;
  private static final int SECRET_KEY_BYTES = 32;

  private HostCommands() {}

  static HostList registerHosts(ClusterTables tables, HostList request, long logIndex) {
    Set<ByteString> identities = new HashSet<>();
    for (HostRecord host : request.getHostsList()) {
      validateRegistration(host, tables.findHostByIdentity(host.getIdentity()));
      if (!identities.add(host.getIdentity())) {
        throw createRejection(host, "has the same identity as another host in the request");
      }
    }
    var registered = HostList.newBuilder();
    for (HostRecord host : request.getHostsList()) {
      HostRecord known = tables.findHostByIdentity(host.getIdentity());
      HostRecord.Builder updated =
          known != null
              ? known.toBuilder()
                  .setAddress(host.getAddress())
                  .setProvider(host.getProvider())
                  .setCapacityBytes(host.getCapacityBytes())
              : host.toBuilder()
                  .setFreeBytes(host.getCapacityBytes())
                  .setStatus(
                      HostStatus.newBuilder()
                          .setHostId(tables.getNextHostId())
                          .setEventSequence(logIndex));
      // A host process writes no region, so importing its own list again keeps the assigned one.
      if (!host.getRegion().isEmpty() && tables.getFeatureLevel() >= FeatureLevels.LEVEL_4) {
        updated.setRegion(host.getRegion());
      }
      registered.addHosts(
          known != null && known.equals(updated.build())
              ? known
              : tables.putHost(updated, logIndex));
    }
    return registered.build();
  }

  static void validateRegistration(HostRecord host, @Nullable HostRecord known) {
    if (host.getIdentity().size() != IDENTITY_BYTES
        || host.getSecretKey().size() != SECRET_KEY_BYTES) {
      throw createRejection(
          host,
          "needs a %d-byte identity and a %d-byte key".formatted(IDENTITY_BYTES, SECRET_KEY_BYTES));
    }
    if (known != null
        && !HostIdentities.hashImportedSecret(known)
            .equals(HostIdentities.hashSecret(host.getSecretKey()))) {
      throw createRejection(
          host,
          "has the identity of host " + known.getStatus().getHostId() + " but a different key");
    }
  }

  static StatusRuntimeException createRejection(HostRecord host, String problem) {
    return Status.INVALID_ARGUMENT
        .withDescription("the host at " + host.getAddress() + " " + problem)
        .asRuntimeException();
  }

  static ClusterVersion updateHosts(
      ClusterTables tables, UpdateHostsRequest request, long logIndex) {
    Set<Integer> hostIds =
        request.getChangesList().stream().map(HostChange::getHostId).collect(Collectors.toSet());
    for (HostChange change : request.getChangesList()) {
      HostStatus status = getHost(tables, change.getHostId()).getStatus();
      if (!applyChange(status, change).equals(status)) {
        tables.requireUnchanged(
            "host " + change.getHostId(), status.getEventSequence(), request.getKnownVersion());
      }
    }
    if (request.hasRemovalCheckSequence()
        && !hostIds.containsAll(tables.listHostsRemovedAfter(request.getRemovalCheckSequence()))) {
      throw Status.ABORTED
          .withDescription("another host was removed during the safety check; repeat the command")
          .asRuntimeException();
    }
    for (HostChange change : request.getChangesList()) {
      HostRecord host = getHost(tables, change.getHostId());
      HostRecord.Builder updated = host.toBuilder();
      HostStatus status = applyChange(host.getStatus(), change);
      if (change.hasDefersRoutineRepair() && tables.getFeatureLevel() >= FeatureLevels.LEVEL_3) {
        status = status.toBuilder().setDefersRoutineRepair(change.getDefersRoutineRepair()).build();
      }
      if (change.hasBalance()
          && tables.getFeatureLevel() >= FeatureLevels.LEVEL_4
          && !change.getBalance().equals(status.getBalance())) {
        status = status.toBuilder().setBalance(change.getBalance()).build();
      }
      if (!status.equals(host.getStatus())) {
        updated.setStatus(status.toBuilder().setEventSequence(logIndex));
      }
      if (status.getOnline() != host.getStatus().getOnline()
          && tables.getFeatureLevel() >= FeatureLevels.LEVEL_2) {
        updated.setOfflineSinceMs(status.getOnline() ? 0 : change.getOfflineSinceMs());
      }
      if (change.hasFreeBytes()) {
        updated.setFreeBytes(change.getFreeBytes());
      }
      if (change.hasStoredBytes() && tables.getFeatureLevel() >= FeatureLevels.LEVEL_2) {
        updated.setStoredBytes(change.getStoredBytes()).setTrashBytes(change.getTrashBytes());
      }
      if (change.hasProbeLatencyMs()) {
        updated.setProbeLatencyMs(change.getProbeLatencyMs());
      }
      if (change.hasFailedAuditCount()) {
        updated.setFailedAuditCount(change.getFailedAuditCount());
      }
      if (!updated.build().equals(host)) {
        tables.putHost(updated, logIndex);
      }
    }
    return tables.getVersion();
  }

  static ClusterVersion expireHosts(ClusterTables tables, ExpireHosts command, long logIndex) {
    if (command.getPreviousPass().equals(tables.getHostExpiryPass())) {
      Set<Integer> emptyHostIds = Set.copyOf(command.getHostIdsList());
      tables.listExpirableHosts().stream()
          .filter(emptyHostIds::contains)
          .forEach(hostId -> tables.deleteHost(hostId, logIndex));
      tables.putHostExpiryPass(
          HostExpiryPass.newBuilder().setTimeMs(command.getTimeMs()).setLogIndex(logIndex).build());
    }
    return tables.getVersion();
  }

  private static HostStatus applyChange(HostStatus status, HostChange change) {
    return status.toBuilder()
        .setOnline(change.hasOnline() ? change.getOnline() : status.getOnline())
        .setBootId(change.hasBootId() ? change.getBootId() : status.getBootId())
        .setDraining(change.hasDraining() ? change.getDraining() : status.getDraining())
        .setQuarantined(change.hasQuarantined() ? change.getQuarantined() : status.getQuarantined())
        .setRemoved(change.hasRemoved() ? change.getRemoved() : status.getRemoved())
        .setFull(change.hasFull() ? change.getFull() : status.getFull())
        .build();
  }

  private static HostRecord getHost(ClusterTables tables, int hostId) {
    HostRecord host = tables.findHost(hostId);
    if (host == null) {
      throw Status.NOT_FOUND
          .withDescription("host " + hostId + " is not registered")
          .asRuntimeException();
    }
    return host;
  }
}
