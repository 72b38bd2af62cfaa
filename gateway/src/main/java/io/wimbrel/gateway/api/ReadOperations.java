package io.wimbrel.gateway.api;

import io.wimbrel.gateway.http.ByteRange;
import io.wimbrel.gateway.http.Preconditions;
import io.wimbrel.gateway.http.RangeHeader;
import io.wimbrel.gateway.http.S3Error;
import io.wimbrel.gateway.http.S3Request;
import io.wimbrel.gateway.http.S3Response;
import io.wimbrel.gateway.http.XmlWriter;
import io.wimbrel.gateway.storage.ReadPipeline;
import io.wimbrel.protocol.v1.FileInfo;
import io.wimbrel.protocol.v1.GetFileResponse;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.eclipse.jetty.http.DateGenerator;

/** GetObject, HeadObject and GetObjectTagging. */
final class ReadOperations {
  private static final ByteRange UNBOUNDED_RANGE = new ByteRange(0, Long.MAX_VALUE);

  private final GatewayMetrics metrics;

  ReadOperations(GatewayMetrics metrics) {
    this.metrics = metrics;
  }

  void getObject(Exchange exchange) throws IOException {
    VersionRetry.runAttempts(exchange, this::sendVersion);
  }

  void headObject(Exchange exchange) {
    GetFileResponse located = VersionHeaders.fetchVersion(exchange);
    if (evaluatePreconditions(exchange, located)) {
      setObjectHeaders(exchange, located, selectRange(exchange.request(), located.getInfo()));
    }
  }

  /** No object has tags, because writing them is refused. The AWS CLI asks before a large copy. */
  void getTagging(Exchange exchange) throws IOException {
    VersionHeaders.setVersionId(
        exchange.response(), VersionHeaders.VERSION_ID, VersionHeaders.fetchVersion(exchange));
    exchange.response().sendXml(XmlWriter.startDocument("Tagging").startElement("TagSet"));
  }

  private void sendVersion(Exchange exchange) throws IOException {
    // A part's offset is unknown until the object's attributes arrive.
    Optional<RangeHeader> header = RangeHeader.parseHeader(exchange.request().getHeader("range"));
    ByteRange expectedRange =
        header
            .map(RangeHeader::estimateRange)
            .orElse(
                exchange.request().hasParameter("partNumber")
                    ? ByteRange.FIRST_BYTE
                    : UNBOUNDED_RANGE);
    GetFileResponse located =
        exchange
            .store()
            .locateObject(
                exchange.getBucket(),
                exchange.getKey(),
                VersionHeaders.parseParameter(exchange.request()),
                expectedRange);
    FileInfo file = located.getInfo();
    if (!evaluatePreconditions(exchange, located)) {
      return;
    }
    Optional<ByteRange> range = selectRange(exchange.request(), file);
    ByteRange bodyRange = range.orElse(new ByteRange(0, file.getSize()));
    boolean openEnded = header.filter(RangeHeader::isOpenEnded).isPresent();
    try (ReadPipeline pipeline =
        exchange.store().openRange(exchange.requester(), located, bodyRange, openEnded)) {
      // The first chunk precedes the headers, so that its failure is still an S3 error.
      pipeline.awaitBytes();
      setObjectHeaders(exchange, located, range);
      exchange.response().sendBody(pipeline, metrics::addDownloadedBytes);
    }
  }

  /** Returns false after preparing a Not Modified response. */
  private static boolean evaluatePreconditions(Exchange exchange, GetFileResponse located) {
    FileInfo file = located.getInfo();
    Preconditions.checkUnchanged(exchange.request(), "", file);
    if (Preconditions.isModified(exchange.request(), "", file)) {
      return true;
    }
    exchange.response().setStatus(304);
    setVersionHeaders(exchange.response(), located);
    return false;
  }

  private static Optional<ByteRange> selectRange(S3Request request, FileInfo file) {
    Optional<RangeHeader> header = RangeHeader.parseHeader(request.getHeader("range"));
    if (request.hasParameter("partNumber")) {
      if (header.isPresent()) {
        throw S3Error.INVALID_REQUEST.createException(
            "Range and partNumber are mutually exclusive");
      }
      return selectPart(
          MultipartOperations.parsePartNumber(request.getParameter("partNumber")), file);
    }
    // A date has a resolution of one second, so only an ETag proves that the version is the same.
    String ifRange = request.findHeader("if-range");
    if (ifRange != null && !Preconditions.unquoteEtag(ifRange).equals(file.getEtag())) {
      return Optional.empty();
    }
    return header.map(range -> range.resolveRange(file.getSize()));
  }

  private static Optional<ByteRange> selectPart(int partNumber, FileInfo file) {
    var layout = new PartLayout(file);
    int partCount = layout.getPartCount();
    if (partNumber > partCount) {
      throw S3Error.INVALID_PART_NUMBER.createException(
          "partNumber must be at most %d, but was %d".formatted(partCount, partNumber));
    }
    if (!layout.hasPartSizes()) {
      throw S3Error.NOT_IMPLEMENTED.createException(
          "partNumber is not supported for an object with parts of unequal sizes; use Range");
    }
    return file.getSize() == 0 ? Optional.empty() : Optional.of(layout.getPartRange(partNumber));
  }

  private static void setObjectHeaders(
      Exchange exchange, GetFileResponse located, Optional<ByteRange> range) {
    FileInfo file = located.getInfo();
    S3Response response = exchange.response();
    setVersionHeaders(response, located);
    ObjectAttributes.setMetadataHeaders(exchange, file);
    response.setHeader("Accept-Ranges", "bytes");
    if (range.isPresent() && range.get().length() == 0) {
      // Content-Range cannot describe an empty last part.
      response.setHeader("Content-Length", "0");
    } else if (range.isPresent()) {
      response.setStatus(206);
      response.setHeader("Content-Length", Long.toString(range.get().length()));
      response.setHeader(
          "Content-Range",
          "bytes "
              + range.get().offset()
              + "-"
              + (range.get().getEnd() - 1)
              + "/"
              + file.getSize());
    }
    if (exchange.request().getHeader("x-amz-checksum-mode").equalsIgnoreCase("ENABLED")) {
      ObjectAttributes.setChecksumHeaders(
          response,
          range.isEmpty() ? file.getAttributesMap() : findPartChecksum(exchange.request(), file));
    }
    if (exchange.request().hasParameter("partNumber")
        && file.containsAttributes(ObjectAttributes.PART_COUNT)) {
      response.setHeader(
          "x-amz-mp-parts-count", file.getAttributesOrThrow(ObjectAttributes.PART_COUNT));
    }
  }

  /** Returns no attributes for a Range, or if the checksums of the parts are not stored. */
  private static Map<String, String> findPartChecksum(S3Request request, FileInfo file) {
    List<Map<String, String>> checksums =
        request.hasParameter("partNumber") ? new PartLayout(file).listPartChecksums() : List.of();
    return checksums.isEmpty()
        ? Map.of()
        : checksums.get(
            MultipartOperations.parsePartNumber(request.getParameter("partNumber")) - 1);
  }

  private static void setVersionHeaders(S3Response response, GetFileResponse located) {
    FileInfo file = located.getInfo();
    VersionHeaders.setReadHeaders(response, located);
    response.setHeader("ETag", S3Response.quoteEtag(file.getEtag()));
    response.setHeader("Last-Modified", DateGenerator.formatDate(file.getModifiedAtMs()));
    response.setHeader("Content-Length", Long.toString(file.getSize()));
  }
}
