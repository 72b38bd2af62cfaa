package io.wimbrel.gateway.api;

import io.wimbrel.gateway.http.PercentEncoding;
import io.wimbrel.gateway.http.S3Error;
import io.wimbrel.gateway.http.S3Request;
import io.wimbrel.gateway.http.XmlWriter;

/** The parameters that listings of objects and of uploads share. */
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
