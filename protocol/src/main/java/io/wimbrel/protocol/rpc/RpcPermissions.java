package io.wimbrel.protocol.rpc;

import static io.wimbrel.protocol.node.Role.ADMIN;
import static io.wimbrel.protocol.node.Role.GATEWAY;
import static io.wimbrel.protocol.node.Role.METADATA;
import static io.wimbrel.protocol.node.Role.SCHEDULER;
import static io.wimbrel.protocol.node.Role.WORKER;

import com.google.common.collect.Sets;
import com.google.protobuf.InvalidProtocolBufferException;
import io.wimbrel.protocol.node.Role;
import io.wimbrel.protocol.security.NodeIdentity;
import io.wimbrel.protocol.v1.CallRelayServiceGrpc;
import io.wimbrel.protocol.v1.ClusterServiceGrpc;
import io.wimbrel.protocol.v1.PollClusterRequest;
import io.wimbrel.protocol.v1.RelayedRequest;
import java.util.Collections;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The roles that may call each RPC. Nobody may call a method without a row. Every row has the
 * metadata role, because a metadata node relays the calls of others.
 */
public final class RpcPermissions {
  private static final Set<Role> PEERS = Sets.immutableEnumSet(METADATA);
  private static final Set<Role> OPERATORS = Sets.immutableEnumSet(METADATA, ADMIN);
  private static final Set<Role> SCHEDULERS = Sets.immutableEnumSet(METADATA, ADMIN, SCHEDULER);
  private static final Set<Role> WORKERS = Sets.immutableEnumSet(METADATA, ADMIN, WORKER);

  /** A gateway serves S3 and the admin API. */
  private static final Set<Role> GATEWAYS = Sets.immutableEnumSet(METADATA, ADMIN, GATEWAY);

  private static final Set<Role> HOST_CLIENTS = Sets.union(WORKERS, GATEWAYS).immutableCopy();
  private static final Set<Role> EVERY_ROLE = Sets.union(HOST_CLIENTS, SCHEDULERS).immutableCopy();

  private static final String POLL_METHOD =
      ClusterServiceGrpc.getPollClusterMethod().getFullMethodName();
  private static final String RELAY_METHOD =
      CallRelayServiceGrpc.getRelayCallMethod().getFullMethodName();

  private static final Map<String, Set<Role>> ROLES_BY_METHOD = new HashMap<>();

  static {
    grant(GATEWAYS, "metadata.backup.v1.BackupService", "GetBackupPosition");
    grant(OPERATORS, "metadata.backup.v1.BackupService", "ReplaceTarget", "LimitRestoreWindow");
    grant(OPERATORS, "metadata.backup.v1.KeyBackupService", "ReadKeyRecords", "AllowRevokedKeys");
    grant(OPERATORS, "metadata.backup.v1.KeyBackupService", "WriteSubscriber");

    grant(GATEWAYS, "v1.BillingService", "GetStoredBytes", "ListUsage");
    grant(HOST_CLIENTS, "v1.BillingService", "ReportUsage");

    grant(EVERY_ROLE, "v1.CallRelayService", "RelayCall");

    grant(EVERY_ROLE, "v1.ClusterService", "PollCluster");
    grant(HOST_CLIENTS, "v1.ClusterService", "ReportSuspectHosts");
    grant(SCHEDULERS, "v1.ClusterService", "AcquireLease");
    grant(GATEWAYS, "v1.ClusterService", "CreateSubscriber", "DeleteSubscriber");
    grant(GATEWAYS, "v1.ClusterService", "RotateSubscriberKey");
    grant(OPERATORS, "v1.ClusterService", "RegisterHosts", "UpdateHosts");
    grant(OPERATORS, "v1.ClusterService", "UpdateSettings", "ChangeMembers", "AddShards");

    grant(GATEWAYS, "v1.FeatureLevelService", "GetFeatureSupport");

    grant(GATEWAYS, "v1.HistoryService", "ListHistory", "PutHistory", "GetHostUsage");

    grant(OPERATORS, "v1.KeyRotationService", "AddMasterKeys", "ResetHostSecrets");

    grant(OPERATORS, "v1.MaintenanceService", "RunInventoryPass", "EstimateHostPieces");
    grant(OPERATORS, "v1.MaintenanceService", "ListClearedHosts", "ListUnverifiedHosts");

    grant(GATEWAYS, "v1.MasterKeyService", "GetMasterKeys");

    grant(GATEWAYS, "v1.MetadataNodeService", "GetDetectionStatus", "ListAlerts");
    grant(OPERATORS, "v1.MetadataNodeService", "ConfirmSilentHosts", "DelegateDetection");

    grant(HOST_CLIENTS, "v1.NamespaceService", "RenewEpochLease");
    grant(GATEWAYS, "v1.NamespaceService", "GetWriteEpoch", "CloseSubscriber");
    grant(GATEWAYS, "v1.NamespaceService", "PutFiles", "GetFile", "UpdateAttributes");
    grant(GATEWAYS, "v1.NamespaceService", "DeleteFiles", "ListFiles");
    grant(GATEWAYS, "v1.NamespaceService", "BeginUpload", "AppendChunks", "CompleteUpload");
    grant(GATEWAYS, "v1.NamespaceService", "AbortUpload", "GetUpload", "ListUploads");

    grant(EVERY_ROLE, "v1.NodeAccessService", "GetRevocations");
    grant(OPERATORS, "v1.NodeAccessService", "AddRevocations", "ListPeers");

    grant(EVERY_ROLE, "v1.RaftService", "GetRaftStatus", "GetPlacement");
    grant(OPERATORS, "v1.RaftService", "RaiseFence", "VerifyState", "RebuildGroup");
    grant(OPERATORS, "v1.RaftService", "ExportSnapshot", "ConfirmLogIndex", "ReadLog");
    grant(PEERS, "v1.RaftService", "ExchangeMessages", "SuspendVoter");

    grant(WORKERS, "v1.SchedulerService", "PollGrants");
    grant(GATEWAYS, "v1.SchedulerService", "GetSchedulerStatus", "GetChunkStates");

    grant(HOST_CLIENTS, "v1.ShardHealthService", "ReportPieces");
    grant(GATEWAYS, "v1.ShardHealthService", "GetShardStatus", "GetPathHealth", "CheckShard");
    grant(GATEWAYS, "v1.ShardHealthService", "ListWorstFiles", "ListUnavailableFiles");
    grant(GATEWAYS, "v1.ShardHealthService", "ComputeFileTotals", "ComputeSurplus");
    grant(GATEWAYS, "v1.ShardHealthService", "ComputeImpact");
    grant(OPERATORS, "v1.ShardHealthService", "SelectEmptyHosts");

    grant(SCHEDULERS, "v1.ShardRepairService", "PollShard", "GetBlockedChunks");
    grant(WORKERS, "v1.ShardRepairService", "BeginRepairs", "CommitRepairs", "RenewLeases");
    grant(GATEWAYS, "v1.ShardRepairService", "GetRecodingStatus");

    grant(GATEWAYS, "v1.SubscriberService", "ChangeSubscriber");

    grant(GATEWAYS, "v1.VersionService", "GetBucketSettings", "UpdateBucketSettings");
    grant(GATEWAYS, "v1.VersionService", "ListVersions", "UpdateObjectLock");
  }

