package io.wimbrel.gateway.api;

import io.wimbrel.gateway.checksum.ChecksumAlgorithm;
import io.wimbrel.gateway.http.GatewayException;
import io.wimbrel.gateway.http.PercentEncoding;
import io.wimbrel.gateway.http.Preconditions;
import io.wimbrel.gateway.http.S3Error;
import io.wimbrel.gateway.http.S3Request;
import io.wimbrel.gateway.http.S3Response;
import io.wimbrel.gateway.http.XmlWriter;
import io.wimbrel.gateway.storage.Bucket;
import io.wimbrel.gateway.storage.PageReader;
import io.wimbrel.protocol.v1.FileInfo;
import io.wimbrel.protocol.v1.ListUploadsRequest;
import io.wimbrel.protocol.v1.ListUploadsResponse;
import io.wimbrel.protocol.v1.PartInfo;
import io.wimbrel.protocol.v1.UploadInfo;
import io.wimbrel.protocol.v1.WriteCondition;
import java.io.IOException;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** Creates, lists, completes and aborts multipart uploads. {@link WriteOperations} stores parts. */
final class MultipartOperations {
  private static final int MAX_PART_NUMBER = 10_000;

  private MultipartOperations() {}

  static int parsePartNumber(String value) {
    return (int) S3Request.parseInteger("partNumber", value, 1, MAX_PART_NUMBER);
  }

  static void createUpload(Exchange exchange) throws IOException {
    Map<String, String> attributes = ObjectAttributes.selectMetadata(exchange.request().headers());
    Map<String, String> checksumSettings = parseChecksumSettings(exchange.request());
    attributes.putAll(checksumSettings);
    String uploadId =
        exchange.getBucket().beginUpload(LockOperations.createFileInfo(exchange, attributes), true);
    checksumSettings.forEach(exchange.response()::setHeader);
    exchange
        .response()
        .sendXml(
            startDocument("InitiateMultipartUploadResult", exchange)
                .addElement("UploadId", uploadId));
  }

  private static Map<String, String> parseChecksumSettings(S3Request request) {
    String name = request.findHeader(ChecksumAlgorithm.ALGORITHM_HEADER);
    String type = request.findHeader(ChecksumAlgorithm.TYPE_HEADER);
    if (name == null) {
      if (type != null) {
        throw S3Error.INVALID_REQUEST.createException(
            "x-amz-checksum-type requires x-amz-checksum-algorithm");
      }
      return Map.of();
    }
    ChecksumAlgorithm algorithm = ChecksumAlgorithm.parseName(name);
    List<String> types = algorithm.getMultipartTypes();
    if (type != null && !types.contains(type)) {
      throw S3Error.INVALID_REQUEST.createException(
          "x-amz-checksum-type for %s must be one of %s, but was %s"
              .formatted(algorithm, types, type));
    }
    return Map.of(
        ChecksumAlgorithm.ALGORITHM_HEADER,
        algorithm.name(),
        ChecksumAlgorithm.TYPE_HEADER,
        type == null ? types.getFirst() : type);
  }

  static void abortUpload(Exchange exchange) {
    exchange.getBucket().abortUpload(exchange.getKey(), exchange.getUploadId());
    exchange.response().setStatus(204);
  }

  static void completeUpload(Exchange exchange) throws IOException {
    WriteCondition condition = Preconditions.parseWriteCondition(exchange.request());
    // This request's checksum headers describe the object, not the XML body.
    FileInfo file =
        exchange.readDocument(
            "CompleteMultipartUpload",
            null,
            PartAssembly::parseParts,
            parts -> commitParts(exchange, parts, condition));
    VersionHeaders.setWriteHeaders(exchange.response(), file);

    XmlWriter document =
        startDocument("CompleteMultipartUploadResult", exchange)
            .addElement("Location", PercentEncoding.encodePath(exchange.request().path()))
            .addElement("ETag", S3Response.quoteEtag(file.getEtag()));
    ObjectAttributes.addChecksumElements(document, file.getAttributesMap());
    exchange.response().sendXml(document);
  }

  /** A retry after a lost response succeeds for as long as its object is the current version. */
  private static FileInfo commitParts(
      Exchange exchange, List<PartInfo> declaredParts, WriteCondition condition) {
    Bucket bucket = exchange.getBucket();
    try {
      UploadInfo upload = fetchDeclaredParts(exchange, declaredParts);
      List<PartInfo> parts = upload.getPartsList();
      FileInfo file = PartAssembly.createFileInfo(exchange.request(), upload, parts);
      return bucket.completeUpload(exchange.getUploadId(), parts, file, condition);
    } catch (GatewayException e) {
      if (e.getError() == S3Error.NO_SUCH_UPLOAD) {
        FileInfo current = bucket.findFile(exchange.getKey(), "", 0, 0).getInfo();
        if (PartAssembly.computeCompletionId(exchange.getUploadId(), declaredParts)
            .equals(current.getAttributesMap().get(ObjectAttributes.COMPLETION_ID))) {
          return current;
        }
      }
      throw e;
    }
  }

