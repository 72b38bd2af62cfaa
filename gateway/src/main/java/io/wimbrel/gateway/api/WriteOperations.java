package io.wimbrel.gateway.api;

import io.wimbrel.gateway.checksum.ChecksumAlgorithm;
import io.wimbrel.gateway.http.ByteRange;
import io.wimbrel.gateway.http.GatewayException;
import io.wimbrel.gateway.http.ObjectAddress;
import io.wimbrel.gateway.http.PercentEncoding;
import io.wimbrel.gateway.http.Preconditions;
import io.wimbrel.gateway.http.RangeHeader;
import io.wimbrel.gateway.http.S3Error;
import io.wimbrel.gateway.http.S3Request;
import io.wimbrel.gateway.http.S3Response;
import io.wimbrel.gateway.http.XmlWriter;
import io.wimbrel.gateway.storage.Bucket;
import io.wimbrel.gateway.storage.CopySource;
import io.wimbrel.gateway.storage.ObjectTarget;
import io.wimbrel.gateway.storage.PartTarget;
import io.wimbrel.gateway.storage.StoredPayload;
import io.wimbrel.gateway.storage.WriteTarget;
import io.wimbrel.protocol.v1.FileInfo;
import io.wimbrel.protocol.v1.GetFileResponse;
import io.wimbrel.protocol.v1.WriteCondition;
import java.io.IOException;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** The operations that store bytes: PutObject, UploadPart, CopyObject and UploadPartCopy. */
final class WriteOperations {
  private static final String SOURCE_HEADER_PREFIX = "x-amz-copy-source-";
  private static final String VERSION_QUERY = VersionHeaders.PARAMETER + "=";

  /** current is true if the copy is of whichever version is current. */
  private record LocatedSource(Bucket bucket, GetFileResponse file, boolean current) {}

  private final BucketAuthorizer authorizer;
  private final GatewayMetrics metrics;

  WriteOperations(BucketAuthorizer authorizer, GatewayMetrics metrics) {
    this.authorizer = authorizer;
    this.metrics = metrics;
  }

  void putObject(Exchange exchange) throws IOException {
    ObjectTarget target =
        createObjectTarget(
            exchange,
            exchange.request().headers(),
            Preconditions.parseWriteCondition(exchange.request()));
    storeBody(exchange, target);
    VersionHeaders.setWriteHeaders(exchange.response(), target.getSavedFile());
  }

  void uploadPart(Exchange exchange) throws IOException {
    PartTarget target = createPartTarget(exchange);
    ChecksumAlgorithm expected = fetchUploadAlgorithm(exchange);
    ChecksumAlgorithm actual = exchange.body().getChecksumAlgorithm();
    if (expected != null && expected != actual) {
      throw S3Error.INVALID_REQUEST.createException(
          "part must have the upload's checksum algorithm %s, but had %s"
              .formatted(expected, Objects.toString(actual, "none")));
    }
    storeBody(exchange, target);
  }

  void copyObject(Exchange exchange) throws IOException {
    S3Request request = exchange.request();
    String directive = request.headers().getOrDefault("x-amz-metadata-directive", "COPY");
    if (!directive.equals("COPY") && !directive.equals("REPLACE")) {
      throw S3Error.INVALID_ARGUMENT.createException(
          "x-amz-metadata-directive must be COPY or REPLACE, but was " + directive);
    }
    LocatedSource located = locateSource(exchange);
    GetFileResponse source = located.file();
    boolean replacesSource =
        located.current()
            && located.bucket().getBucketId() == exchange.getBucket().getBucketId()
            && source.getInfo().getKey().equals(exchange.getKey());
    if (directive.equals("REPLACE")
        && replacesSource
        && !source.getVersionedBucket()
        && !LockOperations.createFileInfo(exchange, Map.of()).hasLock()
        && changesOnlyMetadata(exchange, source.getInfo())) {
      replaceMetadata(exchange, source.getInfo());
      return;
    }
    Map<String, String> sourceAttributes = source.getInfo().getAttributesMap();
    ChecksumAlgorithm algorithm = exchange.body().getChecksumAlgorithm();
    if (algorithm == null) {
      algorithm =
          ChecksumAlgorithm.findAlgorithms(sourceAttributes).stream().findFirst().orElse(null);
    }
    WriteCondition condition = Preconditions.parseWriteCondition(request);
    try {
      storeCopy(
          exchange,
          new CopySource(
              located.bucket(), source, new ByteRange(0, source.getInfo().getSize()), algorithm),
          createObjectTarget(
              exchange,
              directive.equals("COPY") ? sourceAttributes : request.headers(),
              replacesSource ? requireSourceUnchanged(condition, source.getInfo()) : condition),
          "CopyObjectResult");
    } catch (GatewayException e) {
      if (e.getError() == S3Error.PRECONDITION_FAILED
          && condition.equals(WriteCondition.getDefaultInstance())) {
        throw S3Error.SERVICE_UNAVAILABLE.createException(
            "the source was overwritten during the copy");
      }
      throw e;
    }
  }