  private RpcPermissions() {}

  private static void grant(Set<Role> roles, String service, String... methods) {
    for (String method : methods) {
      if (ROLES_BY_METHOD.put("wimbrel." + service + "/" + method, roles) != null) {
        throw new IllegalStateException(service + "/" + method + " has two rows");
      }
    }
  }

  /** Returns the full names of the methods that have a row. */
  public static Set<String> listMethods() {
    return Collections.unmodifiableSet(ROLES_BY_METHOD.keySet());
  }

  /** Returns why caller must not call method, or null. */
  static @Nullable String findMethodDenial(NodeIdentity caller, String method) {
    Set<Role> roles = ROLES_BY_METHOD.get(method);
    if (roles == null) {
      return method + " has no row in RpcPermissions, so no role may call it";
    }
    return hasAnyRole(caller, roles)
        ? null
        : "%s must not call %s, which needs one of the roles %s".formatted(caller, method, roles);
  }

  /** Returns whether a request to method must also pass {@link #findRequestDenial}. */
  static boolean restrictsRequests(String method) {
    return method.equals(POLL_METHOD) || method.equals(RELAY_METHOD);
  }

  /** Returns why caller must not send request, or null. */
  static @Nullable String findRequestDenial(NodeIdentity caller, Object request) {
    return switch (request) {
      case PollClusterRequest poll
          when !poll.getOmitSubscribers() && !hasAnyRole(caller, GATEWAYS) ->
          caller + " must not read the subscribers";
      case PollClusterRequest poll when !poll.getOmitHosts() && !hasAnyRole(caller, HOST_CLIENTS) ->
          caller + " must not read the hosts";
      case RelayedRequest relayed -> findRelayDenial(caller, relayed);
      default -> null;
    };
  }

  /** The target sees only the relay's role, so the relay decides for it. */
  private static @Nullable String findRelayDenial(NodeIdentity caller, RelayedRequest relayed) {
    String method = relayed.getFullMethodName();
    if (method.equals(RELAY_METHOD)) {
      return "a relayed call must not be relayed again";
    } else if (!method.equals(POLL_METHOD)) {
      return findMethodDenial(caller, method);
    }
    try {
      return findRequestDenial(caller, PollClusterRequest.parseFrom(relayed.getRequest()));
    } catch (InvalidProtocolBufferException e) {
      return "the relayed request is invalid: " + e.getMessage();
    }
  }

  private static boolean hasAnyRole(NodeIdentity caller, Set<Role> roles) {
    return caller.role() == null || roles.contains(caller.role());
  }
}
