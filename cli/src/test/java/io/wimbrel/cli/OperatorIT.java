package io.wimbrel.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.wimbrel.protocol.v1.Subscriber;
import io.wimbrel.testkit.cluster.BucketClient;
import io.wimbrel.testkit.cluster.ClusterOptions;
import io.wimbrel.testkit.cluster.LocalCluster;
import io.wimbrel.testkit.hosts.v1.HostFault;
import io.wimbrel.testkit.util.Waits;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.DisabledIfEnvironmentVariable;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

/** The operator commands, the admin API and the dashboard, on one running cluster. */
class OperatorIT {
  private static final Duration TIMEOUT = Duration.ofMinutes(2);

  @TempDir static Path directory;
  private static LocalCluster cluster;

  @BeforeAll
  static void startCluster() {
    cluster =
        LocalCluster.startTemporary(
            directory.resolve("cluster"),
            new ClusterOptions()
                .withShortLifetime()
                .withHostCount(60)
                .withConfig("piece_bytes", 1024));
  }

  @AfterAll
  static void stopCluster() {
    cluster.close();
  }

  @Test
  void predictsExplainsAndRepairsOutage() {
    List<Integer> failingHosts = uploadFile("outage/a/file").subList(0, 12);
    String hostIds = joinIds(failingHosts);
    JsonNode impact = queryJson("impact --hosts " + hostIds);
    assertThat(impact.at("/worst_files/0/path").asString()).isEqualTo("backup/outage/a/file");
    assertThat(queryJson("explain backup/outage").get("state").asString()).isEqualTo("healthy");
    runCommand("host remove " + hostIds).assertFailure(1, "fewer than 20 live pieces");

    queryJson("repair pause");
    cluster.getHosts().injectFault(failingHosts, HostFault.Action.OFFLINE);
    Waits.waitUntil(
        "the predicted health is reached",
        TIMEOUT,
        () -> queryJson("status").get("health_histogram").equals(impact.get("health_histogram")));

    assertThat(queryJson("host list --condition offline"))
        .hasSize(12)
        .allSatisfy(host ->
            assertThat(Instant.parse(host.get("offline_since").asString()))
                .isBeforeOrEqualTo(Instant.now()));
    assertThat(
            queryJson("host providers")
                .valueStream()
                .mapToInt(provider -> provider.at("/hosts_by_condition/offline").asInt())
                .sum())
        .isEqualTo(12);
    assertThat(runCommand("health backup/outage/a/file").output()).contains(hostIds);
    assertThat(queryJson("health").get("health").asInt()).isEqualTo(18);
    assertThat(runCommand("files --limit 1").output()).contains("18", "backup/outage/a/file");
    assertThat(runCommand("explain backup/outage").output())
        .contains("backup/outage/a/file", "paused");
    assertThat(runCommand("status --runbook").output())
        .contains(
            "Safety:  " + impact.get("unsafe_chunks") + " chunk",
            "at risk",
            "chunks_unsafe",
            "Add workers");
    Waits.waitUntil(
        "the incident has the chunks at risk",
        TIMEOUT,
        () ->
            queryJson("incidents").at("/0/peak_unsafe_chunks").equals(impact.get("unsafe_chunks"))
                && queryJson("incidents").at("/0/time_to_safety_s").isNull());
    queryJson("repair resume");
    Waits.waitUntil(
        "no chunk needs repair",
        TIMEOUT,
        () -> queryJson("status").get("degraded_chunks").asInt() == 0);
    assertThat(queryJson("fsck").get("mismatch_count").asInt()).isZero();
    Waits.waitUntil(
        "the incident ends",
        TIMEOUT,
        () ->
            queryJson("incidents").at("/0/ended_at").isString()
                && queryJson("incidents").at("/0/repair_bytes").asLong() > 0);
    JsonNode incident = queryJson("incidents").get(0);
    assertThat(incident.get("hosts").valueStream().map(JsonNode::asInt)).containsAll(failingHosts);
    assertThat(incident.get("time_to_safety_s").asDouble()).isPositive();
    assertThat(runCommand("incidents " + incident.get("id")).output())
        .contains("Time to safety", "provider-");
    runCommand("incidents 999").assertFailure(2, "incident 999 is not recorded");
    assertThat(queryJson("actions --limit 2").findValuesAsString("command"))
        .containsExactly("repair resume", "repair pause");
    JsonNode capacity = queryJson("capacity");
    assertThat(capacity.at("/total/stored_bytes").asLong())
        .isGreaterThan(capacity.get("data_bytes").asLong())
        .isEqualTo(
            capacity
                .get("providers")
                .valueStream()
                .mapToLong(provider -> provider.get("stored_bytes").asLong())
                .sum());
  }

