package io.wimbrel.testkit.cluster;

import io.wimbrel.admin.AdminServer;
import io.wimbrel.admin.RoleLauncher;
import io.wimbrel.protocol.config.ClusterConfig;
import io.wimbrel.protocol.config.ConfigFiles;
import io.wimbrel.protocol.config.Endpoint;
import io.wimbrel.protocol.context.NodeContext;
import io.wimbrel.protocol.node.EventSink;
import io.wimbrel.protocol.node.FatalErrors;
import io.wimbrel.protocol.node.Node;
import io.wimbrel.protocol.node.ResourceStack;
import io.wimbrel.protocol.node.Role;
import io.wimbrel.testkit.history.EventRecorder;
import io.wimbrel.testkit.hosts.LocalHostProcess;
import io.wimbrel.worker.WorkerPreloader;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.function.Function;
import org.slf4j.LoggerFactory;

/** The main class of a local cluster's nodes. Arguments: the cluster directory, the node name. */
public final class NodeMain {
  private NodeMain() {}

  public static void main(String[] arguments) {
    if (arguments[1].startsWith(Role.WORKER.toString())) {
      WorkerPreloader.startPreloading();
    }
    runNode(arguments, RoleLauncher::startNode);
  }

  /** Runs the node until the process ends. A trusted role is started by launcher. */
  public static void runNode(String[] arguments, Function<NodeContext, Node> launcher) {
    FatalErrors.installHandler();
    try {
      var layout = new ClusterLayout(Path.of(arguments[0]));
      Topology topology = Topology.readTopology(layout);
      NodeSpec spec = topology.findNode(arguments[1]);
      EventSink events =
          topology.recording()
              ? EventRecorder.open(layout.getEventDirectory(), spec.name())
              : EventSink.DISABLED;
      Path dataDirectory = layout.getDataDirectory(spec.name());
      var resources = new ResourceStack();
      if (topology.recording()) {
        resources.addResource(ResourceSampler.start(events));
      }
      if (spec.role() == Role.HOST) {
        resources.addResource(
            LocalHostProcess.start(dataDirectory, layout.getControlDirectory(spec.name()), events));
      } else {
        var interceptors =
            resources.addResource(
                new NodeNetwork(new NetworkTable(layout.getPartitionFile(spec.name()))));
        NodeContext context =
            resources.addResource(
                NodeContext.open(
                    spec.role(),
                    spec.name(),
                    readNodeConfig(layout, spec),
                    spec.toEndpoint(),
                    dataDirectory,
                    events,
                    interceptors));
        resources.addResource(launcher.apply(context));
        if (topology.recording()) {
          resources.addResource(PieceCounterSampler.start(context));
        }
        if (topology.servesAdminApi(spec)) {
          resources.addResource(
              AdminServer.start(context, new Endpoint(NodeSpec.LOOPBACK, topology.adminPort())));
        }
      }
      Runtime.getRuntime().addShutdownHook(new Thread(resources::close, "shutdown"));
      Files.writeString(getReadyFile(layout, spec), "");
      Thread.currentThread().join();
    } catch (Throwable e) {
      LoggerFactory.getLogger(NodeMain.class).error("Node {} failed to start", arguments[1], e);
      Runtime.getRuntime().halt(1);
    }
  }

  private static ClusterConfig readNodeConfig(ClusterLayout layout, NodeSpec node) {
    ClusterConfig config = ConfigFiles.readConfig(layout.getConfigFile());
    Path bundleDirectory = layout.getBundleDirectory(node.name());
    return Files.exists(bundleDirectory)
        ? config.withCredentialsDirectory(bundleDirectory)
        : config;
  }

  static Path getReadyFile(ClusterLayout layout, NodeSpec node) {
    return layout.getControlDirectory(node.name()).resolve("ready");
  }
}