  /** Returns the upload with only the parts that the request's own memory covers. */
  private static UploadInfo fetchDeclaredParts(Exchange exchange, List<PartInfo> declaredParts) {
    try (PageReader pages = exchange.store().openPageReader(exchange.requester())) {
      UploadInfo upload = pages.getUpload(exchange.getKey(), exchange.getUploadId());
      return upload.toBuilder()
          .clearParts()
          .addAllParts(PartAssembly.selectParts(upload, declaredParts))
          .build();
    }
  }

  static XmlWriter listParts(Exchange exchange, PageReader pages) {
    int maxParts = ListingParameters.parsePageSize(exchange.request(), "max-parts");
    int marker = exchange.request().getNonNegativeParameter("part-number-marker", 0);
    UploadInfo upload = pages.getUpload(exchange.getKey(), exchange.getUploadId());
    List<PartInfo> remaining =
        upload.getPartsList().stream().filter(part -> part.getPartNumber() > marker).toList();

    List<PartInfo> page = remaining.subList(0, Math.min(maxParts, remaining.size()));
    XmlWriter document =
        startDocument("ListPartsResult", exchange)
            .addElement("PartNumberMarker", marker)
            .addElement(
                "NextPartNumberMarker", page.isEmpty() ? marker : page.getLast().getPartNumber())
            .addElement("MaxParts", maxParts)
            .addElement("IsTruncated", !page.isEmpty() && page.size() < remaining.size());
    addUploadElements(document, exchange.getBucket(), upload);
    for (PartInfo part : page) {
      document
          .startElement("Part")
          .addElement("PartNumber", part.getPartNumber())
          .addTime("LastModified", part.getModifiedAtMs())
          .addElement("ETag", S3Response.quoteEtag(part.getEtag()))
          .addElement("Size", part.getSize());
      ObjectAttributes.addChecksumElements(document, part.getAttributesMap());
      document.endElement();
    }
    return document;
  }

  static XmlWriter listUploads(Exchange exchange, PageReader pages) {
    ListingParameters listing = ListingParameters.parseRequest(exchange.request(), "max-uploads");
    String keyMarker = exchange.request().getParameter("key-marker");
    String uploadIdMarker = exchange.request().getParameter("upload-id-marker");
    ListUploadsResponse page =
        listing.maxEntries() == 0
            ? ListUploadsResponse.getDefaultInstance()
            : pages.listUploads(
                ListUploadsRequest.newBuilder()
                    .setPrefix(listing.prefix())
                    .setKeyMarker(keyMarker)
                    .setUploadIdMarker(uploadIdMarker)
                    .setMaxEntries(listing.maxEntries()));
    XmlWriter document =
        listing
            .startDocument("ListMultipartUploadsResult")
            .addElement("Bucket", exchange.getBucket().getName())
            .addElement("KeyMarker", listing.encodeKey(keyMarker))
            .addElement("UploadIdMarker", uploadIdMarker)
            .addElement("MaxUploads", listing.maxEntries())
            .addElement("IsTruncated", page.getTruncated());
    if (page.getTruncated()) {
      UploadInfo last = page.getUploadsList().getLast();
      document
          .addElement("NextKeyMarker", listing.encodeKey(last.getInfo().getKey()))
          .addElement("NextUploadIdMarker", last.getUploadId());
    }
    Set<String> commonPrefixes = new LinkedHashSet<>();
    for (UploadInfo upload : page.getUploadsList()) {
      String key = upload.getInfo().getKey();
      int delimiterIndex =
          listing.delimiter().isEmpty()
              ? -1
              : key.indexOf(listing.delimiter(), listing.prefix().length());
      if (delimiterIndex >= 0) {
        commonPrefixes.add(key.substring(0, delimiterIndex + listing.delimiter().length()));
      } else {
        document
            .startElement("Upload")
            .addElement("Key", listing.encodeKey(key))
            .addTime("Initiated", upload.getInfo().getModifiedAtMs());
        addUploadElements(document, exchange.getBucket(), upload);
        document.endElement();
      }
    }
    // The page that ended at keyMarker has already returned that key's common prefix.
    commonPrefixes.removeIf(keyMarker::startsWith);
    listing.addCommonPrefixes(document, commonPrefixes);
    return document;
  }

  private static void addUploadElements(XmlWriter document, Bucket bucket, UploadInfo upload) {
    document.addElement("UploadId", upload.getUploadId()).addElement("StorageClass", "STANDARD");
    BucketOperations.addOwner(document, "Initiator", bucket);
    BucketOperations.addOwner(document, "Owner", bucket);
    ObjectAttributes.addChecksumElements(document, upload.getInfo().getAttributesMap());
  }

  /** Omits the echoed key when it would make the document unparseable, and so fail the upload. */
  private static XmlWriter startDocument(String rootName, Exchange exchange) {
    return XmlWriter.startDocument(rootName)
        .addElement("Bucket", exchange.getBucket().getName())
        .addElement("Key", XmlWriter.isValidText(exchange.getKey()) ? exchange.getKey() : null);
  }
}
