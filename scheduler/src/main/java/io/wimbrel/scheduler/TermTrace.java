package io.wimbrel.scheduler;

import io.wimbrel.protocol.node.EventSink;
import io.wimbrel.protocol.v1.Alert;
import io.wimbrel.protocol.v1.ChunksDequeuedEvent;
import io.wimbrel.protocol.v1.ChunksGrantedEvent;
import io.wimbrel.protocol.v1.DispatchHoldsEvent;
import io.wimbrel.protocol.v1.DispatchSettingsEvent;
import io.wimbrel.protocol.v1.GrantResult;
import io.wimbrel.protocol.v1.GrantsEndedEvent;
import io.wimbrel.protocol.v1.PollShardResponse;
import io.wimbrel.protocol.v1.RefillAbandonedEvent;
import io.wimbrel.protocol.v1.RefillRequestedEvent;
import io.wimbrel.protocol.v1.SchedulerLease;
import io.wimbrel.protocol.v1.Settings;
import io.wimbrel.protocol.v1.ShardReportedEvent;
import io.wimbrel.protocol.v1.ShardSilentEvent;
import io.wimbrel.protocol.v1.TermEndedEvent;
import io.wimbrel.protocol.v1.TermStartedEvent;
import java.util.List;

/** Records the trace events of one scheduler term. */
final class TermTrace {
  private final EventSink events;
  private final long term;
  private List<String> alertNames = List.of();
  private boolean ended;

  TermTrace(EventSink events, SchedulerLease lease) {
    this.events = events;
    term = lease.getTerm();
    events.recordEvent(() ->
        TermStartedEvent.newBuilder()
            .setTerm(term)
            .putAllInheritedMinima(lease.getShardMinimaMap())
            .build());
  }

  long getTerm() {
    return term;
  }

  boolean hasEnded() {
    return ended;
  }

  void recordTermEnded() {
    ended = true;
    events.recordEvent(() -> TermEndedEvent.newBuilder().setTerm(term).build());
  }

  void recordSettings(Settings settings) {
    events.recordEvent(() ->
        DispatchSettingsEvent.newBuilder()
            .setTerm(term)
            .setPaused(settings.getRepairPaused())
            .addAllExcludedShardIds(settings.getExcludedShards().getShardIdsList())
            .build());
  }

  /** Records the names of alerts if they differ from those last recorded. */
  void recordAlerts(List<Alert> alerts) {
    List<String> names = alerts.stream().map(Alert::getName).distinct().toList();
    if (!names.equals(alertNames)) {
      alertNames = names;
      events.recordEvent(
          () -> DispatchHoldsEvent.newBuilder().setTerm(term).addAllAlertNames(names).build());
    }
  }

  void recordRefillRequested(int shardId, int reservedCount) {
    events.recordEvent(() ->
        RefillRequestedEvent.newBuilder()
            .setTerm(term)
            .setShardId(shardId)
            .setReservedCount(reservedCount)
            .build());
  }

  void recordRefillAbandoned(int shardId) {
    events.recordEvent(
        () -> RefillAbandonedEvent.newBuilder().setTerm(term).setShardId(shardId).build());
  }

  void recordShardReported(int shardId, PollShardResponse response) {
    events.recordEvent(() ->
        ShardReportedEvent.newBuilder()
            .setTerm(term)
            .setShardId(shardId)
            .setReport(response.getReport())
            .addAllChunkIndexes(response.getRefill().getChunkIndexesList())
            .addAllHealths(response.getRefill().getHealthsList())
            .build());
  }

  void recordShardSilent(int shardId, int heldHealth) {
    events.recordEvent(() ->
        ShardSilentEvent.newBuilder()
            .setTerm(term)
            .setShardId(shardId)
            .setHeldHealth(heldHealth)
            .build());
  }

  void recordDequeued(List<SelectedChunk> chunks, boolean evicted) {
    if (chunks.isEmpty()) {
      return;
    }
    events.recordEvent(() -> {
      var event = ChunksDequeuedEvent.newBuilder().setTerm(term).setEvicted(evicted);
      chunks.forEach(
          chunk -> event.addShardIds(chunk.shardId()).addChunkIndexes(chunk.chunkIndex()));
      return event.build();
    });
  }

  void recordGranted(String workerName, List<SelectedChunk> chunks) {
    events.recordEvent(() -> {
      var event = ChunksGrantedEvent.newBuilder().setTerm(term).setWorkerName(workerName);
      for (SelectedChunk chunk : chunks) {
        event
            .addGrantIds(chunk.arrivalNumber())
            .addShardIds(chunk.shardId())
            .addChunkIndexes(chunk.chunkIndex())
            .addHealths(chunk.health());
      }
      return event.build();
    });
  }

  void recordGrantsEnded(List<GrantResult> results) {
    if (results.isEmpty()) {
      return;
    }
    events.recordEvent(() -> {
      var event = GrantsEndedEvent.newBuilder().setTerm(term);
      results.forEach(
          result -> event.addGrantIds(result.getGrantId()).addOutcomes(result.getOutcome()));
      return event.build();
    });
  }
}
