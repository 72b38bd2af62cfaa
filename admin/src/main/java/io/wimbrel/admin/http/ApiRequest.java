package io.wimbrel.admin.http;

import io.grpc.Status;
import io.wimbrel.admin.query.BillingPeriod;
import io.wimbrel.admin.query.BillingQuery;
import io.wimbrel.admin.query.BillingReport;
import io.wimbrel.admin.query.CapacityQuery;
import io.wimbrel.admin.query.ClusterAccess;
import io.wimbrel.admin.query.ExplainQuery;
import io.wimbrel.admin.query.FailureDomain;
import io.wimbrel.admin.query.HealthQuery;
import io.wimbrel.admin.query.HistoryQuery;
import io.wimbrel.admin.query.HostQuery;
import io.wimbrel.admin.query.ImpactQuery;
import io.wimbrel.admin.query.LossExport;
import io.wimbrel.admin.query.LossQuery;
import io.wimbrel.admin.query.StatusQuery;
import io.wimbrel.admin.query.UnavailableFileQuery;
import io.wimbrel.protocol.config.ClusterConfig;
import java.util.List;
import java.util.Map;

/** Maps an API path and its query parameters to a query. */
record ApiRequest(ClusterAccess access, Map<String, List<String>> parameters) {
  private static final int DEFAULT_LIMIT = 100;

  Object runQuery(String path) {
    return switch (path) {
      case "/api/v1/status" -> StatusQuery.fetchStatus(access);
      case "/api/v1/thresholds" -> describeThresholds(access.getConfig());
      case "/api/v1/health" ->
          HealthQuery.fetchHealth(access, getText("path"), getInteger("limit", DEFAULT_LIMIT));
      case "/api/v1/files" ->
          HealthQuery.listWorstFiles(
              access,
              getInteger("max_health", access.getConfig().totalPieces()),
              getInteger("limit", DEFAULT_LIMIT));
      case "/api/v1/unavailable-files" ->
          HealthQuery.listUnavailableFiles(access, getInteger("limit", DEFAULT_LIMIT));
      case "/api/v1/loss" -> LossQuery.fetchReport(access);
      case "/api/v1/loss/files" ->
          UnavailableFileQuery.fetchPage(
              access, getText("subscriber"), getText("after"), getInteger("limit", DEFAULT_LIMIT));
      case "/api/v1/loss/files.csv" -> LossExport.exportFiles(access, getText("subscriber"));
      case "/api/v1/loss/subscribers.csv" -> LossExport.exportSubscribers(access);
      case "/api/v1/subscribers" -> LossQuery.listUsage(access);
      case "/api/v1/billing/subscribers" -> fetchSubscriberBilling().exportJson();
      case "/api/v1/billing/subscribers.csv" -> fetchSubscriberBilling().exportCsv();
      case "/api/v1/billing/hosts" -> fetchHostBilling().exportJson();
      case "/api/v1/billing/hosts.csv" -> fetchHostBilling().exportCsv();
      case "/api/v1/explain" -> ExplainQuery.explainPath(access, getText("path"));
      case "/api/v1/impact" -> ImpactQuery.computeImpact(access, getHostIds(), getDomains());
      case "/api/v1/hosts" ->
          HostQuery.listHosts(
              access,
              getValues("condition").stream().map(HostQuery.Condition::parse).toList(),
              getHostIds(),
              getDomains());
      case "/api/v1/providers" -> HostQuery.listProviders(access);
      case "/api/v1/incidents" ->
          HistoryQuery.listIncidents(access, getInteger("limit", DEFAULT_LIMIT));
      case "/api/v1/actions" ->
          HistoryQuery.listActions(access, getInteger("limit", DEFAULT_LIMIT));
      case "/api/v1/samples" -> HistoryQuery.listSamples(access, getText("range"));
      case "/api/v1/capacity" ->
          CapacityQuery.fetchCapacity(
              access, getInteger("days", CapacityQuery.DEFAULT_DAYS), getBoolean("exact"));
      default ->
          throw Status.NOT_FOUND.withDescription("unknown path " + path).asRuntimeException();
    };
  }

  private BillingReport fetchSubscriberBilling() {
    return BillingQuery.listSubscribers(access, getPeriod(), getText("subscriber"));
  }

  private BillingReport fetchHostBilling() {
    return BillingQuery.listHosts(access, getPeriod(), getInteger("host", 0), getText("provider"));
  }

  private BillingPeriod getPeriod() {
    return BillingPeriod.parsePeriod(getText("from"), getText("to"), getBoolean("total"));
  }

  private static Map<String, Integer> describeThresholds(ClusterConfig config) {
    return Map.of(
        "data_pieces",
        config.dataPieces(),
        "min_upload_pieces",
        config.minUploadPieces(),
        "repair_threshold",
        config.repairThreshold());
  }

  private List<String> getValues(String name) {
    return parameters.getOrDefault(name, List.of());
  }

  private List<Integer> getHostIds() {
    return getValues("host").stream().map(value -> parseInteger("host", value)).toList();
  }

  private String getText(String name) {
    return getValues(name).stream().findFirst().orElse("");
  }

  private int getInteger(String name, int defaultValue) {
    return getValues(name).isEmpty() ? defaultValue : parseInteger(name, getText(name));
  }

  private boolean getBoolean(String name) {
    return switch (getText(name)) {
      case "true" -> true;
      case "", "false" -> false;
      default ->
          throw new IllegalArgumentException(
              name + " must be true or false, but was '" + getText(name) + "'");
    };
  }

  private static int parseInteger(String name, String value) {
    if (!value.matches("\\d{1,9}")) {
      throw new IllegalArgumentException(
          name + " must be a non-negative integer, but was '" + value + "'");
    }
    return Integer.parseInt(value);
  }

  private List<FailureDomain> getDomains() {
    return FailureDomain.listDomains(level -> getValues(level.getLabel()));
  }
}
