package io.wimbrel.metadata.raft;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;

/** Combines the answers of a group's voters. */
final class Quorums {
  private Quorums() {}

  /** Completes with true once most answers are true, and with false once they cannot be. */
  static CompletableFuture<Boolean> awaitMajority(List<CompletableFuture<Boolean>> answers) {
    var result = new CompletableFuture<Boolean>();
    var missingApprovals = new AtomicInteger(answers.size() / 2 + 1);
    var missingRefusals = new AtomicInteger((answers.size() + 1) / 2);
    for (CompletableFuture<Boolean> answer : answers) {
      var _ =
          answer.thenAccept(approved -> {
            if ((approved ? missingApprovals : missingRefusals).decrementAndGet() == 0) {
              result.complete(approved);
            }
          });
    }
    return result;
  }
}