  /**
   * Keeps a copy onto its source from reverting a write that was acknowledged while it ran. Below
   * feature level 3 a shard compares only the ETag.
   */
  private static WriteCondition requireSourceUnchanged(WriteCondition condition, FileInfo source) {
    if (!condition.getIfEtag().isEmpty() && !condition.getIfEtag().equals(source.getEtag())) {
      throw S3Error.PRECONDITION_FAILED.createException(
          "If-Match was %s, but the ETag is %s".formatted(condition.getIfEtag(), source.getEtag()));
    }
    if (condition.getIfAbsent()) {
      throw S3Error.PRECONDITION_FAILED.createException("the key already exists");
    }
    return condition.toBuilder().setIfEtag(source.getEtag()).setIfUnchanged(source).build();
  }

  void copyPart(Exchange exchange) throws IOException {
    PartTarget target = createPartTarget(exchange);
    ChecksumAlgorithm algorithm = fetchUploadAlgorithm(exchange);
    LocatedSource source = locateSource(exchange);
    ByteRange range = parseSourceRange(exchange.request(), source.file().getInfo().getSize());
    storeCopy(
        exchange,
        new CopySource(source.bucket(), source.file(), range, algorithm),
        target,
        "CopyPartResult");
  }

  private void storeBody(Exchange exchange, WriteTarget target) throws IOException {
    StoredPayload stored =
        exchange.store().writePayload(exchange.requester(), exchange.body(), target);
    metrics.addUploadedBytes(stored.size());
    exchange.response().setHeader("ETag", S3Response.quoteEtag(stored.etag()));
    ObjectAttributes.setChecksumHeaders(exchange.response(), stored.checksums());
  }

  private void storeCopy(Exchange exchange, CopySource source, WriteTarget target, String rootName)
      throws IOException {
    StoredPayload stored =
        exchange.store().copyPayload(exchange.requester(), source, target, exchange.response());
    if (target instanceof ObjectTarget object) {
      VersionHeaders.setWriteHeaders(exchange.response(), object.getSavedFile());
    }
    VersionHeaders.setVersionId(exchange.response(), "x-amz-copy-source-version-id", source.file());
    sendCopyResult(exchange, rootName, stored.toFileInfo(exchange.getKey()));
  }

  /** A copy onto its source needs the data only for a new checksum, or to commit conditionally. */
  private static boolean changesOnlyMetadata(Exchange exchange, FileInfo source) {
    ChecksumAlgorithm algorithm = exchange.body().getChecksumAlgorithm();
    boolean requestsChecksum =
        algorithm != null || exchange.request().findHeader(ChecksumAlgorithm.TYPE_HEADER) != null;
    boolean composite =
        source
            .getAttributesOrDefault(ChecksumAlgorithm.TYPE_HEADER, "")
            .equals(ChecksumAlgorithm.COMPOSITE);
    return Preconditions.parseWriteCondition(exchange.request())
            .equals(WriteCondition.getDefaultInstance())
        && (algorithm == null || source.containsAttributes(algorithm.getHeaderName()))
        && !(requestsChecksum && composite);
  }

