package io.wimbrel.metadata.backup;

import java.util.Locale;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * The name of a log segment, logs/CHAIN-INDEX-TIME.log. Names sort in the order of the cluster
 * group's log, whose indexes also increase across restores.
 *
 * @param chain shared by segments that continue each other: the INDEX.TIME of the first
 * @param clusterIndex the cluster group's log index in the segment's last cut
 * @param firstCutMs when the segment's first cut ended
 */
record SegmentName(String chain, long clusterIndex, long firstCutMs) {
  static final String DIRECTORY = "logs/";

  private static final Pattern PATTERN =
      Pattern.compile(DIRECTORY + "(\\d{19}\\.\\d{13})-(\\d{19})-(\\d{13})\\.log");

  static SegmentName startChain(long clusterIndex, long cutMs) {
    return new SegmentName(
        String.format(Locale.ROOT, "%019d.%013d", clusterIndex, cutMs), clusterIndex, cutMs);
  }

  static Optional<SegmentName> parseName(String name) {
    return Optional.of(PATTERN.matcher(name))
        .filter(Matcher::matches)
        .map(match ->
            new SegmentName(
                match.group(1), Long.parseLong(match.group(2)), Long.parseLong(match.group(3))));
  }

  /** Returns "" for a name that is no segment's. */
  static String getChain(String name) {
    return parseName(name).map(SegmentName::chain).orElse("");
  }

  @Override
  public String toString() {
    return String.format(
        Locale.ROOT, "%s%s-%019d-%013d.log", DIRECTORY, chain, clusterIndex, firstCutMs);
  }
}
