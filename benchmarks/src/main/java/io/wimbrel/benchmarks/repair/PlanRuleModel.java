package io.wimbrel.benchmarks.repair;

import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.Random;
import java.util.stream.IntStream;

/**
 * Compares rules for choosing a repair's plan, on FIFO links whose rates are known. It prints the
 * seconds from the first grant to safety, and the pieces downloaded per chunk; see
 * journal/repair-plans.md.
 */
public final class PlanRuleModel {
  private static final int SUB_BLOCK_COUNT = 9;
  private static final int SAFE_HEALTH = 20;
  private static final int REPAIRS_PER_HOST = 3;
  private static final double SURVEY_S = 0.17;
  private static final double COMMIT_S = 0.2;

  private enum Rule {
    WHOLE_PIECES,
    EARLIEST_FINISH,
    FEWEST_BYTES,
    BACKLOG,
    BACKLOG_AND_RATE;

    double computeCost(double pieceS, double linkS, double backlogS) {
      return switch (this) {
        case EARLIEST_FINISH, FEWEST_BYTES -> backlogS + linkS;
        case BACKLOG, WHOLE_PIECES -> linkS * (backlogS + linkS / 2);
        case BACKLOG_AND_RATE -> linkS * Math.sqrt(pieceS) * (backlogS + linkS / 2);
      };
    }
  }

  private record Link(double mbit, double roundTripS) {}

  /**
   * An outage.
   *
   * @param chunkCounts element n is the number of chunks that lack n + 1 pieces for safety
   * @param links the links of ten hosts, the first of which is the fastest
   */
  private record Outage(
      String name,
      int hosts,
      int workers,
      List<Integer> chunkCounts,
      double pieceMbit,
      List<Link> links) {}

  /** A host as a survey saw it, and the work that the surveying worker had sent to it by then. */
  private record Source(int host, double idleTimeS, double ownWorkS) {}

  /** A worker's slot that becomes free if sources is empty, and otherwise ends its survey. */
  private record Event(double timeS, int worker, List<Source> sources) {}

  private record Plan(double cost, int count, int[] hosts) {}

  private final Outage outage;
  private final Rule rule;
  private final double[] idleTimesS;
  private final double[][] ownWorkS;

  private PlanRuleModel(Outage outage, Rule rule) {
    this.outage = outage;
    this.rule = rule;
    idleTimesS = new double[outage.hosts()];
    ownWorkS = new double[outage.workers()][outage.hosts()];
  }

  public static void main(String[] arguments) {
    List<Link> skewed =
        createLinks(1, new Link(16, 0.015), 5, new Link(3.2, 0.06), new Link(1.2, 0.15));
    for (Outage outage :
        List.of(
            new Outage("outage-400", 98, 3, List.of(560, 70), 2.36, createReferenceLinks(0.44)),
            new Outage(
                "outage-1000", 98, 3, List.of(905, 468, 140, 47), 2.36, createReferenceLinks(0.25)),
            new Outage("skewed-links", 102, 3, List.of(140, 112, 72, 44, 20, 12), 2.36, skewed),
            new Outage(
                "emergency",
                460,
                13,
                List.of(12_000, 9900, 5250, 1950, 600, 300),
                5.37,
                createReferenceLinks(1)))) {
      for (Rule rule : Rule.values()) {
        System.out.println(
            outage.name() + " " + rule + ": " + new PlanRuleModel(outage, rule).runOutage());
      }
    }
  }

  private static List<Link> createReferenceLinks(double scale) {
    return createLinks(
        6, new Link(50 * scale, 0.02), 3, new Link(20 * scale, 0.08), new Link(8 * scale, 0.16));
  }

  private static List<Link> createLinks(
      int fastCount, Link fast, int mediumCount, Link medium, Link slow) {
    return IntStream.range(0, 10)
        .mapToObj(
            index -> index < fastCount ? fast : index < fastCount + mediumCount ? medium : slow)
        .toList();
  }

