package io.wimbrel.testkit.checker;

import io.wimbrel.protocol.v1.AbsentKeyDeleted;
import io.wimbrel.protocol.v1.ClientCompleted;
import io.wimbrel.protocol.v1.FileDeleted;
import io.wimbrel.protocol.v1.FileSaved;
import io.wimbrel.protocol.v1.ShardChange;
import io.wimbrel.protocol.v1.WriteSuperseded;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/**
 * Checks that the commit order of each key is a linearization of its operations: every commit
 * belongs to a distinct write that was in progress, and every successful operation matches a state
 * that the key had while it ran, unless it is a write that a concurrent one superseded. Also checks
 * that a fault explains every failed read.
 */
final class LinearizabilityCheck implements ClientOperations.Listener, EventHandler {
  private record Write(ObjectKey key, String contentHash) {}

  private record Commit(Write write, long time) {}

  private final FileVersions versions;
  private final Reachability reachability;
  private final long loadingEnd;
  private final Findings findings;
  private final Map<Write, List<ClientOperation>> unmatchedWrites = new HashMap<>();
  private final Map<Write, Long> supersedingCommitTimes = new HashMap<>();
  private final Map<ObjectKey, Long> lastCommitTimes = new HashMap<>();
  private final List<Commit> commits = new ArrayList<>();

  LinearizabilityCheck(
      FileVersions versions, RunOutline outline, Reachability reachability, Findings findings) {
    this.versions = versions;
    this.findings = findings;
    this.reachability = reachability;
    loadingEnd = outline.loadingEnd;
  }

  @Override
  public void handleLoadedFile(ObjectKey key, String contentHash, long time) {
    findings.countChecks(Rule.DURABLE_UPLOAD, 1);
    if (!versions.hadContentSince(key, contentHash, time)) {
      findings.addViolation(
          Rule.DURABLE_UPLOAD, "%s was acknowledged to the loader without a commit", key);
    }
  }

  @Override
  public void handleInvocation(ClientOperation operation) {
    if (!operation.isRead()) {
      listUnmatched(new Write(operation.key, operation.request.getContentHash())).add(operation);
    }
  }

  @Override
  public void handleCompletion(ClientOperation operation, ClientCompleted response, long time) {
    findings.countChecks(Rule.DURABLE_UPLOAD, 1);
    String contentHash = operation.getContentHash(response);
    if (response.getOutcome() == ClientCompleted.Outcome.FAILED) {
      if (operation.isRead() && wasReadable(operation, time)) {
        findings.addViolation(
            Rule.DURABLE_UPLOAD,
            "%s failed after %s s although enough valid pieces, %s and the metadata were reachable: %s",
            operation,
            Times.toSeconds(time - operation.invocationTime),
            operation.request.getGatewayName(),
            response.getError());
      }
    } else if (!versions.hadContentSince(operation.key, contentHash, operation.invocationTime)
        && !wasSuperseded(operation, contentHash)) {
      findings.addViolation(
          operation.isRead() ? Rule.EXACT_READ : Rule.DURABLE_UPLOAD,
          "%s succeeded with content '%s', which was not the committed state at any time during the request",
          operation,
          contentHash);
    }
  }

  @Override
  public void handleChange(ShardModel shard, ShardChange change, long time) {
    if (change.hasFileSaved() && time > loadingEnd) {
      FileSaved saved = change.getFileSaved();
      var key = new ObjectKey(saved.getSubscriberId(), saved.getKey());
      addCommit(key, saved.getEtag(), time);
    } else if (change.hasFileDeleted()) {
      FileDeleted deleted = change.getFileDeleted();
      var key = new ObjectKey(deleted.getSubscriberId(), deleted.getKey());
      addCommit(key, FileVersions.ABSENT, time);
    } else if (change.hasAbsentKeyDeleted()) {
      AbsentKeyDeleted deleted = change.getAbsentKeyDeleted();
      addCommit(
          new ObjectKey(deleted.getSubscriberId(), deleted.getKey()), FileVersions.ABSENT, time);
    } else if (change.hasWriteSuperseded()) {
      WriteSuperseded superseded = change.getWriteSuperseded();
      var key = new ObjectKey(superseded.getSubscriberId(), superseded.getKey());
      supersedingCommitTimes.put(
          new Write(key, superseded.getEtag()), lastCommitTimes.getOrDefault(key, Times.ORIGIN));
    }
  }

  private void addCommit(ObjectKey key, String contentHash, long time) {
    commits.add(new Commit(new Write(key, contentHash), time));
    lastCommitTimes.put(key, time);
  }

  /** The shard's report is not enough: another write must have committed during operation. */
  private boolean wasSuperseded(ClientOperation operation, String contentHash) {
    return !operation.isRead()
        && supersedingCommitTimes.getOrDefault(new Write(operation.key, contentHash), Times.ORIGIN)
            >= operation.invocationTime;
  }

  /** Matching each commit with the write that completes first finds a matching if one exists. */
  @Override
  public void finishHistory() {
    for (Commit commit : commits) {
      List<ClientOperation> candidates = listUnmatched(commit.write());
      Optional<ClientOperation> match =
          candidates.stream()
              .filter(write ->
                  write.invocationTime <= commit.time() && commit.time() <= write.completionTime)
              .min(Comparator.comparingLong(write -> write.completionTime));
      if (match.isPresent()) {
        candidates.remove(match.get());
      } else {
        findings.addViolation(
            Rule.DURABLE_UPLOAD,
            "%s changed to content '%s' at %s s without a request in progress",
            commit.write().key(),
            commit.write().contentHash(),
            Times.toSeconds(commit.time() - loadingEnd));
      }
    }
  }

  private boolean wasReadable(ClientOperation read, long completionTime) {
    return !reachability.explainsFailure(read, completionTime)
        && versions.listVersionsSince(read.key, read.invocationTime).stream()
            .flatMap(version -> version.chunks().stream())
            .allMatch(chunk -> chunk.unreadableUntil < read.getEarliestCauseTime(completionTime));
  }

  private List<ClientOperation> listUnmatched(Write write) {
    return unmatchedWrites.computeIfAbsent(write, _ -> new ArrayList<>());
  }
}
