package io.wimbrel.testkit.checker;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.wimbrel.protocol.v1.GrantOutcome;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Compares the incremental max_inversion_s with a search through every earlier state. */
final class InversionPropertyTest {
  private static final int CHUNK_COUNT = 6;
  private static final int STEP_COUNT = 80;

  @Test
  void matchesBruteForce(@TempDir Path directory) {
    var inversions = new HashSet<Integer>();
    for (int seed = 0; seed < 200; seed++) {
      var history = new TestHistory(directory);
      int expectedSeconds = generateHistory(history, new SplittableRandom(seed));
      assertEquals(expectedSeconds, history.checkHistory().maxInversionS(), "seed " + seed);
      inversions.add(expectedSeconds);
    }
    assertTrue(inversions.size() > 20, "the histories must have many different inversions");
  }

  /** Adds one host change, grant or failure per second, and returns the longest inversion. */
  private static int generateHistory(TestHistory history, SplittableRandom random) {
    int[] pieceCounts = random.ints(CHUNK_COUNT, 11, 31).toArray();
    int[] grantIds = new int[CHUNK_COUNT];
    var offlineHostIds = new HashSet<Integer>();
    var healthsByStep = new ArrayList<int[]>(List.of(pieceCounts));
    IntStream.range(0, CHUNK_COUNT).forEach(chunk -> history.addChunk(chunk, pieceCounts[chunk]));
    int maxInversion = 0;
    for (int step = 1; step <= STEP_COUNT; step++) {
      history.advanceTime(1);
      int chunk = random.nextInt(CHUNK_COUNT);
      int health = healthsByStep.getLast()[chunk];
      if (random.nextInt(4) > 0) {
        int hostId = 3 * random.nextInt(1, 11);
        boolean online = !offlineHostIds.add(hostId) && offlineHostIds.remove(hostId);
        history.commitOnline(hostId, hostId, online);
      } else if (grantIds[chunk] != 0) {
        history.endGrant(grantIds[chunk], GrantOutcome.GRANT_OUTCOME_FAILED);
        grantIds[chunk] = 0;
      } else {
        grantIds[chunk] = history.grantChunk(chunk, health);
        for (int other = 0; other < CHUNK_COUNT; other++) {
          if (grantIds[other] == 0) {
            maxInversion = Math.max(maxInversion, countStepsBelow(healthsByStep, other, health));
          }
        }
      }
      healthsByStep.add(
          IntStream.of(pieceCounts)
              .map(count -> count - (int) offlineHostIds.stream().filter(id -> id <= count).count())
              .toArray());
    }
    return maxInversion;
  }

  private static int countStepsBelow(List<int[]> healthsByStep, int chunk, int health) {
    return (int)
        healthsByStep.reversed().stream()
            .map(healths -> healths[chunk])
            .takeWhile(value -> value >= 10 && value <= 25 && value < health)
            .count();
  }
}
