package io.wimbrel.benchmarks.scheduler;

import io.wimbrel.protocol.cluster.ClusterView;
import io.wimbrel.protocol.context.NodeContext;
import io.wimbrel.protocol.node.Node;
import io.wimbrel.protocol.node.ResourceStack;
import io.wimbrel.testkit.cluster.NodeMain;
import io.wimbrel.worker.WorkerNode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;

/** Runs many production workers in one process, with transfers that move no bytes. */
public final class ControlPlaneWorkers {
  private ControlPlaneWorkers() {}

  /** The worker main class of a local cluster. Arguments: as for {@link NodeMain}. */
  public static void main(String[] arguments) throws IOException {
    int workerCount = Integer.parseInt(Files.readString(getCountFile(Path.of(arguments[0]))));
    NodeMain.runNode(arguments, context -> startWorkers(context, workerCount));
  }

  /** Returns the file that holds the number of workers per process. */
  static Path getCountFile(Path clusterDirectory) {
    return clusterDirectory.resolveSibling("workers-per-process");
  }

  /** Starts the workers. They share the process's connections and cluster view. */
  public static Node startWorkers(NodeContext context, int workerCount) {
    var resources = new ResourceStack();
    ClusterView view =
        resources.addResource(
            ClusterView.start(context.metadata(), ClusterView.Scope.SETTINGS_AND_HOSTS));
    view.awaitSnapshot();
    var transfers = new SyntheticTransfers(view, context.config());
    for (int index = 0; index < workerCount; index++) {
      resources.addResource(WorkerNode.start(context, view, transfers));
    }
    return resources;
  }
}
