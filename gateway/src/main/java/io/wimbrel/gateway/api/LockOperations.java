package io.wimbrel.gateway.api;

import com.google.common.collect.BiMap;
import com.google.common.collect.Comparators;
import com.google.common.collect.ImmutableBiMap;
import io.wimbrel.gateway.http.GatewayException;
import io.wimbrel.gateway.http.S3Error;
import io.wimbrel.gateway.http.S3Request;
import io.wimbrel.gateway.http.S3Response;
import io.wimbrel.gateway.http.XmlElement;
import io.wimbrel.gateway.http.XmlWriter;
import io.wimbrel.protocol.v1.BucketSettings;
import io.wimbrel.protocol.v1.FileInfo;
import io.wimbrel.protocol.v1.LockSettings;
import io.wimbrel.protocol.v1.ObjectLock;
import io.wimbrel.protocol.v1.Retention;
import io.wimbrel.protocol.v1.RetentionMode;
import io.wimbrel.protocol.v1.UpdateBucketSettingsRequest;
import io.wimbrel.protocol.v1.UpdateObjectLockRequest;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Stream;

/** The operations and headers of Object Lock. The shard decides what a lock allows. */
final class LockOperations {
  static final String BUCKET_HEADER = "x-amz-bucket-object-lock-enabled";
  static final String MODE_HEADER = "x-amz-object-lock-mode";
  static final String DATE_HEADER = "x-amz-object-lock-retain-until-date";
  static final String HOLD_HEADER = "x-amz-object-lock-legal-hold";
  static final String BYPASS_HEADER = "x-amz-bypass-governance-retention";

  private static final String CONFIGURATION_NAME = "ObjectLockConfiguration";
  private static final int MAX_DEFAULT_YEARS = 100;
  private static final int MAX_DEFAULT_DAYS = 365 * MAX_DEFAULT_YEARS;
  private static final BiMap<String, RetentionMode> MODES =
      ImmutableBiMap.of(
          "GOVERNANCE",
          RetentionMode.RETENTION_MODE_GOVERNANCE,
          "COMPLIANCE",
          RetentionMode.RETENTION_MODE_COMPLIANCE);
  private static final BiMap<String, Boolean> HOLD_STATUSES =
      ImmutableBiMap.of("ON", true, "OFF", false);

  private LockOperations() {}

  static boolean parseFlag(S3Request request, String headerName) {
    return S3Request.parseBoolean(headerName, request.getHeader(headerName));
  }

  /** Returns the key, the attributes and the requested lock of a new object. */
  static FileInfo createFileInfo(Exchange exchange, Map<String, String> attributes) {
    S3Request request = exchange.request();
    var file = FileInfo.newBuilder().setKey(exchange.getKey()).putAllAttributes(attributes);
    if (Stream.of(MODE_HEADER, DATE_HEADER, HOLD_HEADER)
        .noneMatch(request.headers()::containsKey)) {
      return file.build();
    }
    exchange.getBucket().requireLevel4("locks");
    if (request.findHeader(MODE_HEADER) != null || request.findHeader(DATE_HEADER) != null) {
      file.getLockBuilder()
          .setRetention(
              createRetention(
                  request,
                  parseChoice(request, MODE_HEADER, MODES),
                  S3Request.parseTimestamp(DATE_HEADER, request.getHeader(DATE_HEADER))));
    }
    if (request.findHeader(HOLD_HEADER) != null) {
      file.getLockBuilder().setLegalHold(parseChoice(request, HOLD_HEADER, HOLD_STATUSES));
    }
    return file.build();
  }

  private static <T> T parseChoice(S3Request request, String headerName, Map<String, T> choices) {
    T choice = choices.get(request.getHeader(headerName));
    if (choice == null) {
      throw S3Error.INVALID_ARGUMENT.createException(
          "%s must be one of %s, but was '%s'"
              .formatted(headerName, choices.keySet(), request.getHeader(headerName)));
    }
    return choice;
  }

  /** The duration counts from the earlier of the client's time and the gateway's. */
  private static Retention createRetention(
      S3Request request, RetentionMode mode, Instant retainUntil) {
    Instant start = Instant.now();
    if (request.findHeader("authorization") != null) {
      // The authenticated x-amz-date has whole seconds.
      start =
          Comparators.min(
              start,
              S3Request.AMZ_DATE_FORMAT
                  .parse(request.getHeader("x-amz-date"), Instant::from)
                  .plusSeconds(1));
    }
    if (!retainUntil.isAfter(start)) {
      throw S3Error.INVALID_ARGUMENT.createException(
          "the retain-until date must be in the future, but was " + retainUntil);
    }
    return Retention.newBuilder()
        .setMode(mode)
        .setRetainUntilMs(retainUntil.toEpochMilli())
        .setDurationMs(Duration.between(start, retainUntil).toMillis())
        .build();
  }

  static void setLockHeaders(S3Response response, ObjectLock lock) {
    if (lock.hasRetention()) {
      response.setHeader(MODE_HEADER, formatChoice(MODES, lock.getRetention().getMode()));
      response.setHeader(
          DATE_HEADER, Instant.ofEpochMilli(lock.getRetention().getRetainUntilMs()).toString());
    }
    if (lock.hasLegalHold()) {
      response.setHeader(HOLD_HEADER, formatChoice(HOLD_STATUSES, lock.getLegalHold()));
    }
  }

