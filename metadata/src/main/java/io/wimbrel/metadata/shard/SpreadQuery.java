package io.wimbrel.metadata.shard;

import io.wimbrel.health.DomainSpread;
import io.wimbrel.health.HealthView;
import io.wimbrel.metadata.shard.v1.ShardCounters;
import io.wimbrel.protocol.spread.CapSteps;
import io.wimbrel.protocol.spread.DomainLevel;
import io.wimbrel.protocol.v1.LevelSpread;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.List;

/** Describes a shard's spread, and names the domains on which its chunks depend. */
record SpreadQuery(ShardStateMachine stateMachine, ShardRows rows) {
  /** The most records that are read for one level. */
  private static final int SAMPLE_CHUNK_COUNT = 16;

  /** Call under the shard's lock. */
  List<LevelSpread> describeLevels(HealthView health, ShardCounters counters) {
    return DomainLevel.ALL.stream()
        .map(level -> describeLevel(health, level, counters.getChunkIndexes().getNextIndex()))
        .toList();
  }

  private LevelSpread describeLevel(HealthView health, DomainLevel level, int indexCount) {
    DomainSpread spread = health.getSpread(level.ordinal());
    var description =
        LevelSpread.newBuilder()
            .setCap(spread.attainableCap())
            .setMisplacedChunks(spread.misplacedCount())
            .setDependentChunks(spread.dependentCount())
            .setMarginalChunks(spread.marginalCount());
    HostStatusTable hosts = stateMachine.getHostTable();
    if (spread.marginalCount() > 0
        && hosts.getStatuses().stream().map(level::getDomainId).distinct().limit(2).count() > 1) {
      // The alert for dependent chunks supersedes the one for marginal chunks.
      if (spread.dependentCount() > 0) {
        description.addAllCriticalDomainIds(findDomainIds(health, level, 0, indexCount));
      } else {
        CapSteps steps = CapSteps.fromConfig(stateMachine.getConfig());
        int margin = steps.getReadableCap() - steps.getMarginCap();
        description.addAllMarginalDomainIds(findDomainIds(health, level, margin, indexCount));
      }
    }
    return description.build();
  }

  /** Returns the domains on which sampled chunks depend without margin pieces outside them. */
  private List<Integer> findDomainIds(
      HealthView health, DomainLevel level, int margin, int indexCount) {
    var rules = new SpreadRules(stateMachine.getHostTable(), stateMachine.getConfig());
    return rows.getChunks(sampleChunks(health, level.ordinal(), margin, indexCount)).stream()
        .flatMapToInt(record -> rules.findCriticalDomain(record, level, margin))
        .distinct()
        .boxed()
        .toList();
  }

  /** Returns such a chunk of each part of the index space that has one. */
  private static int[] sampleChunks(HealthView health, int level, int margin, int indexCount) {
    var indexes = new IntArrayList();
    int stride = Math.ceilDiv(indexCount, SAMPLE_CHUNK_COUNT);
    for (int[] next = health.listDependentChunks(level, margin, 0, 1);
        next.length > 0;
        next = health.listDependentChunks(level, margin, (next[0] / stride + 1) * stride, 1)) {
      indexes.add(next[0]);
    }
    return indexes.toIntArray();
  }
}
