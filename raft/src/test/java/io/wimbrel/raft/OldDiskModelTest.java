package io.wimbrel.raft;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The property raft.model.runs selects more runs. */
class OldDiskModelTest {
  private static final Logger LOGGER = LoggerFactory.getLogger(OldDiskModelTest.class);
  private static final int RUN_COUNT = Integer.getInteger("raft.model.runs", 3_000);

  private record Totals(
      int lossCount,
      int commitCount,
      int replacementCount,
      int twoVoterCount,
      int startCountWithoutVoter,
      int startCountDuringChange) {}

  @ParameterizedTest
  @ValueSource(ints = {3, 4, 5})
  void keepsEveryCommittedEntry(int voterCount) {
    Totals totals = runModel(OldDiskModel.Check.PRODUCTION, voterCount);
    assertThat(totals.lossCount()).isZero();
    assertThat(totals.commitCount()).isGreaterThan(RUN_COUNT);
    assertThat(totals.replacementCount()).isPositive();
    assertThat(totals.startCountWithoutVoter() > 0).isEqualTo(voterCount > 3);
    assertThat(totals.startCountDuringChange() > 0).isEqualTo(voterCount > 3);
    assertThat(totals.twoVoterCount() > 0).isEqualTo(voterCount == 3);
  }

  @ParameterizedTest
  @CsvSource({"NONE, 3", "NONE, 5", "NO_SUSPENSION, 5", "NO_SECOND_SURVEY, 5", "ANY_GROUP_SIZE, 3"})
  void losesCommittedEntryWithWeakerCheck(OldDiskModel.Check check, int voterCount) {
    assertThat(
            IntStream.range(0, 100_000)
                .filter(seed -> new OldDiskModel(check, voterCount, seed).runSteps().dataLost)
                .findFirst())
        .isPresent();
  }

  private static Totals runModel(OldDiskModel.Check check, int voterCount) {
    var totals = new Totals(0, 0, 0, 0, 0, 0);
    for (int seed = 0; seed < RUN_COUNT; seed++) {
      OldDiskModel run = new OldDiskModel(check, voterCount, seed).runSteps();
      List<ModelReplica.Entry> log = run.getCommittedLog();
      totals =
          new Totals(
              totals.lossCount() + (run.dataLost ? 1 : 0),
              totals.commitCount() + log.size() - 1,
              totals.replacementCount()
                  + (int)
                      log.getLast().oldVoters().stream()
                          .filter(index -> index >= voterCount)
                          .count(),
              totals.twoVoterCount() + (log.getLast().oldVoters().size() == 2 ? 1 : 0),
              totals.startCountWithoutVoter() + run.startCountWithoutVoter,
              totals.startCountDuringChange() + run.startCountDuringChange);
    }
    LOGGER.warn("{} runs of {} with {} voters: {}", RUN_COUNT, check, voterCount, totals);
    return totals;
  }
}
