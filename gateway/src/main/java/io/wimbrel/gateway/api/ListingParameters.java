package io.wimbrel.gateway.api;

import io.wimbrel.gateway.http.PercentEncoding;
import io.wimbrel.gateway.http.S3Error;
import io.wimbrel.gateway.http.S3Request;
import io.wimbrel.gateway.http.S3Response;
import io.wimbrel.gateway.http.XmlWriter;
import io.wimbrel.protocol.v1.FileInfo;
import io.wimbrel.protocol.v1.ListFilesRequest;

/** The parameters that listings of objects, versions and uploads share. */
record ListingParameters(String prefix, String delimiter, int maxEntries, boolean urlEncoded) {
  private static final int MAX_PAGE_ENTRIES = 1000;

  static ListingParameters parseRequest(S3Request request, String limitParameter) {
    String encoding = request.getParameter("encoding-type");
    if (!encoding.isEmpty() && !encoding.equals("url")) {
      throw S3Error.INVALID_ARGUMENT.createException(
          "encoding-type must be url, but was " + encoding);
    }
    return new ListingParameters(
        request.getParameter("prefix"),
        request.getParameter("delimiter"),
        parsePageSize(request, limitParameter),
        !encoding.isEmpty());
  }

  static int parsePageSize(S3Request request, String limitParameter) {
    return Math.min(
        MAX_PAGE_ENTRIES, request.getNonNegativeParameter(limitParameter, MAX_PAGE_ENTRIES));
  }

  ListFilesRequest.Builder createRequest(String startAfter) {
    return ListFilesRequest.newBuilder()
        .setPrefix(prefix)
        .setDelimiter(delimiter)
        .setStartAfter(startAfter)
        .setMaxEntries(maxEntries);
  }

  void addFileElements(XmlWriter document, FileInfo file) {
    document
        .addElement("Key", encodeKey(file.getKey()))
        .addTime("LastModified", file.getModifiedAtMs());
    if (!file.getDeleteMarker()) {
      document
          .addElement("ETag", S3Response.quoteEtag(file.getEtag()))
          .addElement("Size", file.getSize())
          .addElement("StorageClass", "STANDARD");
    }
  }

  String encodeKey(String key) {
    return urlEncoded ? PercentEncoding.encodePath(key) : key;
  }

  XmlWriter startDocument(String rootName) {
    return XmlWriter.startDocument(rootName)
        .addElement("Prefix", encodeKey(prefix))
        .addElement("Delimiter", delimiter.isEmpty() ? null : encodeKey(delimiter))
        .addElement("EncodingType", urlEncoded ? "url" : null);
  }

  void addCommonPrefixes(XmlWriter document, Iterable<String> commonPrefixes) {
    for (String commonPrefix : commonPrefixes) {
      document
          .startElement("CommonPrefixes")
          .addElement("Prefix", encodeKey(commonPrefix))
          .endElement();
    }
  }
}
