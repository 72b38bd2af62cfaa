package io.wimbrel.gateway.api;

import com.google.common.base.Strings;
import io.wimbrel.gateway.http.GatewayException;
import io.wimbrel.gateway.http.ObjectAddress;
import io.wimbrel.gateway.http.Preconditions;
import io.wimbrel.gateway.http.S3Error;
import io.wimbrel.gateway.http.S3Request;
import io.wimbrel.gateway.http.S3Response;
import io.wimbrel.gateway.http.XmlElement;
import io.wimbrel.gateway.http.XmlWriter;
import io.wimbrel.gateway.storage.Bucket;
import io.wimbrel.gateway.storage.BucketVersions.Deletion;
import io.wimbrel.protocol.v1.DeleteOptions;
import io.wimbrel.protocol.v1.DeleteOutcome;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import org.eclipse.jetty.http.HttpDateTime;
import org.jspecify.annotations.Nullable;

/** DeleteObject and DeleteObjects. Deleting a key or version that does not exist succeeds. */
final class DeleteOperations {
  static final String SIZE_HEADER = "x-amz-if-match-size";
  static final String TIME_HEADER = "x-amz-if-match-last-modified-time";

  private static final int MAX_BATCH_KEYS = 1000;

  /** The most that a shard's error or delete marker adds to an entry of the response. */
  private static final int MAX_OUTCOME_BYTES = 256;

  private record Batch(List<Deletion> deletions, boolean quiet) {}

  private DeleteOperations() {}

  static void deleteObject(Exchange exchange) {
    S3Request request = exchange.request();
    DeleteOptions options =
        parseOptions(
            VersionHeaders.parseParameter(request),
            request::findHeader,
            "if-match",
            SIZE_HEADER,
            TIME_HEADER);
    DeleteOutcome outcome =
        deleteFiles(exchange, List.of(new Deletion(exchange.getKey(), options))).getFirst();
    if (!outcome.getError().isEmpty()) {
      throw Bucket.parseRejection(outcome.getError());
    }
    S3Response response = exchange.response();
    response.setStatus(204);
    if (!outcome.getDeleteMarkerId().isEmpty()) {
      response.setHeader(Bucket.DELETE_MARKER_HEADER, "true");
      response.setHeader(VersionHeaders.VERSION_ID, outcome.getDeleteMarkerId());
    } else if (!options.getVersionId().isEmpty()) {
      response.setHeader(VersionHeaders.VERSION_ID, options.getVersionId());
    }
  }

  static void deleteObjects(Exchange exchange) throws IOException {
    // The keys stay within the request's memory until the shard has answered.
    exchange.sendDocument(
        exchange.readDocument(
            "Delete",
            exchange.body().getChecksumAlgorithm(),
            DeleteOperations::parseBatch,
            batch -> deleteBatch(exchange, batch)));
  }

  private static List<DeleteOutcome> deleteFiles(Exchange exchange, List<Deletion> deletions) {
    boolean bypass = LockOperations.parseFlag(exchange.request(), LockOperations.BYPASS_HEADER);
    return deletions.isEmpty() ? List.of() : exchange.getVersions().deleteFiles(deletions, bypass);
  }

  /** Reserves the response first, so that SlowDown means that nothing has changed. */
  private static Exchange.ReservedDocument deleteBatch(Exchange exchange, Batch batch) {
    XmlWriter document = XmlWriter.startDocument("DeleteResult");
    List<Deletion> allowed = new ArrayList<>();
    int entryBytes = 0;
    for (Deletion deletion : batch.deletions()) {
      exchange.trace().addDeletion(deletion.key(), deletion.options().getVersionId());
      try {
        exchange.getBucket().getCaller().checkFullAccess(deletion.key());
      } catch (GatewayException e) {
        addError(document, deletion, e);
        continue;
      }
      allowed.add(deletion);
      // Only a deletion with options can fail.
      if (!batch.quiet() || deletion.hasOptions()) {
        entryBytes += XmlWriter.estimateTextBytes(deletion.key()) + MAX_OUTCOME_BYTES;
      }
    }
    var memory =
        exchange
            .store()
            .reserveListingMemory(exchange.requester(), document.countBytes() + entryBytes);
    try {
      List<DeleteOutcome> outcomes = deleteFiles(exchange, allowed);
      for (int index = 0; index < allowed.size(); index++) {
        addOutcome(document, allowed.get(index), outcomes.get(index), batch.quiet());
      }
      return new Exchange.ReservedDocument(document.finishDocument(), memory);
    } catch (RuntimeException e) {
      memory.close();
      throw e;
    }
  }

