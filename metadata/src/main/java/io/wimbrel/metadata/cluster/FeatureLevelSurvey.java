package io.wimbrel.metadata.cluster;

import io.grpc.CallOptions;
import io.wimbrel.protocol.config.Endpoint;
import io.wimbrel.protocol.config.FeatureLevels;
import io.wimbrel.protocol.node.Role;
import io.wimbrel.protocol.rpc.NodeResponses;
import io.wimbrel.protocol.rpc.RpcTransport;
import io.wimbrel.protocol.v1.Empty;
import io.wimbrel.protocol.v1.FeatureLevelServiceGrpc;
import io.wimbrel.protocol.v1.FeatureSupport;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * The feature levels in a cluster, from one request to each metadata node.
 *
 * @param committedLevel the highest committed level among the answers; 0 without an answer
 * @param supportedLevels by process: the nodes that answered, and their callers with older builds
 * @param complete whether every node answered
 */
public record FeatureLevelSurvey(
    int committedLevel, Map<String, Integer> supportedLevels, boolean complete) {
  private static final Duration RPC_TIMEOUT = Duration.ofSeconds(2);

  /** Asks the nodes in parallel. */
  public static FeatureLevelSurvey queryNodes(
      RpcTransport transport, List<Endpoint> nodes, CallOptions options) {
    Map<Endpoint, FeatureSupport> answers =
        NodeResponses.callNodes(
                transport,
                nodes,
                FeatureLevelServiceGrpc.getGetFeatureSupportMethod(),
                Empty.getDefaultInstance(),
                RPC_TIMEOUT,
                options)
            .responses();
    Map<String, Integer> supportedLevels = new TreeMap<>();
    answers.forEach((node, answer) -> {
      supportedLevels.put(Role.METADATA + " at " + node, answer.getSupportedLevel());
      answer
          .getOlderCallersMap()
          .forEach((caller, level) -> supportedLevels.merge(caller, level, Math::min));
    });
    return new FeatureLevelSurvey(
        answers.values().stream().mapToInt(FeatureSupport::getCommittedLevel).max().orElse(0),
        supportedLevels,
        answers.size() == nodes.size());
  }

  /** Returns the highest level that every process is known to support. */
  int computeCommonLevel() {
    return complete ? Collections.min(supportedLevels.values()) : FeatureLevels.LEVEL_1;
  }
}
