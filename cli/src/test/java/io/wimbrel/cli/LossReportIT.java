package io.wimbrel.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.wimbrel.protocol.config.Json;
import io.wimbrel.testkit.cluster.BucketClient;
import io.wimbrel.testkit.cluster.ClusterOptions;
import io.wimbrel.testkit.cluster.LocalCluster;
import io.wimbrel.testkit.hosts.v1.HostFault;
import io.wimbrel.testkit.util.Waits;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.apache.commons.csv.CSVFormat;
import org.apache.commons.csv.CSVParser;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

/** The loss report of an outage, through the command line and the admin API. */
class LossReportIT {
  private static final Duration TIMEOUT = Duration.ofMinutes(2);
  private static final List<String> KEYS = List.of("a", "b/c", "=1+1,\"é\"\n");

  @TempDir private Path directory;
  @AutoClose private LocalCluster cluster;
  private final List<String> expectedPaths = new ArrayList<>();

  @Test
  void reportsEveryFileAndHostsThatRestoreThem() throws Exception {
    cluster =
        LocalCluster.startTemporary(
            directory.resolve("cluster"),
            new ClusterOptions().withShortLifetime().withHostCount(30));
    for (String name : List.of("first", "second", "third", "fourth")) {
      BucketClient bucket = cluster.getBucket(cluster.getClient().createSubscriber(name));
      for (String key : KEYS) {
        bucket.putObject(key, new byte[100]);
        expectedPaths.add(name + "/" + key);
      }
    }
    assertThat(queryJson("subscriber usage").valueStream().map(row -> row.get("bytes").asInt()))
        .containsExactly(300, 300, 300, 300, 0);
    cluster
        .getHosts()
        .injectFault(IntStream.rangeClosed(1, 22).boxed().toList(), HostFault.Action.OFFLINE);
    Waits.waitUntil(
        "every file has 8 live pieces",
        TIMEOUT,
        () -> queryJson("status").at("/health_histogram/8").asInt() == expectedPaths.size());

    JsonNode report = queryJson("loss");
    assertThat(report.get("unavailable_bytes").asInt()).isEqualTo(1200);
    assertThat(report.get("subscribers"))
        .hasSize(4)
        .isEqualTo(Json.MAPPER.readTree(sendRequest("loss").body()).get("subscribers"));
    assertThat(runCommand("loss").output()).contains("Unavailable files: 12", "fourth");
    assertPagesAreComplete();
    assertExportsAreComplete();

    List<Integer> rankedHosts =
        report
            .at("/recovery/hosts")
            .valueStream()
            .map(host -> host.get("host_id").asInt())
            .toList();
    assertThat(rankedHosts).hasSize(2);
    cluster.getHosts().injectFault(rankedHosts, HostFault.Action.CLEAR);
    Waits.waitUntil(
        "no file is unavailable", TIMEOUT, () -> queryJson("loss").get("subscribers").isEmpty());
  }

  private void assertPagesAreComplete() {
    List<String> paths = new ArrayList<>();
    String next = "";
    do {
      JsonNode page =
          queryJson("loss --files --limit 5" + (next.isEmpty() ? "" : " --after " + next));
      page.get("files").forEach(file -> paths.add(file.get("path").asString()));
      next = page.get("next").asString();
    } while (!next.isEmpty());
    assertThat(paths).containsExactlyInAnyOrderElementsOf(expectedPaths);
    assertThat(queryJson("loss --subscriber second").get("files")).hasSize(KEYS.size());
    runCommand("loss --after nonsense").assertFailure(2, "token of a previous page");
  }

  private void assertExportsAreComplete() throws Exception {
    Path file = directory.resolve("files.csv");
    queryJson("loss --files --csv " + file);
    String text = Files.readString(file);
    try (CSVParser rows = CSVParser.parse(text, CSVFormat.RFC4180)) {
      assertThat(rows.stream().skip(1).map(row -> row.get(1)))
          .containsExactlyInAnyOrderElementsOf(expectedPaths);
    }
    assertThat(sendRequest("loss/files.csv").body()).isEqualTo(text);
    assertThat(sendRequest("loss/subscribers.csv").body()).contains("third,3,300,3,300");
    assertThat(sendRequest("loss/files.csv?subscriber=unknown").statusCode()).isEqualTo(404);
  }

  private HttpResponse<String> sendRequest(String path) throws Exception {
    return AdminRequests.sendRequest(cluster, path);
  }

  private JsonNode queryJson(String command) {
    return runCommand(command + " --json").parseJson();
  }

  private CommandResult runCommand(String command) {
    return CommandResult.runOnCluster(cluster, (Object[]) command.split(" "));
  }
}
