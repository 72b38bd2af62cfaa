package io.wimbrel.cli.variants;

import io.wimbrel.protocol.context.NodeContext;
import io.wimbrel.protocol.node.Role;
import java.util.List;

/** A defect, the scenario that exposes it, and the guarantee or condition that it violates. */
enum FaultyVariant {
  FIFO_ORDER("slow-backlog", "priority_order", "had been known"),
  PERIODIC_SCAN("slow-backlog", "priority_order", "had been known"),
  STOPPED_SCHEDULER("idle-backlog", "no_stall", "no repair was committed"),
  UNFENCED_LEADER("leader-pause", "priority_order", "former leader"),
  UPLOADS_RECORDED_AT_30("25-writable-hosts", "durable_upload", "that no host confirmed"),
  SUCCESS_AT_19_PIECES("19-writable-hosts", "durable_upload", "on 19 distinct hosts"),
  DELETE_BEFORE_CONFIRM("short-backlog", "safe_replacement", "which the metadata references"),
  NO_PIECE_VERIFICATION("corrupt-hosts", "exact_read", "never written"),
  UNBOUNDED_QUEUE("short-backlog", "bounded_queue", "queued or in transit"),
  RESCAN_PER_REFILL("large-directory", "bounded_reads", "exceed 4 per repair");

  final String scenarioName;
  final String violatedRule;

  /** Part of the text of the expected violation. */
  final String expectedText;

  FaultyVariant(String scenarioName, String violatedRule, String expectedText) {
    this.scenarioName = scenarioName;
    this.violatedRule = violatedRule;
    this.expectedText = expectedText;
  }

  List<Role> listRoles() {
    return switch (this) {
      case STOPPED_SCHEDULER, UNBOUNDED_QUEUE -> List.of(Role.SCHEDULER);
      case PERIODIC_SCAN, RESCAN_PER_REFILL -> List.of(Role.METADATA);
      case FIFO_ORDER, UNFENCED_LEADER -> List.of(Role.SCHEDULER, Role.WORKER);
      case UPLOADS_RECORDED_AT_30, NO_PIECE_VERIFICATION -> List.of(Role.GATEWAY);
      case SUCCESS_AT_19_PIECES -> List.of(Role.GATEWAY, Role.METADATA);
      case DELETE_BEFORE_CONFIRM -> List.of(Role.WORKER);
    };
  }

  /** Adds the defect to this process, and returns the context with which its node starts. */
  NodeContext injectDefect(NodeContext context) {
    return switch (this) {
      case FIFO_ORDER -> SchedulingDefects.useFifoOrder(context);
      case PERIODIC_SCAN -> SchedulingDefects.refreshHealthPeriodically(context);
      case STOPPED_SCHEDULER -> SchedulingDefects.stopGranting(context);
      case UNFENCED_LEADER -> SchedulingDefects.removeFencing(context);
      case UNBOUNDED_QUEUE -> SchedulingDefects.removeQueueBound(context);
      case RESCAN_PER_REFILL -> SchedulingDefects.rescanForEachRefill(context);
      case UPLOADS_RECORDED_AT_30 -> DataDefects.recordUploadsAsComplete(context);
      case SUCCESS_AT_19_PIECES -> DataDefects.acceptOnePieceTooFew(context);
      case DELETE_BEFORE_CONFIRM -> DataDefects.deleteBeforeConfirmation(context);
      case NO_PIECE_VERIFICATION -> DataDefects.skipPieceVerification(context);
    };
  }
}
