package io.wimbrel.worker;

import static org.assertj.core.api.Assertions.assertThat;

import io.wimbrel.protocol.v1.HostLinkRates;
import io.wimbrel.protocol.v1.RepairBottleneck;
import io.wimbrel.transfer.piece.RequestTimes;
import io.wimbrel.transfer.piece.TransferLoad;
import java.util.Collections;
import java.util.Map;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class LoadMeterTest {
  @ParameterizedTest
  @CsvSource({
    "80, 10,  0, 700, 200, 100, none,   HOST_UPLINKS",
    "10, 80,  0, 700, 200, 100, none,   HOST_DOWNLINKS",
    "80, 10,  0,  50, 100, 850, none,   HOST_DISKS",
    "10, 10, 70, 700, 200, 100, none,   METADATA",
    "10, 10,  0, 700, 200, 100, none,   WORKERS",
    "80, 10,  0, 700, 200, 100, link,   WORKERS",
    "80, 10,  0,  50, 100, 850, cpu,    WORKERS",
    "80, 10,  0, 100, 800, 100, memory, WORKERS",
    "80, 10,  0, 700, 200, 100, memory, HOST_UPLINKS"
  })
  void attributesMostRepairsToTheSaturatedResource(
      int readCount,
      int writeCount,
      int metadataCount,
      long queuedNanos,
      long serviceNanos,
      long otherNanos,
      String exhaustedResource,
      String expectedBottleneck) {
    var meter = new LoadMeter(0);

    meter.addSample(
        new LoadMeter.WorkerState(
            100,
            metadataCount,
            exhaustedResource.equals("memory"),
            exhaustedResource.equals("cpu")),
        new TransferLoad(
            new RequestTimes.Sample(
                readCount,
                readCount * queuedNanos,
                readCount * serviceNanos,
                readCount * otherNanos),
            new RequestTimes.Sample(
                writeCount,
                writeCount * queuedNanos,
                writeCount * serviceNanos,
                writeCount * otherNanos),
            exhaustedResource.equals("link"),
            HostLinkRates.getDefaultInstance()));

    var busiest =
        Collections.max(
            meter.getLoad().getWaitingRepairsMap().entrySet(), Map.Entry.comparingByValue());
    assertThat(RepairBottleneck.forNumber(busiest.getKey()))
        .hasToString("REPAIR_BOTTLENECK_" + expectedBottleneck);
  }
}
