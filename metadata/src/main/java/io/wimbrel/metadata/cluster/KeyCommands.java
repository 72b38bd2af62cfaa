package io.wimbrel.metadata.cluster;

import com.google.protobuf.InvalidProtocolBufferException;
import io.grpc.Status;
import io.wimbrel.metadata.cluster.v1.HostSecretChanges;
import io.wimbrel.metadata.cluster.v1.KeyCommand;
import io.wimbrel.protocol.piece.HostIdentities;
import io.wimbrel.protocol.v1.Empty;
import io.wimbrel.protocol.v1.HostList;
import io.wimbrel.protocol.v1.HostRecord;
import io.wimbrel.protocol.v1.MasterKeyState;
import java.util.ArrayList;
import java.util.List;

/** Applies the steps of a key rotation. */
final class KeyCommands {
  private KeyCommands() {}

  static Empty applyCommand(ClusterTables tables, KeyCommand command, long logIndex)
      throws InvalidProtocolBufferException {
    switch (command.getCommandCase()) {
      case RESERVE_VERSIONS -> reserveVersions(tables, command.getReserveVersions(), logIndex);
      case ACTIVATE_VERSION -> activateVersion(tables, command.getActivateVersion(), logIndex);
      case REPLACE_SECRETS -> replaceSecrets(tables, command.getReplaceSecrets(), logIndex);
      case CONFIRM_SECRETS -> confirmSecrets(tables, command.getConfirmSecrets(), logIndex);
      case RESET_SECRETS -> resetSecrets(tables, command.getResetSecrets(), logIndex);
      case COMMAND_NOT_SET -> throw new InvalidProtocolBufferException("unknown key command type");
    }
    return Empty.getDefaultInstance();
  }

  private static void reserveVersions(ClusterTables tables, MasterKeyState request, long logIndex) {
    MasterKeyState state = tables.getVersion().getMasterKeys();
    request
        .getKeyIdsMap()
        .forEach((version, keyId) -> {
          if (state.getKeyIdsOrDefault(version, keyId) != keyId) {
            throw Status.FAILED_PRECONDITION
                .withDescription(
                    "master key version %d must have the id %016x, but had %016x"
                        .formatted(version, state.getKeyIdsOrThrow(version), keyId))
                .asRuntimeException();
          }
        });
    tables.putMasterKeyState(
        state.toBuilder().putAllKeyIds(request.getKeyIdsMap()).build(), logIndex);
  }

  private static void activateVersion(ClusterTables tables, int version, long logIndex) {
    MasterKeyState state = tables.getVersion().getMasterKeys();
    if (version > state.getActiveVersion()) {
      tables.putMasterKeyState(state.toBuilder().setActiveVersion(version).build(), logIndex);
    }
  }

  private static void replaceSecrets(
      ClusterTables tables, HostSecretChanges changes, long logIndex) {
    int version = changes.getMasterKeyVersion();
    // Another leader may have replaced these secrets on the hosts by those of a later version.
    if (version != tables.getVersion().getMasterKeys().getActiveVersion()) {
      return;
    }
    changes
        .getSecretKeysMap()
        .forEach((hostId, secretKey) -> {
          HostRecord host = tables.findHost(hostId);
          if (host != null && host.getSecretVersion() < version) {
            tables.putHost(
                host.toBuilder()
                    .setImportedSecretHash(HostIdentities.hashImportedSecret(host))
                    .setSecretKey(secretKey)
                    .setSecretVersion(version)
                    .setAcceptsPreviousSecret(true),
                logIndex);
          }
        });
  }

  private static void confirmSecrets(
      ClusterTables tables, HostSecretChanges changes, long logIndex) {
    changes
        .getSecretKeysMap()
        .forEach((hostId, secretKey) -> {
          HostRecord host = tables.findHost(hostId);
          if (host != null && host.getSecretKey().equals(secretKey)) {
            tables.putHost(host.toBuilder().clearAcceptsPreviousSecret(), logIndex);
          }
        });
  }

  private static void resetSecrets(ClusterTables tables, HostList request, long logIndex) {
    List<HostRecord.Builder> resetHosts = new ArrayList<>();
    for (HostRecord host : request.getHostsList()) {
      HostRecord known = tables.findHostByIdentity(host.getIdentity());
      if (known == null) {
        throw HostCommands.createRejection(host, "is not registered");
      }
      HostCommands.validateRegistration(host, known);
      resetHosts.add(
          known.toBuilder()
              .setSecretKey(host.getSecretKey())
              .clearSecretVersion()
              .clearImportedSecretHash()
              .clearAcceptsPreviousSecret());
    }
    resetHosts.forEach(host -> tables.putHost(host, logIndex));
  }
}