  private static void addOutcome(
      XmlWriter document, Deletion deletion, DeleteOutcome outcome, boolean quiet) {
    if (!outcome.getError().isEmpty()) {
      addError(document, deletion, Bucket.parseRejection(outcome.getError()));
    } else if (!quiet) {
      startEntry(document, "Deleted", deletion);
      if (!outcome.getDeleteMarkerId().isEmpty()) {
        document
            .addElement("DeleteMarker", true)
            .addElement("DeleteMarkerVersionId", outcome.getDeleteMarkerId());
      }
      document.endElement();
    }
  }

  private static void addError(XmlWriter document, Deletion deletion, GatewayException error) {
    startEntry(document, "Error", deletion)
        .addElement("Code", error.getError().getCode())
        .addElement("Message", error.getMessage())
        .endElement();
  }

  private static XmlWriter startEntry(XmlWriter document, String name, Deletion deletion) {
    return document
        .startElement(name)
        .addElement("Key", deletion.key())
        .addElement("VersionId", Strings.emptyToNull(deletion.options().getVersionId()));
  }

  private static Batch parseBatch(XmlElement root) {
    List<XmlElement> objects = root.checkChildNames("Object", "Quiet").getChildren("Object");
    if (objects.isEmpty() || objects.size() > MAX_BATCH_KEYS) {
      throw S3Error.MALFORMED_XML.createException(
          "Delete must list from 1 to %d objects, but listed %d"
              .formatted(MAX_BATCH_KEYS, objects.size()));
    }
    return new Batch(
        objects.stream().map(DeleteOperations::parseDeletion).toList(),
        S3Request.parseBoolean("Quiet", root.findText("Quiet").orElse("").strip()));
  }

  private static Deletion parseDeletion(XmlElement object) {
    String key =
        object
            .checkChildNames("Key", "VersionId", "ETag", "Size", "LastModifiedTime")
            .getText("Key");
    ObjectAddress.checkKeyLength(key);
    return new Deletion(
        key,
        parseOptions(
            object.findText("VersionId").map(VersionHeaders::checkId).orElse(""),
            name -> object.findText(name).orElse(null),
            "ETag",
            "Size",
            "LastModifiedTime"));
  }

  /** Parses the conditions among the headers or elements that fields returns by name. */
  private static DeleteOptions parseOptions(
      String versionId,
      Function<String, @Nullable String> fields,
      String etagName,
      String sizeName,
      String timeName) {
    var options = DeleteOptions.newBuilder().setVersionId(versionId);
    String etag = fields.apply(etagName);
    if (etag != null) {
      options.setIfEtag(Preconditions.parseSingleEtag(etagName, etag));
    }
    String size = fields.apply(sizeName);
    if (size != null) {
      options.setIfSize(S3Request.parseInteger(sizeName, size, 0, Long.MAX_VALUE));
    }
    String time = fields.apply(timeName);
    if (time != null) {
      long httpDateMs = HttpDateTime.parseToEpoch(time);
      options.setIfModifiedAtS(
          httpDateMs == -1
              ? S3Request.parseTimestamp(timeName, time).getEpochSecond()
              : httpDateMs / 1000);
    }
    return options.build();
  }
}