  private static void replaceMetadata(Exchange exchange, FileInfo source) throws IOException {
    Map<String, String> attributes = new HashMap<>(source.getAttributesMap());
    attributes.keySet().removeAll(ObjectAttributes.selectMetadata(attributes).keySet());
    attributes.putAll(ObjectAttributes.selectMetadata(exchange.request().headers()));
    FileInfo file =
        source.toBuilder()
            .setModifiedAtMs(System.currentTimeMillis())
            .clearAttributes()
            .putAllAttributes(attributes)
            .build();
    sendCopyResult(
        exchange, "CopyObjectResult", exchange.getBucket().updateAttributes(source, file));
  }

  private static void sendCopyResult(Exchange exchange, String rootName, FileInfo copy)
      throws IOException {
    XmlWriter document =
        XmlWriter.startDocument(rootName)
            .addElement("ETag", S3Response.quoteEtag(copy.getEtag()))
            .addTime("LastModified", copy.getModifiedAtMs());
    ObjectAttributes.addChecksumElements(document, copy.getAttributesMap());
    exchange.response().sendXml(document);
  }

  private LocatedSource locateSource(Exchange exchange) {
    S3Request request = exchange.request();
    String[] pathAndQuery = request.getHeader("x-amz-copy-source").split("\\?", 2);
    if (pathAndQuery.length == 2 && !pathAndQuery[1].startsWith(VERSION_QUERY)) {
      throw S3Error.NOT_IMPLEMENTED.createException(
          "x-amz-copy-source query '" + pathAndQuery[1] + "' is not supported");
    }
    String versionId =
        pathAndQuery.length == 1
            ? ""
            : VersionHeaders.checkId(pathAndQuery[1].substring(VERSION_QUERY.length()));
    ObjectAddress address = ObjectAddress.parsePath(PercentEncoding.decodePath(pathAndQuery[0]));
    if (address.key().isEmpty()) {
      throw S3Error.INVALID_ARGUMENT.createException(
          "x-amz-copy-source must be BUCKET/KEY, but was " + pathAndQuery[0]);
    }
    Bucket destination = exchange.getBucket();
    Bucket bucket =
        destination.openSibling(authorizer.authorizeSource(destination.getCaller(), address));
    GetFileResponse source =
        exchange.store().locateObject(bucket, address.key(), versionId, ByteRange.FIRST_BYTE);
    Preconditions.checkUnchanged(request, SOURCE_HEADER_PREFIX, source.getInfo());
    if (!Preconditions.isModified(request, SOURCE_HEADER_PREFIX, source.getInfo())) {
      throw S3Error.PRECONDITION_FAILED.createException(
          "x-amz-copy-source-if-none-match or -if-modified-since does not hold");
    }
    return new LocatedSource(bucket, source, versionId.isEmpty() || !source.getVersionedBucket());
  }

  private static ByteRange parseSourceRange(S3Request request, long sourceSize) {
    String value = request.findHeader("x-amz-copy-source-range");
    if (value == null) {
      return new ByteRange(0, sourceSize);
    }
    return RangeHeader.parseHeader(value)
        .filter(range -> range.first() >= 0 && range.last() < sourceSize)
        .orElseThrow(() ->
            S3Error.INVALID_ARGUMENT.createException(
                "x-amz-copy-source-range must be bytes=FIRST-LAST below %d, but was %s"
                    .formatted(sourceSize, value)))
        .resolveRange(sourceSize);
  }

  private static ObjectTarget createObjectTarget(
      Exchange exchange, Map<String, String> headers, WriteCondition condition) {
    return new ObjectTarget(
        exchange.getBucket(),
        LockOperations.createFileInfo(exchange, ObjectAttributes.selectMetadata(headers)),
        condition);
  }

  private static PartTarget createPartTarget(Exchange exchange) {
    return new PartTarget(
        exchange.getBucket(),
        exchange.getKey(),
        exchange.getUploadId(),
        MultipartOperations.parsePartNumber(exchange.request().getParameter("partNumber")));
  }

  /** Throws NoSuchUpload before any of the part is stored. */
  private static @Nullable ChecksumAlgorithm fetchUploadAlgorithm(Exchange exchange) {
    return PartAssembly.findAlgorithm(
        exchange.getBucket().getUploadWithoutParts(exchange.getKey(), exchange.getUploadId()));
  }
}
