package io.wimbrel.cli;

import io.wimbrel.protocol.config.Json;
import io.wimbrel.testkit.checker.OutageReport;
import io.wimbrel.testkit.checker.Usage;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/** Formats the part of a scenario report that says where the time went. */
final class TimeTables {
  private static final int SLICE_COUNT = 10;

  private TimeTables() {}

  /** Shows each outage that put chunks at risk, or else the whole run. */
  static String formatTables(JsonNode report) {
    var text = new StringBuilder();
    for (JsonNode node : report.path("outages")) {
      OutageReport outage = Json.MAPPER.treeToValue(node, OutageReport.class);
      if (!outage.chunks().last().isEmpty()) {
        text.append(formatOutage(outage));
      }
    }
    if (text.isEmpty() && report.has("usage")) {
      text.append(formatUsage(Json.MAPPER.treeToValue(report.get("usage"), Usage.class)));
    }
    return text.toString();
  }

  private static String formatOutage(OutageReport outage) {
    OutageReport.Chunks chunks = outage.chunks();
    return String.join(
        "\n",
        "\nOutage at %s s: %,d chunks at risk, limit_s %s, plan_limit_s %s, %s chunk-seconds at risk"
            .formatted(
                formatNumber(outage.atS()),
                outage.chunksAtRisk(),
                formatNumber(outage.limitS()),
                formatNumber(outage.planLimitS()),
                formatNumber(outage.chunkSecondsAtRisk())),
        TextFormat.formatTable(
            List.of("UNTIL", "SECONDS", "DOWNLOADED MB", "UPLOADED MB", "PIECES BUILT"),
            List.of(
                listMilestoneCells("safety", outage.safety()),
                listMilestoneCells("full health", outage.fullHealth())),
            row -> row),
        TextFormat.formatTable(
            List.of("PHASE", "COUNT", "50%", "90%", "LAST"),
            List.copyOf(chunks.phases().entrySet()),
            phase ->
                listCells(
                    phase.getKey(),
                    phase.getValue().count(),
                    phase.getValue().p50S(),
                    phase.getValue().p90S(),
                    phase.getValue().lastS())),
        "Chunks by pieces built until they were safe: " + chunks.countsByBuiltPieces(),
        "The last 10% by cause: " + chunks.tailCauses(),
        TextFormat.formatTable(
            List.of(
                "LAST CHUNKS",
                "HEALTH",
                "KNOWN",
                "GRANTED",
                "STORED",
                "SAFE",
                "GRANTS",
                "WORKER",
                "CAUSE"),
            chunks.last(),
            chunk ->
                listCells(
                    chunk.chunkId(),
                    chunk.health(),
                    chunk.knownS(),
                    chunk.grantedS(),
                    chunk.storedS(),
                    chunk.safeS(),
                    chunk.grantCount(),
                    chunk.worker(),
                    chunk.cause())),
        formatUsage(outage.usage()).stripLeading());
  }

  private static String formatUsage(Usage usage) {
    return "\nMeans over the first %s s:\n".formatted(formatNumber(usage.durationS()))
        + TextFormat.formatTable(
            List.of(
                "LINKS",
                "HOSTS",
                "SENT MB/S",
                "RECEIVED MB/S",
                "UP %",
                "P10",
                "P90",
                "DOWN %",
                "UP % IN EACH TENTH, UNTIL THE END"),
            usage.links(),
            links ->
                listCells(
                    links.name(),
                    links.hostCount(),
                    links.sentMbPerS(),
                    links.receivedMbPerS(),
                    links.uplinkPercent(),
                    links.uplinkPercentP10(),
                    links.uplinkPercentP90(),
                    links.downlinkPercent(),
                    formatSlices(links.uplinkPercentSeries())))
        + "\n"
        + TextFormat.formatTable(
            List.of(
                "MEDIAN PROCESS",
                "COUNT",
                "CORES",
                "MAX",
                "READ MB/S",
                "WRITTEN MB/S",
                "MACHINE CPU %",
                "DISK %",
                "SENT MB/S",
                "RECEIVED MB/S"),
            usage.roles(),
            group ->
                listCells(
                    group.name(),
                    group.processCount(),
                    "%.2f".formatted(group.cores()),
                    "%.2f".formatted(group.maxCores()),
                    group.diskReadMbPerS(),
                    group.diskWrittenMbPerS(),
                    group.machineCpuPercent(),
                    group.machineDiskPercent(),
                    group.machineSentMbPerS(),
                    group.machineReceivedMbPerS()));
  }

  private static List<?> listMilestoneCells(String name, OutageReport.@Nullable Milestone work) {
    return work == null
        ? listCells(name, "not reached", null, null, null)
        : listCells(
            name,
            work.timeS(),
            work.downloadedBytes() / 1e6,
            work.uploadedBytes() / 1e6,
            work.builtPieces());
  }

  /** Returns the mean of each tenth of series. */
  private static String formatSlices(List<@Nullable Double> series) {
    var means = new ArrayList<String>();
    for (int slice = 0; slice < SLICE_COUNT; slice++) {
      IntStream.range(
              slice * series.size() / SLICE_COUNT, (slice + 1) * series.size() / SLICE_COUNT)
          .mapToObj(series::get)
          .filter(Objects::nonNull)
          .mapToDouble(Double::doubleValue)
          .average()
          .ifPresent(mean -> means.add("%3.0f".formatted(mean)));
    }
    return String.join(" ", means);
  }

  private static List<?> listCells(@Nullable Object... values) {
    var cells = new ArrayList<Object>();
    for (Object value : values) {
      cells.add(value == null || value instanceof Double ? formatNumber((Double) value) : value);
    }
    return cells;
  }

  private static String formatNumber(@Nullable Double value) {
    return value == null ? "-" : String.format(Locale.ROOT, "%.1f", value);
  }
}
