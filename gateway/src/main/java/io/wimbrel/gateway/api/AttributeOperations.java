package io.wimbrel.gateway.api;

import com.google.common.base.Splitter;
import io.wimbrel.gateway.checksum.ChecksumAlgorithm;
import io.wimbrel.gateway.http.S3Error;
import io.wimbrel.gateway.http.S3Request;
import io.wimbrel.gateway.http.XmlWriter;
import io.wimbrel.protocol.v1.FileInfo;
import io.wimbrel.protocol.v1.GetFileResponse;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import org.eclipse.jetty.http.DateGenerator;

/** GetObjectAttributes. */
final class AttributeOperations {
  static final String NAMES_HEADER = "x-amz-object-attributes";
  static final String MAX_PARTS_HEADER = "x-amz-max-parts";
  static final String MARKER_HEADER = "x-amz-part-number-marker";

  private static final List<String> NAMES =
      List.of("ETag", "Checksum", "ObjectParts", "StorageClass", "ObjectSize");
  private static final int MAX_PAGE_PARTS = 1000;

  private AttributeOperations() {}

  static void getAttributes(Exchange exchange) throws IOException {
    String header = exchange.request().getHeader(NAMES_HEADER);
    List<String> names = Splitter.on(',').trimResults().splitToList(header);
    if (!NAMES.containsAll(names)) {
      throw S3Error.INVALID_ARGUMENT.createException(
          "%s must list some of %s, but was '%s'".formatted(NAMES_HEADER, NAMES, header));
    }
    GetFileResponse version = VersionHeaders.fetchVersion(exchange);
    VersionHeaders.setVersionId(exchange.response(), VersionHeaders.VERSION_ID, version);
    FileInfo file = version.getInfo();
    XmlWriter document =
        XmlWriter.startDocument("GetObjectAttributesResponse")
            .addElement("ETag", names.contains("ETag") ? file.getEtag() : null);
    if (names.contains("Checksum")) {
      addChecksum(document, file);
    }
    if (names.contains("ObjectParts") && file.containsAttributes(ObjectAttributes.PART_COUNT)) {
      addParts(document, exchange.request(), new PartLayout(file));
    }
    document
        .addElement("StorageClass", names.contains("StorageClass") ? "STANDARD" : null)
        .addElement("ObjectSize", names.contains("ObjectSize") ? file.getSize() : null);
    exchange
        .response()
        .setHeader("Last-Modified", DateGenerator.formatDate(file.getModifiedAtMs()));
    exchange.sendDocument(exchange.reserveDocument(document.finishDocument()));
  }

  private static void addChecksum(XmlWriter document, FileInfo file) {
    for (ChecksumAlgorithm algorithm : ChecksumAlgorithm.findAlgorithms(file.getAttributesMap())) {
      document
          .startElement("Checksum")
          .addElement(
              algorithm.getElementName(), file.getAttributesOrThrow(algorithm.getHeaderName()))
          .addElement(
              "ChecksumType",
              file.getAttributesOrDefault(
                  ChecksumAlgorithm.TYPE_HEADER, ChecksumAlgorithm.FULL_OBJECT))
          .endElement();
    }
  }

  private static void addParts(XmlWriter document, S3Request request, PartLayout layout) {
    int partCount = layout.getPartCount();
    int maxParts = Math.min(MAX_PAGE_PARTS, parseCount(request, MAX_PARTS_HEADER, MAX_PAGE_PARTS));
    int marker = parseCount(request, MARKER_HEADER, 0);
    document.startElement("ObjectParts").addElement("PartsCount", partCount);
    if (layout.hasPartSizes()) {
      int pagePartCount = Math.clamp((long) partCount - marker, 0, maxParts);
      document
          .addElement("PartNumberMarker", marker)
          .addElement("NextPartNumberMarker", marker + pagePartCount)
          .addElement("MaxParts", maxParts)
          .addElement("IsTruncated", pagePartCount > 0 && marker + pagePartCount < partCount);
      List<Map<String, String>> checksums = layout.listPartChecksums();
      for (int index = 1; index <= pagePartCount; index++) {
        document
            .startElement("Part")
            .addElement("PartNumber", marker + index)
            .addElement("Size", layout.getPartRange(marker + index).length());
        if (!checksums.isEmpty()) {
          ObjectAttributes.addChecksumValues(document, checksums.get(marker + index - 1));
        }
        document.endElement();
      }
    }
    document.endElement();
  }

  private static int parseCount(S3Request request, String header, int defaultValue) {
    String value = request.findHeader(header);
    return value == null
        ? defaultValue
        : (int) S3Request.parseInteger(header, value, 0, Integer.MAX_VALUE);
  }
}
