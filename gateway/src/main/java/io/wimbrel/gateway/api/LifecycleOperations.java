package io.wimbrel.gateway.api;

import com.google.common.primitives.Booleans;
import io.wimbrel.gateway.http.ObjectAddress;
import io.wimbrel.gateway.http.S3Error;
import io.wimbrel.gateway.http.S3Request;
import io.wimbrel.gateway.http.XmlElement;
import io.wimbrel.gateway.http.XmlWriter;
import io.wimbrel.protocol.v1.Lifecycle;
import io.wimbrel.protocol.v1.LifecycleRule;
import io.wimbrel.protocol.v1.LifecycleRuleOrBuilder;
import io.wimbrel.protocol.v1.UpdateBucketSettingsRequest;
import java.io.IOException;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;

/** Stores, returns and deletes lifecycle rules. Transitions and tag filters are not implemented. */
final class LifecycleOperations {
  private static final String ROOT_NAME = "LifecycleConfiguration";
  private static final String GREATER_THAN = "ObjectSizeGreaterThan";
  private static final String LESS_THAN = "ObjectSizeLessThan";
  private static final String DELETE_MARKER = "ExpiredObjectDeleteMarker";
  private static final String NONCURRENT = "NoncurrentVersionExpiration";
  private static final String NEWER_VERSIONS = "NewerNoncurrentVersions";
  private static final String ABORT = "AbortIncompleteMultipartUpload";
  private static final int MAX_RULES = 1000;
  private static final int MAX_ID_LENGTH = 255;
  private static final int MAX_DAYS = 1_000_000;

  private LifecycleOperations() {}

  static void putLifecycle(Exchange exchange) throws IOException {
    exchange.applyDocument(
        ROOT_NAME,
        root -> UpdateBucketSettingsRequest.newBuilder().setLifecycle(parseRules(root)),
        exchange.getVersions()::updateSettings);
  }

  static void deleteLifecycle(Exchange exchange) {
    exchange
        .getVersions()
        .updateSettings(
            UpdateBucketSettingsRequest.newBuilder().setLifecycle(Lifecycle.getDefaultInstance()));
    exchange.response().setStatus(204);
  }

  private static Lifecycle parseRules(XmlElement root) {
    List<XmlElement> elements = root.checkChildNames("Rule").children();
    if (elements.isEmpty() || elements.size() > MAX_RULES) {
      throw S3Error.MALFORMED_XML.createException(
          "%s must have from 1 to %d rules, but had %d"
              .formatted(ROOT_NAME, MAX_RULES, elements.size()));
    }
    var lifecycle = Lifecycle.newBuilder();
    Set<String> ids = new HashSet<>();
    for (XmlElement element : elements) {
      LifecycleRule rule = parseRule(element);
      if (rule.getId().length() > MAX_ID_LENGTH || !ids.add(rule.getId())) {
        throw S3Error.INVALID_ARGUMENT.createException(
            "a rule's ID must be unique and have at most %d characters, but was '%.64s'"
                .formatted(MAX_ID_LENGTH, rule.getId()));
      }
      lifecycle.addRules(rule);
    }
    return lifecycle.build();
  }

  private static LifecycleRule parseRule(XmlElement element) {
    element.checkChildNames("ID", "Status", "Prefix", "Filter", "Expiration", NONCURRENT, ABORT);
    var rule =
        LifecycleRule.newBuilder()
            .setId(
                element
                    .findText("ID")
                    .filter(id -> !id.isEmpty())
                    .orElseGet(() -> UUID.randomUUID().toString()))
            .setEnabled(element.getChoice("Status", Map.of("Enabled", true, "Disabled", false)));
    element.findText("Prefix").ifPresent(prefix -> rule.setLegacyPrefix(true).setPrefix(prefix));
    element.findChild("Filter").ifPresent(filter -> parseFilter(filter, rule));
    ObjectAddress.checkKeyLength(rule.getPrefix());
    LifecycleRule withoutActions = rule.build();
    element.findChild("Expiration").ifPresent(action -> parseExpiration(action, rule));
    element
        .findChild(NONCURRENT)
        .ifPresent(action -> {
          action.checkChildNames("NoncurrentDays", NEWER_VERSIONS);
          rule.setNoncurrentDays(parseDays(action, "NoncurrentDays"))
              .setNewerNoncurrentVersions(
                  findInteger(action, NEWER_VERSIONS, Integer.MAX_VALUE).orElse(0L).intValue());
        });
    element
        .findChild(ABORT)
        .ifPresent(action ->
            rule.setAbortUploadDays(
                parseDays(action.checkChildNames("DaysAfterInitiation"), "DaysAfterInitiation")));
    if (rule.build().equals(withoutActions)) {
      throw S3Error.INVALID_REQUEST.createException("a rule must have at least one action");
    }
    if (hasSizeFilter(rule) && (rule.getAbortUploadDays() > 0 || rule.getExpiredDeleteMarker())) {
      throw S3Error.INVALID_REQUEST.createException(
          "a rule with a size filter can have neither %s nor %s".formatted(ABORT, DELETE_MARKER));
    }
    return rule.build();
  }