  @Test
  void drainsAndRemovesHosts() {
    List<Integer> hostIds = uploadFile("drain/file").subList(0, 2);
    queryJson("repair pause");
    queryJson("host drain " + joinIds(hostIds));
    assertThat(queryJson("explain backup/drain/file").get("state").asString()).isEqualTo("paused");
    queryJson("repair resume");

    assertThat(queryJson("host drain --wait " + joinIds(hostIds)).get("remaining_pieces").asInt())
        .isZero();
    queryJson("host remove " + joinIds(hostIds));

    assertThat(listLiveHosts("drain/file")).hasSize(30).doesNotContainAnyElementsOf(hostIds);
    assertThat(cluster.getDefaultBucket().getObject("drain/file"))
        .asString(StandardCharsets.UTF_8)
        .isEqualTo("drain/file");
    runCommand("host drain " + joinIds(IntStream.rangeClosed(1, 45).boxed().toList()))
        .assertFailure(1, "add hosts first");
    for (String action : List.of("drain", "cancel-drain", "release", "remove", "list --hosts")) {
      runCommand("host " + action + " 999").assertFailure(2, "host 999 is not registered");
    }
  }

  @Test
  void drainsEveryHostOfProvider() {
    List<JsonNode> expectedIds = queryJson("host list --provider provider-1").findValues("id");
    queryJson("host drain --provider provider-1");
    assertThat(queryJson("host list --condition draining").findValues("id"))
        .isNotEmpty()
        .isEqualTo(expectedIds);
    assertThat(queryJson("actions --limit 1").findValuesAsString("command"))
        .containsExactly("host drain --provider provider-1");
    queryJson("host cancel-drain --provider provider-1");
    assertThat(queryJson("host list --condition draining")).isEmpty();
    runCommand("host drain --provider none").assertFailure(2, "no host has provider 'none'");
    runCommand("host drain").assertFailure(2, "at least one host, provider, region or subnet");
  }

  @Test
  void managesSubscribers() {
    BucketClient original = openBucket(queryJson("subscriber create acme"));
    original.putObject("file", new byte[] {1});
    runCommand("subscriber create acme").assertFailure(1, "already exists");
    runCommand("subscriber create A").assertFailure(2, "3 to 63");
    runCommand("subscriber delete acme").assertFailure(1, "not empty");
    assertThat(runCommand("subscriber list --json").output())
        .contains("acme")
        .doesNotContain(original.subscriber().getSecretAccessKey());

    BucketClient rotated = openBucket(queryJson("subscriber rotate-key acme"));

    assertThat(rotated.getObject("file")).containsExactly(1);
    assertThatThrownBy(() -> original.getObject("file")).hasMessageContaining("403");
    rotated.deleteObject("file");
    queryJson("subscriber delete acme");
    runCommand("health acme").assertFailure(1, "does not exist");
  }

