package io.wimbrel.testkit.checker;

import static org.assertj.core.api.Assertions.assertThat;

import io.wimbrel.testkit.checker.DownloadBound.Plan;
import io.wimbrel.testkit.checker.DownloadBound.Repair;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.apache.commons.math3.optim.linear.LinearConstraint;
import org.apache.commons.math3.optim.linear.LinearConstraintSet;
import org.apache.commons.math3.optim.linear.LinearObjectiveFunction;
import org.apache.commons.math3.optim.linear.NonNegativeConstraint;
import org.apache.commons.math3.optim.linear.PivotSelectionRule;
import org.apache.commons.math3.optim.linear.Relationship;
import org.apache.commons.math3.optim.linear.SimplexSolver;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

final class DownloadBoundTest {
  private static final double UNLIMITED = Double.POSITIVE_INFINITY;
  private static final double[] RATES = {50, 50, 20, 8, 1};
  private static final List<Plan> HEALTH_19_PLANS =
      IntStream.rangeClosed(1, 9).mapToObj(count -> new Plan(19 - count, count / 9.0)).toList();

  /** One plan of one repair with one set of sources. */
  private record Column(int repairIndex, int[] sources, double bytesPerSource) {}

  static IntStream listSeeds() {
    return IntStream.range(0, 40);
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void staysWithinTwoPercentBelowTheExactOptimum(int seed) {
    var random = new SplittableRandom(seed);
    double[] rates = random.ints(9, 0, RATES.length).mapToDouble(index -> RATES[index]).toArray();
    double sharedRate = seed % 4 == 0 ? random.nextInt(20, 100) : UNLIMITED;
    // The plans of a product-matrix code with four data pieces.
    List<Plan> plans = List.of(new Plan(4, 1), new Plan(5, 2 / 3.0), new Plan(6, 1 / 3.0));
    var repairs = new ArrayList<Repair>();
    for (int index = random.nextInt(1, 12); index > 0; index--) {
      int sourceCount = random.nextInt(4, 8);
      repairs.add(
          new Repair(
              drawSources(random, sourceCount, rates.length),
              plans.subList(0, random.nextInt(Math.min(3, sourceCount - 3)) + 1)));
    }
    double optimum = solveExactly(repairs, rates, sharedRate);
    assertThat(DownloadBound.computeSeconds(repairs, rates, sharedRate))
        .isBetween(0.98 * optimum, (1 + 1e-9) * optimum);
  }

  @Test
  void avoidsLimitedLinksWhereUnlimitedOnesSuffice() {
    List<Repair> repairs = List.of(new Repair(new int[] {0, 1, 2}, List.of(new Plan(2, 10))));
    assertThat(
            DownloadBound.computeSeconds(
                repairs, new double[] {1, UNLIMITED, UNLIMITED}, UNLIMITED))
        .isZero();
    assertThat(DownloadBound.computeSeconds(repairs, new double[] {1, 4, UNLIMITED}, UNLIMITED))
        .isBetween(1.98, 2.0001);
  }

  @Test
  void solvesTheFullSizeOutage() {
    var random = new SplittableRandom(1);
    double[] rates = new double[5000];
    Arrays.setAll(rates, host -> host < 3000 ? 50 : host < 4500 ? 20 : 8);
    List<Repair> repairs =
        IntStream.range(0, 300_000)
            .mapToObj(_ -> new Repair(drawSources(random, 19, rates.length), HEALTH_19_PLANS))
            .toList();
    // Plans of one piece need 2 pieces each. Ten whole pieces can fill all of the links.
    double secondsPerPiece = repairs.size() / Arrays.stream(rates).sum();
    assertThat(DownloadBound.computeSeconds(repairs, rates, UNLIMITED) / secondsPerPiece)
        .isBetween(3.0, 4.0);
  }

  private static int[] drawSources(SplittableRandom random, int sourceCount, int hostCount) {
    return random.ints(0, hostCount).distinct().limit(sourceCount).toArray();
  }

  /** The variables are the share of each column, and lastly the time. */
  private static double solveExactly(List<Repair> repairs, double[] rates, double sharedRate) {
    List<Column> columns = listColumns(repairs);
    int time = columns.size();
    double[][] shares = new double[repairs.size()][time + 1];
    double[][] loads = new double[rates.length + 1][time + 1];
    for (int index = 0; index < time; index++) {
      Column column = columns.get(index);
      shares[column.repairIndex()][index] = 1;
      for (int source : column.sources()) {
        loads[source][index] = column.bytesPerSource() / rates[source];
        loads[rates.length][index] += column.bytesPerSource() / sharedRate;
      }
    }
    var constraints = new ArrayList<LinearConstraint>();
    for (double[] share : shares) {
      constraints.add(new LinearConstraint(share, Relationship.EQ, 1));
    }
    for (double[] load : loads) {
      load[time] = -1;
      constraints.add(new LinearConstraint(load, Relationship.LEQ, 0));
    }
    double[] objective = new double[time + 1];
    objective[time] = 1;
    return new SimplexSolver(1e-9)
        .optimize(
            new LinearObjectiveFunction(objective, 0),
            new LinearConstraintSet(constraints),
            new NonNegativeConstraint(true),
            PivotSelectionRule.BLAND)
        .getValue();
  }

  private static List<Column> listColumns(List<Repair> repairs) {
    var columns = new ArrayList<Column>();
    for (int index = 0; index < repairs.size(); index++) {
      int[] sources = repairs.get(index).sources();
      for (Plan plan : repairs.get(index).plans()) {
        for (int mask = 0; mask < 1 << sources.length; mask++) {
          int selection = mask;
          if (Integer.bitCount(mask) == plan.sourceCount()) {
            int[] selected =
                IntStream.range(0, sources.length)
                    .filter(bit -> ChunkModel.hasBit(selection, bit))
                    .map(bit -> sources[bit])
                    .toArray();
            columns.add(new Column(index, selected, plan.bytesPerSource()));
          }
        }
      }
    }
    return columns;
  }
}
