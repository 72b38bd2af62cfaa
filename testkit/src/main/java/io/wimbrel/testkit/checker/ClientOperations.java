package io.wimbrel.testkit.checker;

import io.wimbrel.protocol.v1.ClientCompleted;
import io.wimbrel.protocol.v1.ClientInvoked;
import io.wimbrel.protocol.v1.ScenarioFilesLoaded;
import io.wimbrel.testkit.history.HistoryEvent;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** Pairs the clients' requests with their responses. */
final class ClientOperations implements EventHandler {
  /** Receives the operations in time order. */
  interface Listener {
    /** The loader saved key before any request. */
    default void handleLoadedFile(ObjectKey key, String contentHash, long time) {}

    void handleInvocation(ClientOperation operation);

    void handleCompletion(ClientOperation operation, ClientCompleted response, long time);
  }

  private final List<Listener> listeners;
  private final Findings findings;
  private final Map<Long, ClientOperation> openOperations = new TreeMap<>();

  ClientOperations(List<Listener> listeners, Findings findings) {
    this.listeners = listeners;
    this.findings = findings;
  }

  @Override
  public void handleEvent(HistoryEvent event) {
    long time = event.timeNanos();
    switch (event.message()) {
      case ScenarioFilesLoaded loaded -> {
        for (int index = 0; index < loaded.getKeysCount(); index++) {
          var key = new ObjectKey(loaded.getSubscriberId(), loaded.getKeys(index));
          String contentHash = loaded.getContentHashes(index);
          listeners.forEach(listener -> listener.handleLoadedFile(key, contentHash, time));
        }
      }
      case ClientInvoked request -> {
        var operation = new ClientOperation(request, time);
        openOperations.put(request.getOperationId(), operation);
        listeners.forEach(listener -> listener.handleInvocation(operation));
      }
      case ClientCompleted response -> {
        ClientOperation operation = openOperations.remove(response.getOperationId());
        if (operation == null) {
          findings.addViolation(
              Rule.COMPLETE_HISTORY,
              "operation %d has no ClientInvoked event",
              response.getOperationId());
          return;
        }
        if (response.getOutcome() != ClientCompleted.Outcome.FAILED) {
          operation.completionTime = time;
        }
        listeners.forEach(listener -> listener.handleCompletion(operation, response, time));
      }
      default -> {}
    }
  }

  @Override
  public void finishHistory() {
    for (ClientOperation operation : openOperations.values()) {
      findings.addViolation(Rule.COMPLETE_HISTORY, "%s has no ClientCompleted event", operation);
    }
  }
}