  @Test
  void adminApiRequiresToken() throws Exception {
    assertThat(sendRequest("/-/ready", "none").statusCode()).isEqualTo(200);
    for (String path : List.of("/api/v1/status", "/api/v1/hosts", "/metrics", "/metrics/cluster")) {
      assertThat(sendRequest(path, "wrong").statusCode()).isEqualTo(401);
      assertThat(sendRequest(path, getToken()).statusCode()).isEqualTo(200);
    }
    assertThat(sendRequest("/metrics/cluster", getToken()).body())
        .contains("wimbrel_cluster_chunks{health=\"30\"}", "wimbrel_cluster_repaired_chunks_total");
    assertThat(
            sendRequest("/api/v1/hosts?" + "host=1&".repeat(5000) + "host=999", getToken()).body())
        .contains("host 999 is not registered");
    assertThat(sendRequest("/api/v1/files?limit=many", getToken()).body())
        .contains("limit", "many");
  }

  @Test
  void exportsEveryMetricOfAlertRulesAndGrafanaDashboard() throws Exception {
    // The pause raises an alert, without which wimbrel_cluster_alerts has no series.
    queryJson("repair pause");
    Waits.waitUntil(
        "the pause raises an alert",
        TIMEOUT,
        () -> runCommand("status").output().contains("repair_paused"));
    String metrics = sendRequest("/metrics/cluster", getToken()).body();
    queryJson("repair resume");

    for (String file : List.of("prometheus/alerts.yml", "grafana/wimbrel.json")) {
      assertThat(
              Pattern.compile("wimbrel_\\w+")
                  .matcher(Files.readString(Path.of("../deploy", file)))
                  .results())
          .isNotEmpty()
          .allSatisfy(name -> assertThat(metrics).contains("# TYPE " + name.group() + " "));
    }
  }

  @Test
  @DisabledIfEnvironmentVariable(named = "WIMBREL_NO_BROWSER", matches = "1")
  void dashboardRequiresTokenAndShowsNamesAsText() throws Exception {
    uploadFile("markup/<img src=x onerror=alert(1)>&a=b#c\u202E+%41");
    try (var browser = new HeadlessBrowser(directory.resolve("browser"), cluster.getAdminUri())) {
      browser.submitInput("#token", "wrong");
      browser.waitForText("#summary", "The token is not valid");
      browser.submitInput("#token", getToken());
      browser.waitForText("#figures", "Worst health");
      browser.waitForText("#providers", "provider-");

      browser.submitInput("#path", "backup/markup/");
      browser.waitForText(
          "#browser td .link", "backup/markup/<img src=x onerror=alert(1)>&a=b#c\\u202e+%41");
      browser.clickElement("#browser td .link");
      browser.waitForText("#browser", "Repair starts at health 27");
      browser.clickElement("#browser td .link");
      browser.waitForText("#hosts", "online");
      browser.submitInput("#impact-provider", "<img src=x>");
      browser.waitForText("#impact", "no host has provider '<img src=x>'");

      assertThat(browser.evaluateScript("document.body.innerHTML"))
          .contains("<canvas")
          .doesNotContain("<img");
      assertThat(browser.evaluateScript("location.href")).isEqualTo(cluster.getAdminUri() + "/");
    }
  }