  private String runOutage() {
    var random = new Random(1);
    int[] healths =
        IntStream.range(0, outage.chunkCounts().size())
            .flatMap(index ->
                IntStream.generate(() -> SAFE_HEALTH - 1 - index)
                    .limit(outage.chunkCounts().get(index)))
            .sorted()
            .toArray();
    var events = new PriorityQueue<>(Comparator.comparingDouble(Event::timeS));
    for (int slot = 0; slot < REPAIRS_PER_HOST * outage.hosts(); slot++) {
      events.add(new Event(random.nextDouble(0.1), slot % outage.workers(), List.of()));
    }
    int startedCount = 0;
    double pieceCount = 0;
    double endS = 0;
    while (!events.isEmpty()) {
      Event event = events.remove();
      endS = event.timeS();
      if (!event.sources().isEmpty()) {
        Plan plan = choosePlan(event);
        pieceCount += (double) plan.count() * plan.hosts().length / SUB_BLOCK_COUNT;
        double safeS = sendRequests(event, plan) + getPieceS(0) + COMMIT_S;
        events.add(new Event(safeS, event.worker(), List.of()));
      } else if (startedCount < healths.length) {
        List<Source> sources =
            random
                .ints(0, outage.hosts())
                .distinct()
                .limit(healths[startedCount++])
                .mapToObj(host ->
                    new Source(
                        host,
                        Math.max(idleTimesS[host], event.timeS()),
                        ownWorkS[event.worker()][host]))
                .toList();
        events.add(new Event(event.timeS() + SURVEY_S, event.worker(), sources));
      }
    }
    return "%.1f s, %.1f pieces".formatted(endS, pieceCount / healths.length);
  }

  private Plan choosePlan(Event survey) {
    int minCount =
        rule == Rule.WHOLE_PIECES ? SUB_BLOCK_COUNT : SAFE_HEALTH - survey.sources().size();
    return IntStream.rangeClosed(minCount, rule == Rule.FEWEST_BYTES ? minCount : SUB_BLOCK_COUNT)
        .mapToObj(count -> chooseSources(survey, count))
        .min(Comparator.comparingDouble(Plan::cost))
        .orElseThrow();
  }

  private Plan chooseSources(Event survey, int count) {
    List<Source> chosen =
        survey.sources().stream()
            .sorted(Comparator.comparingDouble(source -> computeCost(survey, source, count)))
            .limit(2L * SUB_BLOCK_COUNT + 1 - count)
            .toList();
    double[] costs =
        chosen.stream().mapToDouble(source -> computeCost(survey, source, count)).toArray();
    return new Plan(
        rule == Rule.EARLIEST_FINISH ? costs[costs.length - 1] : Arrays.stream(costs).sum(),
        count,
        chosen.stream().mapToInt(Source::host).toArray());
  }

  private double computeCost(Event survey, Source source, int count) {
    double unreportedS = ownWorkS[survey.worker()][source.host()] - source.ownWorkS();
    double pieceS = getPieceS(source.host());
    return rule.computeCost(
        pieceS,
        pieceS * count / SUB_BLOCK_COUNT,
        Math.max(0, source.idleTimeS() + unreportedS - survey.timeS()));
  }

  /** Returns when the last response arrives. */
  private double sendRequests(Event survey, Plan plan) {
    double endS = 0;
    for (int host : plan.hosts()) {
      double linkS = getPieceS(host) * plan.count() / SUB_BLOCK_COUNT;
      double oneWayS = getLink(host).roundTripS() / 2;
      idleTimesS[host] = Math.max(idleTimesS[host], survey.timeS() + oneWayS) + linkS;
      ownWorkS[survey.worker()][host] += linkS;
      endS = Math.max(endS, idleTimesS[host] + oneWayS);
    }
    return endS;
  }

  private double getPieceS(int host) {
    return outage.pieceMbit() / getLink(host).mbit();
  }

  private Link getLink(int host) {
    return outage.links().get(host % outage.links().size());
  }
}
