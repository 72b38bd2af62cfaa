package io.wimbrel.admin;

import io.micrometer.core.instrument.binder.jvm.JvmMemoryMetrics;
import io.micrometer.core.instrument.binder.system.ProcessorMetrics;
import io.wimbrel.admin.history.HistoryRecorder;
import io.wimbrel.gateway.GatewayNode;
import io.wimbrel.metadata.MetadataNode;
import io.wimbrel.protocol.context.NodeContext;
import io.wimbrel.protocol.node.Node;
import io.wimbrel.protocol.node.ResourceStack;
import io.wimbrel.protocol.rpc.PlacementCache;
import io.wimbrel.protocol.rpc.RevocationPoller;
import io.wimbrel.protocol.security.Credentials;
import io.wimbrel.protocol.security.NodeIdentity;
import io.wimbrel.protocol.security.RevocationSet;
import io.wimbrel.scheduler.SchedulerNode;
import io.wimbrel.worker.WorkerNode;
import org.slf4j.LoggerFactory;

/** Starts the trusted role that a context names. */
public final class RoleLauncher {
  /** The systemd units do not restart a process that exits with this status. */
  private static final int CONFIGURATION_ERROR_STATUS = 2;

  private RoleLauncher() {}

  public static Node startNode(NodeContext context) {
    PlacementCache placementCache = context.metadata().getPlacementCache();
    var poller = new RevocationPoller(context.transport(), placementCache, context.listenAddress());
    poller.fetchFromMajority();
    stopWhenRevoked(context.credentials());
    placementCache.requireAcceptedFeatureLevel();
    new JvmMemoryMetrics().bindTo(context.metrics());
    new ProcessorMetrics().bindTo(context.metrics());
    var resources = new ResourceStack();
    resources.addResource(poller.startPolling());
    try {
      resources.addResource(startRole(context));
      return resources;
    } catch (RuntimeException e) {
      resources.close();
      throw e;
    }
  }

  /** Throws if the node is revoked already. The lockout does not depend on this. */
  private static void stopWhenRevoked(Credentials credentials) {
    NodeIdentity identity = credentials.getTls().getIdentity();
    RevocationSet revocations = credentials.getRevocations();
    String message = identity + " is revoked; create new credentials with 'wimbrel node issue'";
    if (revocations.isRevoked(identity.name())) {
      throw new IllegalArgumentException(message);
    }
    revocations.addListener(() -> {
      if (revocations.isRevoked(identity.name())) {
        LoggerFactory.getLogger(RoleLauncher.class).error("Stopping: {}", message);
        Runtime.getRuntime().halt(CONFIGURATION_ERROR_STATUS);
      }
    });
  }

  private static Node startRole(NodeContext context) {
    return switch (context.role()) {
      case METADATA -> startMetadataNode(context);
      case SCHEDULER -> SchedulerNode.start(context);
      case WORKER -> WorkerNode.start(context);
      case GATEWAY -> GatewayNode.start(context);
      case ADMIN -> AdminServer.start(context, context.listenAddress());
      case HOST ->
          throw new IllegalArgumentException("a host must not receive cluster credentials");
    };
  }

  private static Node startMetadataNode(NodeContext context) {
    var resources = new ResourceStack();
    resources.addResource(MetadataNode.start(context));
    resources.addResource(HistoryRecorder.start(context));
    return resources;
  }
}
