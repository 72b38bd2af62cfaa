package io.wimbrel.cli;

import io.wimbrel.admin.query.HistoryQuery;
import java.util.List;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "incidents",
    description = "List recorded outages, newest first: their hosts, effect and cost.")
final class IncidentsCommand extends ClientCommand implements Runnable {
  private static final int MAX_TABLE_PROVIDERS = 3;

  @Parameters(arity = "0..1", paramLabel = "ID", description = "Show this incident in full.")
  private @Nullable Integer incidentId;

  @Option(names = "--limit", description = "The most incidents to list.")
  private int limit = 20;

  @Override
  public void run() {
    Integer selectedId = incidentId;
    List<HistoryQuery.IncidentRow> incidents =
        cluster.runQuery(access ->
            HistoryQuery.listIncidents(access, selectedId == null ? limit : Integer.MAX_VALUE));
    if (selectedId == null) {
      output.printResult(incidents, this::formatIncidents);
    } else {
      output.printResult(
          incidents.stream()
              .filter(incident -> incident.id() == selectedId)
              .findFirst()
              .orElseThrow(() ->
                  new IllegalArgumentException("incident " + selectedId + " is not recorded")),
          incident ->
              TextFormat.formatMissingWrites(HistoryQuery.listMissingWrites(List.of(incident)))
                  + formatIncident(incident));
    }
  }

  private String formatIncidents(List<HistoryQuery.IncidentRow> incidents) {
    return incidents.isEmpty()
        ? "No incident is recorded."
        : TextFormat.formatMissingWrites(HistoryQuery.listMissingWrites(incidents))
            + TextFormat.formatTable(
                List.of(
                    "ID",
                    "START",
                    "END",
                    "HOSTS",
                    "AT RISK",
                    "UNAVAILABLE",
                    "TIME TO SAFETY",
                    "REPAIR TRAFFIC",
                    "PROVIDERS"),
                incidents,
                incident ->
                    List.of(
                        incident.id(),
                        TextFormat.formatTime(incident.startedAt()),
                        TextFormat.formatTime(incident.endedAt()),
                        incident.hosts().size(),
                        formatPeak(incident, incident.peakUnsafeChunks()),
                        formatPeak(incident, incident.peakUnavailableChunks()),
                        formatTimeToSafety(incident),
                        TextFormat.formatBytes(incident.repairBytes()),
                        formatProviders(incident, MAX_TABLE_PROVIDERS)))
            + TextFormat.formatLimitNote(incidents.size(), limit);
  }

  private static String formatIncident(HistoryQuery.IncidentRow incident) {
    return """
    Start:           %s
    End:             %s
    Time to safety:  %s
    Peak chunks:     %,d to repair, %s at risk, %s unavailable%s
    Repair traffic:  %s
    Providers:       %s
    Hosts:           %s

    %s\
    """
        .formatted(
            TextFormat.formatTime(incident.startedAt()),
            TextFormat.formatTime(incident.endedAt()),
            formatTimeToSafety(incident),
            incident.peakDegradedChunks(),
            formatPeak(incident, incident.peakUnsafeChunks()),
            formatPeak(incident, incident.peakUnavailableChunks()),
            (incident.healthWasUnknown() ? "; health was unknown at times" : "")
                + (incident.allHostsWereUnreachable() ? "; no host answered" : ""),
            TextFormat.formatBytes(incident.repairBytes()),
            formatProviders(incident, Integer.MAX_VALUE),
            TextFormat.formatCell(incident.hosts()),
            TextFormat.formatTable(
                List.of("SAMPLE OF UNAVAILABLE FILES"), incident.unavailableFiles(), List::of));
  }

  private static String formatPeak(HistoryQuery.IncidentRow incident, long chunkCount) {
    return incident.allHostsWereUnreachable() && chunkCount == 0
        ? "unknown"
        : "%,d".formatted(chunkCount);
  }

  private static String formatTimeToSafety(HistoryQuery.IncidentRow incident) {
    return incident.timeToSafetyS() == null
        ? "not reached"
        : TextFormat.formatDuration(incident.timeToSafetyS())
            + (incident.countedFromIncident() == incident.id()
                ? ""
                : " from the start of incident " + incident.countedFromIncident());
  }

  private static String formatProviders(HistoryQuery.IncidentRow incident, int maxCount) {
    int omittedCount = incident.hostsByProvider().size() - maxCount;
    return incident.hostsByProvider().entrySet().stream()
            .limit(maxCount)
            .map(entry -> TextFormat.escapeText(entry.getKey()) + " (" + entry.getValue() + ")")
            .collect(Collectors.joining(", "))
        + (omittedCount > 0 ? " and " + omittedCount + " more" : "");
  }
}
