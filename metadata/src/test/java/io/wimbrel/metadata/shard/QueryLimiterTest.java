package io.wimbrel.metadata.shard;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.api.Test;

class QueryLimiterTest {
  private static final Duration TIMEOUT = Duration.ofMinutes(1);

  /** Its only thread runs queries in the order of their admission. */
  private final QueryLimiter limiter = new QueryLimiter(10, 1);

  private final List<String> startedNames = new CopyOnWriteArrayList<>();
  private final Map<String, CompletableFuture<Void>> callEnds = new HashMap<>();

  @Test
  void holdsMemoryUntilCallsEndAndServesQueuesInTurn() {
    List.of("a1", "a2", "a3", "a4").forEach(name -> submitQuery(name, 1, 6));
    submitQuery("b1", 2, 6);

    for (String name : List.of("a1", "a2", "b1", "a3", "a4")) {
      await().atMost(TIMEOUT).until(() -> startedNames.contains(name));
      assertThat(startedNames).last().isEqualTo(name);
      callEnds.get(name).complete(null);
    }
  }

  @Test
  void skipsCancelledCallsAndRunsOversizedQueryAlone() {
    submitQuery("first", 1, 1);
    submitQuery("cancelled", 1, 10);
    submitQuery("oversized", 1, 100);
    await().atMost(TIMEOUT).until(() -> !startedNames.isEmpty());

    callEnds.get("cancelled").complete(null);
    callEnds.get("first").complete(null);

    await().atMost(TIMEOUT).until(() -> startedNames.contains("oversized"));
    assertThat(startedNames).containsExactly("first", "oversized");
  }

  @Test
  void holdsMemoryOfRunningQueryWhoseCallWasCancelled() {
    var queryEnd = new CompletableFuture<Boolean>();
    var callEnd = new CompletableFuture<Void>();
    var concurrent = new QueryLimiter(10, 2);
    var _ = concurrent.runQuery(1, 10, callEnd, () -> startedNames.add("slow") && queryEnd.join());
    await().atMost(TIMEOUT).until(() -> !startedNames.isEmpty());
    callEnd.complete(null);

    var next = concurrent.runQuery(1, 10, new CompletableFuture<>(), queryEnd::isDone);
    await().during(Duration.ofMillis(200)).until(() -> !next.isDone());
    queryEnd.complete(true);

    assertThat(next).succeedsWithin(TIMEOUT).isEqualTo(true);
  }

  private void submitQuery(String name, int queueId, long memoryBytes) {
    callEnds.put(name, new CompletableFuture<>());
    var _ =
        limiter.runQuery(queueId, memoryBytes, callEnds.get(name), () -> startedNames.add(name));
  }
}
