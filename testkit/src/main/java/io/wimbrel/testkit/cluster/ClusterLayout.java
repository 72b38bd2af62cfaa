package io.wimbrel.testkit.cluster;

import java.nio.file.Path;
import java.util.List;

/** The files in the directory of a local cluster. */
public record ClusterLayout(Path directory) {
  public ClusterLayout {
    directory = directory.toAbsolutePath().normalize();
  }

  public Path getConfigFile() {
    return directory.resolve("cluster.json");
  }

  public Path getEnvironmentFile() {
    return directory.resolve("client.env");
  }

  public Path getLogDirectory() {
    return directory.resolve("logs");
  }

  public Path getLogFile(String nodeName) {
    return getLogDirectory().resolve(nodeName + ".log");
  }

  public Path getEventDirectory() {
    return directory.resolve("events");
  }

  public Path getDataDirectory(String nodeName) {
    return directory.resolve("nodes").resolve(nodeName);
  }

  /** Returns the node's own credentials. Without them it uses credentials_directory. */
  public Path getBundleDirectory(String nodeName) {
    return directory.resolve("bundles").resolve(nodeName);
  }

  /** Returns the directory for a node's fault state, which survives the loss of its disk. */
  Path getControlDirectory(String nodeName) {
    return directory.resolve("control").resolve(nodeName);
  }

  Path getPartitionFile(String nodeName) {
    return getControlDirectory(nodeName).resolve("partitions");
  }

  Path getTopologyFile() {
    return directory.resolve("topology.json");
  }

  Path getProcessFile() {
    return directory.resolve("processes.json");
  }

  /** Returns everything that the cluster writes, except the logs and the recorded events. */
  List<Path> listDataPaths() {
    return List.of(
        directory.resolve("nodes"),
        directory.resolve("backups"),
        directory.resolve("bundles"),
        directory.resolve("control"),
        directory.resolve("credentials"),
        getConfigFile(),
        getEnvironmentFile(),
        getProcessFile(),
        getTopologyFile());
  }
}
