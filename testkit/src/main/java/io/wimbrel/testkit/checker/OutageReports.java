package io.wimbrel.testkit.checker;

import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Combines the measurements of a finished history into the account of where the time went. */
record OutageReports(
    RunOutline outline,
    OutageTimes times,
    OutageLimits limits,
    HostLinks links,
    ProcessResources resources) {

  List<OutageReport> listReports() {
    return IntStream.range(0, times.listOutages().size()).mapToObj(this::createReport).toList();
  }

  /** The means end with the initial backlog, if the run has one and no outage. */
  Usage measureRun() {
    long end = times.getLastTime();
    long drainTime = times.getInitialDrainTime();
    boolean drained = times.listOutages().isEmpty() && drainTime > outline.loadingEnd;
    return measureUsage(
        new Window(outline.loadingEnd, drained ? Math.min(drainTime, end) : end, end));
  }

  private OutageReport createReport(int index) {
    OutageTimes.Outage outage = times.listOutages().get(index);
    long end = Math.max(outage.start, Math.min(outage.safetyTime, times.getLastTime()));
    OutageLimits.Limits outageLimits =
        limits.computeLimits(
            index, Times.toSeconds(Math.min(outage.firstDetectionTime, end) - outage.start));
    Window window = outage.phases.getWindow(end);
    return new OutageReport(
        Times.toSeconds(outage.start - outline.loadingEnd),
        outageLimits.chunkCount(),
        outageLimits.limitSeconds(),
        outageLimits.planSeconds(),
        Figures.roundValue(outage.chunkNanosAtRisk / Times.SECOND),
        createMilestone(outage.start, outage.safetyTime, outage.piecesUntilSafety),
        createMilestone(outage.start, outage.drainTime, outage.piecesUntilDrain),
        outage.phases.summarizeChunks(window),
        measureUsage(window));
  }

  private OutageReport.@Nullable Milestone createMilestone(long from, long to, long pieceCount) {
    return to == Times.NEVER
        ? null
        : new OutageReport.Milestone(
            Times.toSeconds(to - from),
            links.sumSentBytes(from, to),
            links.sumReceivedBytes(from, to),
            pieceCount);
  }

  private Usage measureUsage(Window window) {
    return new Usage(
        Times.toSeconds(window.end() - window.start()),
        Times.toSeconds(window.getStepNanos()),
        links.measureClasses(window),
        resources.measureGroups(window, links.listProcessClasses()));
  }
}
