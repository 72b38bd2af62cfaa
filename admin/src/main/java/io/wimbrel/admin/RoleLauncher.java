package io.wimbrel.admin;

import io.micrometer.core.instrument.binder.jvm.JvmMemoryMetrics;
import io.micrometer.core.instrument.binder.system.ProcessorMetrics;
import io.wimbrel.admin.history.HistoryRecorder;
import io.wimbrel.gateway.GatewayNode;
import io.wimbrel.metadata.MetadataNode;
import io.wimbrel.protocol.context.NodeContext;
import io.wimbrel.protocol.node.Node;
import io.wimbrel.protocol.node.ResourceStack;
import io.wimbrel.scheduler.SchedulerNode;
import io.wimbrel.worker.WorkerNode;

/** Starts the trusted role that a context names. */
public final class RoleLauncher {
  private RoleLauncher() {}

  public static Node startNode(NodeContext context) {
    context.metadata().getPlacementCache().requireAcceptedFeatureLevel();
    new JvmMemoryMetrics().bindTo(context.metrics());
    new ProcessorMetrics().bindTo(context.metrics());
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