  @Test
  @DisabledIfEnvironmentVariable(named = "WIMBREL_NO_BROWSER", matches = "1")
  void dashboardOverHttpsKeepsSelectionAndMarksOldData() throws Exception {
    uploadFile("navigation/file");
    try (var server = new DashboardServer(cluster.getClient().getContext());
        var browser = new HeadlessBrowser(directory.resolve("https-browser"), server.getUri())) {
      server.pauseStatus();
      browser.submitInput("#token", getToken());
      browser.waitForText("#summary", "Safety unknown: waiting for the metadata leader");
      server.resumeStatus();
      queryJson("repair limit 512");
      browser.waitForText("#figures", "limited to 512.0 MiB/s");
      queryJson("repair limit 0");

      browser.submitInput("#path", "backup/navigation/");
      browser.waitForText("#browser td .link", "backup/navigation/file");
      browser.clickElement("#browser td .link");
      browser.waitForText("#browser", "Repair starts at health 27");
      browser.reloadPage();
      browser.waitForText("#browser", "Repair starts at health 27");
      browser.evaluateScript("history.back()");
      browser.waitForText("#browser td .link", "backup/navigation/file");
      browser.waitForText("#providers", "provider-");
      browser.clickElement("#providers td .link");
      browser.waitForText("#hosts", "Showing hosts of provider-");
      browser.submitInput("#impact-provider", "provider-1");
      browser.waitForText("#impact-age", "ago, and not updated since");

      browser.clickElement("#history-tab");
      browser.waitForText("#actions", "repair limit 512");
      browser.waitForCondition("document.querySelector('#week canvas') !== null");
      browser.clickElement("#capacity-tab");
      browser.waitForText("#space", "provider-1");

      browser.waitForText("#traffic", "client");
      browser.waitForText("#subscribers", "backup");
      assertTablesArePagedAndSearchable(browser);
      browser.clickElement("#loss-tab");
      browser.waitForText("#loss-subscribers", ": 0 (0 B)");

      server.failStatus();
      browser.waitForCondition(
          "/^ Safety unknown: no status for .*does not answer/.test(document.querySelector('#summary').textContent)");
      browser.clickElement("#sign-out");
      browser.waitForCondition(
          "!document.querySelector('#login').hidden && sessionStorage.length === 0 && !document.body.textContent.includes('provider-')");
    }
  }

  private static void assertTablesArePagedAndSearchable(HeadlessBrowser browser) {
    browser.evaluateScript(
        """
        import("./elements.js").then(({ createPagedTable, getElement }) => {
          const names = Array.from({ length: 150 }, (_, index) => `name-${index}`);
          getElement("subscribers").replaceChildren(...createPagedTable(["Name"], names, (name) => [name], (name) => name));
        })
        """);
    browser.waitForText("#subscribers", "1 to 100 of 150");
    browser.clickElement("#subscribers button:last-child");
    browser.waitForText("#subscribers td", "name-100");
    browser.evaluateScript(
        "Object.assign(document.querySelector('#subscribers input'), { value: 'NAME-42' }).dispatchEvent(new Event('input'))");
    browser.waitForText("#subscribers td", "name-42");
  }

  private static List<Integer> uploadFile(String key) {
    cluster.getDefaultBucket().putObject(key, key.getBytes(StandardCharsets.UTF_8));
    return listLiveHosts(key);
  }

  private static List<Integer> listLiveHosts(String key) {
    return CommandResult.runOnCluster(cluster, "health", "backup/" + key, "--json")
        .parseJson()
        .at("/chunks/0/hosts")
        .valueStream()
        .map(JsonNode::asInt)
        .toList();
  }

  private static BucketClient openBucket(JsonNode keys) {
    return cluster.getBucket(
        Subscriber.newBuilder()
            .setName(keys.get("name").asString())
            .setAccessKeyId(keys.get("access_key_id").asString())
            .setSecretAccessKey(keys.get("secret_access_key").asString())
            .build());
  }

  private static HttpResponse<String> sendRequest(String path, String token) throws Exception {
    try (var client = HttpClient.newHttpClient()) {
      return client.send(
          HttpRequest.newBuilder(cluster.getAdminUri().resolve(path))
              .header("Authorization", "Bearer " + token)
              .build(),
          HttpResponse.BodyHandlers.ofString());
    }
  }

  private static String getToken() {
    return cluster.readAdminToken();
  }

  private static String joinIds(List<Integer> hostIds) {
    return hostIds.stream().map(String::valueOf).collect(Collectors.joining(","));
  }

  private static JsonNode queryJson(String command) {
    return runCommand(command + " --json").parseJson();
  }

  private static CommandResult runCommand(String command) {
    return CommandResult.runOnCluster(cluster, (Object[]) command.split(" "));
  }
}