  private static <T> String formatChoice(BiMap<String, T> choices, T choice) {
    return Objects.requireNonNull(choices.inverse().get(choice));
  }

  static void getConfiguration(Exchange exchange) throws IOException {
    BucketSettings settings = exchange.getVersions().getSettings();
    if (!settings.hasLock()) {
      throw S3Error.LOCK_CONFIGURATION_NOT_FOUND.createException(
          "Object Lock is not enabled for the bucket");
    }
    LockSettings lock = settings.getLock();
    XmlWriter document =
        XmlWriter.startDocument(CONFIGURATION_NAME).addElement("ObjectLockEnabled", "Enabled");
    if (lock.getDefaultMode() != RetentionMode.RETENTION_MODE_NONE) {
      document
          .startElement("Rule")
          .startElement("DefaultRetention")
          .addElement("Mode", formatChoice(MODES, lock.getDefaultMode()))
          .addPositive("Days", lock.getDefaultDays())
          .addPositive("Years", lock.getDefaultYears());
    }
    exchange.response().sendXml(document);
  }

  static void putConfiguration(Exchange exchange) throws IOException {
    exchange.applyDocument(
        CONFIGURATION_NAME,
        root -> UpdateBucketSettingsRequest.newBuilder().setLock(parseConfiguration(root)),
        exchange.getVersions()::updateSettings);
  }

  private static LockSettings.Builder parseConfiguration(XmlElement root) {
    root.checkChildNames("ObjectLockEnabled", "Rule");
    LockSettings.Builder lock =
        root.getChoice("ObjectLockEnabled", Map.of("Enabled", LockSettings.newBuilder()));
    root.findChild("Rule")
        .flatMap(rule -> rule.checkChildNames("DefaultRetention").findChild("DefaultRetention"))
        .ifPresent(retention -> {
          retention.checkChildNames("Mode", "Days", "Years");
          Optional<String> days = retention.findText("Days");
          Optional<String> years = retention.findText("Years");
          if (days.isPresent() == years.isPresent()) {
            throw S3Error.MALFORMED_XML.createException(
                "DefaultRetention must contain either Days or Years");
          }
          lock.setDefaultMode(retention.getChoice("Mode", MODES));
          days.ifPresent(text -> lock.setDefaultDays(parsePeriod("Days", text, MAX_DEFAULT_DAYS)));
          years.ifPresent(
              text -> lock.setDefaultYears(parsePeriod("Years", text, MAX_DEFAULT_YEARS)));
        });
    return lock;
  }

  private static int parsePeriod(String name, String text, int maximum) {
    try {
      return (int) S3Request.parseInteger(name, text, 1, maximum);
    } catch (GatewayException e) {
      throw S3Error.INVALID_RETENTION_PERIOD.createException(String.valueOf(e.getMessage()));
    }
  }

  static void getRetention(Exchange exchange) throws IOException {
    Retention retention = fetchLock(exchange, ObjectLock::hasRetention).getRetention();
    exchange
        .response()
        .sendXml(
            XmlWriter.startDocument("Retention")
                .addElement("Mode", formatChoice(MODES, retention.getMode()))
                .addTime("RetainUntilDate", retention.getRetainUntilMs()));
  }

  static void getLegalHold(Exchange exchange) throws IOException {
    boolean hold = fetchLock(exchange, ObjectLock::hasLegalHold).getLegalHold();
    exchange
        .response()
        .sendXml(
            XmlWriter.startDocument("LegalHold")
                .addElement("Status", formatChoice(HOLD_STATUSES, hold)));
  }

  private static ObjectLock fetchLock(Exchange exchange, Predicate<ObjectLock> hasSetting) {
    ObjectLock lock = VersionHeaders.fetchVersion(exchange).getInfo().getLock();
    if (hasSetting.test(lock)) {
      return lock;
    }
    throw exchange.getVersions().getSettings().hasLock()
        ? S3Error.NO_SUCH_LOCK_CONFIGURATION.createException("the version has no such setting")
        : S3Error.INVALID_REQUEST.createException("Object Lock is not enabled for the bucket");
  }

  /** An empty document removes the retention. */
  static void putRetention(Exchange exchange) throws IOException {
    updateLock(
        exchange,
        "Retention",
        root ->
            ObjectLock.newBuilder()
                .setRetention(
                    root.checkChildNames("Mode", "RetainUntilDate").children().isEmpty()
                        ? Retention.getDefaultInstance()
                        : createRetention(
                            exchange.request(),
                            root.getChoice("Mode", MODES),
                            S3Request.parseTimestamp(
                                "RetainUntilDate", root.getText("RetainUntilDate")))));
  }

  static void putLegalHold(Exchange exchange) throws IOException {
    updateLock(
        exchange,
        "LegalHold",
        root ->
            ObjectLock.newBuilder()
                .setLegalHold(root.checkChildNames("Status").getChoice("Status", HOLD_STATUSES)));
  }

  private static void updateLock(
      Exchange exchange, String rootName, Function<XmlElement, ObjectLock.Builder> parser)
      throws IOException {
    var request =
        UpdateObjectLockRequest.newBuilder()
            .setKey(exchange.getKey())
            .setVersionId(VersionHeaders.parseParameter(exchange.request()))
            .setBypassGovernance(parseFlag(exchange.request(), BYPASS_HEADER));
    exchange.applyDocument(
        rootName, parser.andThen(request::setLock), exchange.getVersions()::updateLock);
  }
}
