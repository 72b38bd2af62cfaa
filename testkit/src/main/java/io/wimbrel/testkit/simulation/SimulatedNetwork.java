package io.wimbrel.testkit.simulation;

import io.grpc.StatusRuntimeException;
import io.wimbrel.protocol.repair.ResultCallback;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;

/** Unary calls whose requests and responses are delayed, lost, duplicated and reordered. */
final class SimulatedNetwork {
  private static final int MAX_LATENCY_MS = 5;
  private static final int MAX_FAULT_DELAY_MS = 3000;

  private final VirtualTime time;
  private double faultProbability;

  SimulatedNetwork(VirtualTime time) {
    this.time = time;
  }

  /** Sets the probability, per message, of each of loss, duplication and a long delay. */
  void setFaultProbability(double faultProbability) {
    this.faultProbability = faultProbability;
  }

  /** Runs handler on target. It passes its response to its argument, or throws a gRPC status. */
  <R> void callProcess(
      SimulatedProcess caller,
      SimulatedProcess target,
      Duration timeout,
      Consumer<Consumer<R>> handler,
      ResultCallback<R> callback) {
    int incarnation = caller.getIncarnation();
    var completed = new AtomicBoolean();
    ResultCallback<R> completion =
        result -> {
          if (!completed.getAndSet(true)) {
            callback.handleResult(result);
          }
        };
    time.scheduleAction(
        timeout.toNanos(),
        () -> {
          if (!completed.get()) {
            caller.submitInput(incarnation, 0, () -> completion.handleResult(null));
          }
        });
    sendMessage(
        caller,
        target,
        SimulatedProcess.ANY_INCARNATION,
        () -> {
          try {
            handler.accept(result ->
                sendMessage(target, caller, incarnation, () -> completion.handleResult(result)));
          } catch (StatusRuntimeException e) {
            sendMessage(target, caller, incarnation, () -> completion.handleResult(null));
          }
        });
  }

  void sendMessage(
      SimulatedProcess sender,
      SimulatedProcess receiver,
      int receiverIncarnation,
      Runnable delivery) {
    if (!sender.canSendTo(receiver) || time.drawChance(faultProbability)) {
      return;
    }
    receiver.submitInput(receiverIncarnation, drawLatencyNanos(faultProbability), delivery);
    if (time.drawChance(faultProbability)) {
      receiver.submitInput(receiverIncarnation, drawLatencyNanos(0.5), delivery);
    }
  }

  private long drawLatencyNanos(double longDelayProbability) {
    return time.drawDelayNanos(
        time.drawChance(longDelayProbability) ? MAX_FAULT_DELAY_MS : MAX_LATENCY_MS);
  }
}
