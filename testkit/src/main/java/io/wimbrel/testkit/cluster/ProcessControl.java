package io.wimbrel.testkit.cluster;

import io.wimbrel.protocol.config.Endpoint;
import io.wimbrel.protocol.node.Role;
import java.util.List;

/** Lists, kills and restarts the processes of a cluster, on this machine or on others. */
public interface ProcessControl {
  List<NodeSpec> listNodes();

  default List<NodeSpec> listNodes(Role role) {
    return listNodes().stream().filter(node -> node.role() == role).toList();
  }

  Endpoint getEndpoint(NodeSpec node);

  boolean isRunning(NodeSpec node);

  /** Returns whether the node has finished starting and is not paused. */
  boolean isResponsive(NodeSpec node);

  /** Returns the names of the nodes that exited without being killed or stopped by this object. */
  List<String> listCrashedNodes();

  /** Returns whether the node's machine is gone. */
  default boolean isLost(NodeSpec node) {
    return false;
  }

  /** Starts those of nodes that are not running, and waits until all of them listen. */
  void startNodes(List<NodeSpec> nodes);

  /** Ends all of nodes at once without a shutdown, and waits until they have exited. */
  void killNodes(List<NodeSpec> nodes);

  /** Returns the usage of the role's processes, including those killed or stopped earlier. */
  ProcessUsage readUsage(Role role);
}
