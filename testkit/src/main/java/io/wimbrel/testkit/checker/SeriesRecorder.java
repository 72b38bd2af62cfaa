package io.wimbrel.testkit.checker;

import io.wimbrel.protocol.v1.ChunksGrantedEvent;
import io.wimbrel.testkit.history.HistoryEvent;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Map;
import java.util.TreeMap;

/** Samples the health histogram and the starts by health for report.html. */
final class SeriesRecorder implements EventHandler {
  private final ClusterModel model;
  private final long timeZero;
  private final CheckResult.Series series =
      new CheckResult.Series(new ArrayList<>(), new ArrayList<>());
  private final Map<Integer, Integer> startCountsByHealth = new TreeMap<>();

  SeriesRecorder(ClusterModel model, long timeZero) {
    this.model = model;
    this.timeZero = timeZero;
  }

  CheckResult.Series getSeries() {
    return series;
  }

  @Override
  public void handleEvent(HistoryEvent event) {
    if (event.message() instanceof ChunksGrantedEvent granted) {
      granted
          .getHealthsList()
          .forEach(health -> startCountsByHealth.merge(health, 1, Integer::sum));
    }
  }

  @Override
  public void sampleState(long time) {
    double seconds = Times.toSeconds(time - timeZero);
    series
        .health()
        .add(
            new CheckResult.HealthSample(
                seconds, Arrays.stream(model.totals.countsByActualHealth).boxed().toList()));
    startCountsByHealth.forEach(
        (health, count) -> series.starts().add(new CheckResult.StartCount(seconds, health, count)));
    startCountsByHealth.clear();
  }
}
