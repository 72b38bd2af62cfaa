package io.wimbrel.testkit.checker;

import static io.wimbrel.protocol.v1.ScenarioFaultPhase.SCENARIO_FAULT_PHASE_STARTING;
import static java.util.Objects.requireNonNull;

import io.wimbrel.protocol.v1.ScenarioHostFault;
import io.wimbrel.protocol.v1.ShardChange;
import io.wimbrel.testkit.history.HistoryEvent;
import java.util.ArrayList;
import java.util.List;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/** Measures detection, time to safety and the time to drain the backlog for each outage. */
final class OutageTimes implements EventHandler {
  static final class Outage {
    final long start;
    final long end;

    /** The shards' records of the affected hosts that are still online. */
    final List<ShardHost> undetectedHosts = new ArrayList<>();

    final ChunkPhases phases;
    long firstDetectionTime = Times.NEVER;
    long detectionTime = Times.NEVER;
    long safetyTime = Times.NEVER;
    long drainTime = Times.NEVER;
    long piecesUntilSafety;
    long piecesUntilDrain;
    double chunkNanosAtRisk;

    Outage(long start, long end, ChunkPhases phases) {
      this.phases = phases;
      this.start = start;
      this.end = end;
    }
  }

  private final ClusterModel model;
  private final RunOutline outline;
  private final List<Outage> outages = new ArrayList<>();
  private long initialDrainTime = Times.NEVER;
  private double chunkNanosAtRisk;
  private long lastTime;
  private long lastUnsafeCount;

  OutageTimes(ClusterModel model, RunOutline outline) {
    this.model = model;
    this.outline = outline;
    lastTime = outline.loadingEnd;
    model.addChunkListener(this::updateChunk);
  }

  List<Outage> listOutages() {
    return outages;
  }

  /** Returns the time of the last event of the timed run. */
  long getLastTime() {
    return lastTime;
  }

  long getInitialDrainTime() {
    return initialDrainTime;
  }

  static boolean isOutageStart(ScenarioHostFault fault) {
    return fault.getAction().equals("hosts_offline")
        && fault.getPhase() == SCENARIO_FAULT_PHASE_STARTING;
  }

  List<@Nullable Double> listSafetySeconds() {
    List<@Nullable Double> seconds = new ArrayList<>();
    for (Outage outage : outages) {
      seconds.add(Times.measureSeconds(outage.start, outage.safetyTime));
    }
    return seconds;
  }

  double getChunkSecondsAtRisk() {
    return Math.round(chunkNanosAtRisk / 1e8) / 10.0;
  }

  /** An outage that was never detected counts with its whole duration. */
  @Nullable Double getDetectionSeconds() {
    return findMaxSeconds(outage -> Math.min(outage.detectionTime, outage.end));
  }

  /** Counts from the end of loading if the run has no outage. */
  @Nullable Double getDrainSeconds() {
    return outages.isEmpty() && !model.parameters.getExternalCluster()
        ? Times.measureSeconds(outline.loadingEnd, initialDrainTime)
        : findMaxSeconds(outage -> outage.drainTime);
  }

  @Override
  public void handleChange(ShardModel shard, ShardChange change, long time) {
    if (outages.isEmpty() || !outline.isRunning(time)) {
      return;
    }
    List<Replacement> replacements =
        Replacement.listReplacements(shard, change.getPiecesReplaced());
    for (Outage outage : outages) {
      if (change.hasHostStatuses()
          && outage.undetectedHosts.removeIf(host -> !host.isRecordedOnline())) {
        outage.firstDetectionTime = Math.min(outage.firstDetectionTime, time);
      }
      for (Replacement replacement : replacements) {
        if (outage.safetyTime == Times.NEVER) {
          outage.phases.addReplacement(replacement, time);
          outage.piecesUntilSafety += replacement.countNewPieces();
        }
        if (outage.drainTime == Times.NEVER) {
          outage.piecesUntilDrain += replacement.countNewPieces();
        }
      }
    }
  }

  @Override
  public void handleEvent(HistoryEvent event) {
    long time = event.timeNanos();
    if (event.message() instanceof ScenarioHostFault fault && isOutageStart(fault)) {
      long end = requireNonNull(outline.hostFaults.get(fault.getFaultId())).end;
      var outage =
          new Outage(
              time, Math.max(time, Math.min(end, outline.runEnd)), new ChunkPhases(model, time));
      fault.getHostIdsList().stream()
          .flatMap(id -> model.getHost(id).shardHosts.stream())
          .filter(ShardHost::isRecordedOnline)
          .forEach(outage.undetectedHosts::add);
      outages.add(outage);
    }
    if (!outline.isRunning(time)) {
      return;
    }
    double chunkNanos = (double) lastUnsafeCount * (time - lastTime);
    chunkNanosAtRisk += chunkNanos;
    lastTime = time;
    lastUnsafeCount = model.totals.unsafeCount;
    boolean drained = model.totals.degradedCount == 0 && model.totals.backlogCount == 0;
    initialDrainTime = Math.min(initialDrainTime, drained ? time : Times.NEVER);
    for (Outage outage : outages) {
      if (outage.safetyTime == Times.NEVER && outage.start < time) {
        outage.chunkNanosAtRisk += chunkNanos;
        outage.phases.handleEvent(event);
      }
      if (outage.undetectedHosts.isEmpty()) {
        outage.detectionTime = Math.min(outage.detectionTime, time);
      }
      if (model.totals.unsafeCount == 0) {
        outage.safetyTime = Math.min(outage.safetyTime, time);
      }
      if (drained) {
        outage.drainTime = Math.min(outage.drainTime, time);
      }
    }
  }

  private void updateChunk(ChunkModel chunk, long time) {
    for (Outage outage : outages) {
      if (outage.safetyTime == Times.NEVER && outline.isRunning(time)) {
        outage.phases.updateChunk(chunk, time);
      }
    }
  }

  private @Nullable Double findMaxSeconds(ToLongFunction<Outage> endTime) {
    if (outages.isEmpty()
        || outages.stream().anyMatch(outage -> endTime.applyAsLong(outage) == Times.NEVER)) {
      return null;
    }
    return Times.toSeconds(
        outages.stream()
            .mapToLong(outage -> endTime.applyAsLong(outage) - outage.start)
            .max()
            .orElseThrow());
  }
}
