package io.wimbrel.benchmarks.turnover;

import io.wimbrel.protocol.node.Role;
import io.wimbrel.protocol.rpc.MetadataGroups;
import io.wimbrel.protocol.v1.HostRecord;
import io.wimbrel.raft.DiskUsages;
import io.wimbrel.raft.RaftRuntime;
import io.wimbrel.testkit.cluster.ClusterProcesses;
import io.wimbrel.testkit.cluster.LocalCluster;
import io.wimbrel.testkit.cluster.NodeProcess;
import io.wimbrel.testkit.cluster.ProcessUsage;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/** Measures what a local cluster holds now. Each value is the maximum over a role's processes. */
final class ClusterResources {
  private ClusterResources() {}

  static Map<String, Long> measureResources(LocalCluster cluster) {
    Map<String, Long> values = new LinkedHashMap<>();
    List<HostRecord> hosts = cluster.getClient().refreshSnapshot().getHosts();
    values.put(
        "max_host_id",
        hosts.stream().mapToLong(host -> host.getStatus().getHostId()).max().orElse(0));
    values.put("host_records", (long) hosts.size());
    ClusterProcesses processes = cluster.getProcesses();
    for (NodeProcess process : processes.listProcesses(processes.listNodes())) {
      Role role = process.role();
      Path dataDirectory = Path.of(process.dataDirectory());
      if (role == Role.METADATA) {
        int groupIndex = MetadataGroups.getGroupIndex(0);
        Path index =
            RaftRuntime.getStateDirectory(dataDirectory, MetadataGroups.getGroupName(groupIndex))
                .resolve("health");
        Path log =
            RaftRuntime.getRaftDirectory(dataDirectory).resolve("group-" + groupIndex, "log");
        values.merge("index_runs", countEntries(index), Math::max);
        values.merge("index_kib", DiskUsages.sumFileSizes(index) >> 10, Math::max);
        values.merge("raft_log_mib", DiskUsages.sumFileSizes(log) >> 20, Math::max);
      }
      if (role == Role.METADATA || role == Role.HOST) {
        values.merge(role + "_disk_mib", DiskUsages.sumFileSizes(dataDirectory) >> 20, Math::max);
      }
      Path procDirectory = Path.of("/proc", Long.toString(process.pid()));
      values.merge(
          role + "_rss_mib", ProcessUsage.readStatusKib(process.pid(), "VmRSS") >> 10, Math::max);
      values.merge(role + "_descriptors", countEntries(procDirectory.resolve("fd")), Math::max);
      values.merge(role + "_threads", countEntries(procDirectory.resolve("task")), Math::max);
    }
    return values;
  }

  private static long countEntries(Path directory) {
    return Objects.requireNonNullElse(directory.toFile().list(), new String[0]).length;
  }
}
