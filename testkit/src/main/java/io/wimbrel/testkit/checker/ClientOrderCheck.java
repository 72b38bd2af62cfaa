package io.wimbrel.testkit.checker;

import io.wimbrel.protocol.v1.ClientCompleted;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Checks exact_read from requests and responses alone, so it also applies to an external cluster. A
 * read must return a value that was written to its key, and that no other value had provably
 * superseded before the read began. Both conditions are necessary for linearizability.
 */
final class ClientOrderCheck implements ClientOperations.Listener {
  /** The key had contentHash at some instant at or after time. */
  private record Observation(String contentHash, long time) {}

  /** The latest observation, and the latest one of any other value. */
  private record Observations(Observation latest, Observation latestOther) {
    Observations addObservation(Observation added) {
      boolean sameValue = added.contentHash().equals(latest.contentHash());
      if (added.time() > latest.time()) {
        return new Observations(added, sameValue ? latestOther : latest);
      }
      return !sameValue && added.time() > latestOther.time()
          ? new Observations(latest, added)
          : this;
    }

    Observation findOtherValue(String contentHash) {
      return latest.contentHash().equals(contentHash) ? latestOther : latest;
    }
  }

  private static final Observation INITIAL = new Observation(FileVersions.ABSENT, Times.ORIGIN);

  private static final class Register {
    /** For each value written, the time by which its write had taken effect. */
    final Map<String, Long> writeDeadlines = new HashMap<>();

    final List<ClientOperation> deletes = new ArrayList<>();
    Observations observations = new Observations(INITIAL, INITIAL);

    @Nullable Long findWriteDeadline(String contentHash) {
      if (!contentHash.equals(FileVersions.ABSENT)) {
        return writeDeadlines.get(contentHash);
      }
      return deletes.stream().mapToLong(delete -> delete.completionTime).max().orElse(Times.ORIGIN);
    }

    void observeValue(String contentHash, long from, long to) {
      observations = observations.addObservation(new Observation(contentHash, from));
      writeDeadlines.merge(contentHash, to, Math::min);
    }
  }

  private final Findings findings;
  private final Map<ObjectKey, Register> registers = new HashMap<>();
  private final Map<ClientOperation, Observations> observationsBeforeRead = new HashMap<>();

  ClientOrderCheck(Findings findings) {
    this.findings = findings;
  }

  @Override
  public void handleLoadedFile(ObjectKey key, String contentHash, long time) {
    getRegister(key).observeValue(contentHash, time, time);
  }

  @Override
  public void handleInvocation(ClientOperation operation) {
    Register register = getRegister(operation.key);
    switch (operation.request.getOperation()) {
      case PUT -> register.writeDeadlines.put(operation.request.getContentHash(), Times.NEVER);
      case DELETE -> register.deletes.add(operation);
      default -> observationsBeforeRead.put(operation, register.observations);
    }
  }

  @Override
  public void handleCompletion(ClientOperation operation, ClientCompleted response, long time) {
    Observations earlier = observationsBeforeRead.remove(operation);
    if (response.getOutcome() == ClientCompleted.Outcome.FAILED) {
      return;
    }
    String contentHash = operation.getContentHash(response);
    if (earlier == null || checkRead(operation, contentHash, earlier.findOtherValue(contentHash))) {
      getRegister(operation.key).observeValue(contentHash, operation.invocationTime, time);
    }
  }

  private boolean checkRead(ClientOperation read, String contentHash, Observation otherValue) {
    findings.countChecks(Rule.EXACT_READ, 1);
    Long writeDeadline = getRegister(read.key).findWriteDeadline(contentHash);
    if (writeDeadline == null) {
      findings.addViolation(
          Rule.EXACT_READ, "%s returned content '%s', which was never written", read, contentHash);
      return false;
    }
    if (writeDeadline < otherValue.time()) {
      findings.addViolation(
          Rule.EXACT_READ,
          "%s returned content '%s' after '%s' had superseded it ('' is an absent key)",
          read,
          contentHash,
          otherValue.contentHash());
      return false;
    }
    return true;
  }

  private Register getRegister(ObjectKey key) {
    return registers.computeIfAbsent(key, _ -> new Register());
  }
}