  private static void parseFilter(XmlElement filter, LifecycleRule.Builder rule) {
    if (rule.getLegacyPrefix()) {
      throw S3Error.MALFORMED_XML.createException("a rule must not have both Prefix and Filter");
    }
    // Clients also list several conditions without And.
    XmlElement conditions =
        filter
            .findChild("And")
            .filter(_ -> filter.children().size() == 1)
            .orElse(filter)
            .checkChildNames("Prefix", GREATER_THAN, LESS_THAN);
    conditions.findText("Prefix").ifPresent(rule::setPrefix);
    findInteger(conditions, GREATER_THAN, Long.MAX_VALUE).ifPresent(rule::setSizeGreaterThan);
    findInteger(conditions, LESS_THAN, Long.MAX_VALUE).ifPresent(rule::setSizeLessThan);
  }

  private static void parseExpiration(XmlElement action, LifecycleRule.Builder rule) {
    action.checkChildNames("Days", "Date", DELETE_MARKER);
    action
        .findText(DELETE_MARKER)
        .ifPresent(text ->
            rule.setExpiredDeleteMarker(S3Request.parseBoolean(DELETE_MARKER, text.strip())));
    action.findText("Days").ifPresent(_ -> rule.setExpirationDays(parseDays(action, "Days")));
    action
        .findText("Date")
        .ifPresent(text -> {
          Instant date = S3Request.parseTimestamp("Date", text);
          if (!date.equals(date.truncatedTo(ChronoUnit.DAYS))) {
            throw S3Error.INVALID_ARGUMENT.createException(
                "Date must be at midnight UTC, but was " + date);
          }
          rule.setExpirationDateMs(date.toEpochMilli());
        });
    if (Booleans.countTrue(
            rule.getExpirationDays() > 0, rule.hasExpirationDateMs(), rule.getExpiredDeleteMarker())
        > 1) {
      throw S3Error.MALFORMED_XML.createException(
          "Expiration must contain only one of Days, Date and " + DELETE_MARKER);
    }
  }

  private static int parseDays(XmlElement parent, String name) {
    return (int) S3Request.parseInteger(name, parent.getText(name), 1, MAX_DAYS);
  }

  private static Optional<Long> findInteger(XmlElement parent, String name, long maximum) {
    return parent.findText(name).map(text -> S3Request.parseInteger(name, text, 0, maximum));
  }

  private static boolean hasSizeFilter(LifecycleRuleOrBuilder rule) {
    return rule.hasSizeGreaterThan() || rule.hasSizeLessThan();
  }

  static void getLifecycle(Exchange exchange) throws IOException {
    List<LifecycleRule> rules = exchange.getVersions().getSettings().getLifecycle().getRulesList();
    if (rules.isEmpty()) {
      throw S3Error.NO_SUCH_LIFECYCLE_CONFIGURATION.createException(
          "the bucket has no lifecycle rules");
    }
    XmlWriter document = XmlWriter.startDocument(ROOT_NAME);
    for (LifecycleRule rule : rules) {
      document
          .startElement("Rule")
          .addElement("ID", rule.getId())
          .addElement("Status", rule.getEnabled() ? "Enabled" : "Disabled");
      addFilter(document, rule);
      addActions(document, rule);
      document.endElement();
    }
    exchange.sendDocument(exchange.reserveDocument(document.finishDocument()));
  }

  private static void addFilter(XmlWriter document, LifecycleRule rule) {
    if (rule.getLegacyPrefix()) {
      document.addElement("Prefix", rule.getPrefix());
      return;
    }
    boolean hasPrefix = !rule.getPrefix().isEmpty() || !hasSizeFilter(rule);
    boolean combined =
        Booleans.countTrue(hasPrefix, rule.hasSizeGreaterThan(), rule.hasSizeLessThan()) > 1;
    document.startElement("Filter");
    if (combined) {
      document.startElement("And");
    }
    document
        .addElement("Prefix", hasPrefix ? rule.getPrefix() : null)
        .addElement(GREATER_THAN, rule.hasSizeGreaterThan() ? rule.getSizeGreaterThan() : null)
        .addElement(LESS_THAN, rule.hasSizeLessThan() ? rule.getSizeLessThan() : null)
        .endElement();
    if (combined) {
      document.endElement();
    }
  }

  private static void addActions(XmlWriter document, LifecycleRule rule) {
    if (rule.getExpirationDays() > 0
        || rule.hasExpirationDateMs()
        || rule.hasExpiredDeleteMarker()) {
      document
          .startElement("Expiration")
          .addPositive("Days", rule.getExpirationDays())
          .addElement(
              DELETE_MARKER, rule.hasExpiredDeleteMarker() ? rule.getExpiredDeleteMarker() : null);
      if (rule.hasExpirationDateMs()) {
        document.addTime("Date", rule.getExpirationDateMs());
      }
      document.endElement();
    }
    if (rule.getNoncurrentDays() > 0) {
      document
          .startElement(NONCURRENT)
          .addElement("NoncurrentDays", rule.getNoncurrentDays())
          .addPositive(NEWER_VERSIONS, rule.getNewerNoncurrentVersions())
          .endElement();
    }
    if (rule.getAbortUploadDays() > 0) {
      document
          .startElement(ABORT)
          .addElement("DaysAfterInitiation", rule.getAbortUploadDays())
          .endElement();
    }
  }
}
