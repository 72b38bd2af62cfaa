package io.wimbrel.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.JsonNode;

class TurnoverBenchIT {
  @Test
  void replacesEveryHostAndReadsEveryFile() {
    JsonNode result =
        CommandResult.runCommand(
                List.of("bench turnover --hosts 30 --chunks 100 --duration-s 0 --json".split(" ")))
            .parseJson();

    assertThat(result.get("verified").asBoolean()).isTrue();
    assertThat(result.get("turnovers")).hasSize(1);
    JsonNode turnover = result.get("turnovers").get(0);
    assertThat(turnover.get("max_host_id").asInt()).isEqualTo(60);
    assertThat(turnover.get("repairs").asInt()).isGreaterThanOrEqualTo(200);
    assertThat(turnover.get("metadata_rss_mib").asInt()).isPositive();
  }
}
