package io.wimbrel.testkit.checker;

import static io.wimbrel.protocol.config.Ranges.checkRange;
import static java.util.Objects.requireNonNullElse;

import com.google.common.collect.Range;
import com.google.common.collect.RangeMap;
import com.google.common.collect.TreeRangeMap;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Link rates that the network imposed outside the product. They replace the scenario's own. */
public final class LinkRates {
  private static final Pattern HOST_RATE =
      Pattern.compile("(\\d{1,9})-(\\d{1,9}):(\\d+(\\.\\d+)?)");

  public static final LinkRates NONE = new LinkRates(List.of(), null);

  private final RangeMap<Integer, Double> mbitByHostId = TreeRangeMap.create();
  private final @Nullable Double workerMbit;

  /** Each element of hostRates is FIRST_ID-LAST_ID:MBIT. */
  public LinkRates(List<String> hostRates, @Nullable Double workerMbit) {
    checkRange("the workers' link rate", workerMbit, 1e-6, 1e6);
    this.workerMbit = workerMbit;
    for (String hostRate : hostRates) {
      Matcher match = HOST_RATE.matcher(hostRate.strip());
      if (!match.matches() || Integer.parseInt(match.group(1)) > Integer.parseInt(match.group(2))) {
        throw new IllegalArgumentException(
            "a host link must be FIRST_ID-LAST_ID:MBIT, such as 1-60:50, but was '"
                + hostRate
                + "'");
      }
      mbitByHostId.put(
          Range.closed(Integer.valueOf(match.group(1)), Integer.valueOf(match.group(2))),
          Double.valueOf(match.group(3)));
    }
  }

  /** A scenarioMbit of 0 is unlimited, which gives infinity. */
  double getHostBytesPerSecond(int hostId, double scenarioMbit) {
    return toBytesPerSecond(requireNonNullElse(mbitByHostId.get(hostId), scenarioMbit));
  }

  double getWorkerBytesPerSecond(double scenarioMbit) {
    return toBytesPerSecond(requireNonNullElse(workerMbit, scenarioMbit));
  }

  static double toBytesPerSecond(double mbit) {
    return mbit == 0 ? Double.POSITIVE_INFINITY : mbit * 1e6 / 8;
  }
}
