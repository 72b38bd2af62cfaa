package io.wimbrel.gateway.api;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.wimbrel.gateway.http.GatewayException;
import io.wimbrel.gateway.http.S3Error;
import io.wimbrel.gateway.http.S3Request;
import io.wimbrel.gateway.http.XmlWriter;
import io.wimbrel.gateway.storage.PageReader;
import io.wimbrel.protocol.v1.FileInfo;
import io.wimbrel.protocol.v1.ListFilesResponse;
import java.util.Arrays;
import java.util.Base64;

/** ListObjects and ListObjectsV2. */
final class ListOperations {
  /** A token is this prefix and the page's last key or common prefix, in unpadded base64url. */
  private static final String TOKEN_VERSION = "1.";

  private ListOperations() {}

  static XmlWriter listObjects(Exchange exchange, PageReader pages) {
    ListingParameters listing = ListingParameters.parseRequest(exchange.request(), "max-keys");
    String marker = exchange.request().getParameter("marker");
    ListFilesResponse page = fetchPage(pages, listing, marker);
    XmlWriter document =
        listing.startDocument("ListBucketResult").addElement("Marker", listing.encodeKey(marker));
    if (page.getTruncated()) {
      document.addElement("NextMarker", listing.encodeKey(getLastEntry(page)));
    }
    return addPage(exchange, listing, page, document, true);
  }

  static XmlWriter listObjectsV2(Exchange exchange, PageReader pages) {
    S3Request request = exchange.request();
    S3Request.parseInteger("list-type", request.getParameter("list-type"), 2, 2);
    ListingParameters listing = ListingParameters.parseRequest(request, "max-keys");
    String token = request.getParameter("continuation-token");
    String startAfter = request.getParameter("start-after");
    ListFilesResponse page =
        fetchPage(pages, listing, token.isEmpty() ? startAfter : decodeToken(token));
    XmlWriter document =
        listing
            .startDocument("ListBucketResult")
            .addElement("KeyCount", page.getFilesCount() + page.getCommonPrefixesCount())
            .addElement("ContinuationToken", request.parameters().get("continuation-token"))
            .addElement("StartAfter", startAfter.isEmpty() ? null : listing.encodeKey(startAfter));
    if (page.getTruncated()) {
      document.addElement("NextContinuationToken", encodeToken(getLastEntry(page)));
    }
    return addPage(
        exchange,
        listing,
        page,
        document,
        S3Request.parseBoolean("fetch-owner", request.getParameter("fetch-owner")));
  }

  private static ListFilesResponse fetchPage(
      PageReader pages, ListingParameters listing, String startAfter) {
    if (listing.maxEntries() == 0) {
      return ListFilesResponse.getDefaultInstance();
    }
    return pages.listFiles(listing.createRequest(startAfter));
  }

  private static XmlWriter addPage(
      Exchange exchange,
      ListingParameters listing,
      ListFilesResponse page,
      XmlWriter document,
      boolean includeOwner) {
    document
        .addElement("Name", exchange.getBucket().getName())
        .addElement("MaxKeys", listing.maxEntries())
        .addElement("IsTruncated", page.getTruncated());
    for (FileInfo file : page.getFilesList()) {
      listing.addFileElements(document.startElement("Contents"), file);
      if (includeOwner) {
        BucketOperations.addOwner(document, "Owner", exchange.getBucket());
      }
      document.endElement();
    }
    listing.addCommonPrefixes(document, page.getCommonPrefixesList());
    return document;
  }

  /** Compares UTF-8 bytes, whose order differs from String's for supplementary characters. */
  private static String getLastEntry(ListFilesResponse page) {
    String key = page.getFilesCount() == 0 ? "" : page.getFilesList().getLast().getKey();
    String prefix =
        page.getCommonPrefixesCount() == 0 ? "" : page.getCommonPrefixesList().getLast();
    return Arrays.compareUnsigned(key.getBytes(UTF_8), prefix.getBytes(UTF_8)) > 0 ? key : prefix;
  }

  private static String encodeToken(String lastEntry) {
    return TOKEN_VERSION
        + Base64.getUrlEncoder().withoutPadding().encodeToString(lastEntry.getBytes(UTF_8));
  }

  private static String decodeToken(String token) {
    if (!token.startsWith(TOKEN_VERSION)) {
      throw createTokenException(token);
    }
    try {
      return new String(
          Base64.getUrlDecoder().decode(token.substring(TOKEN_VERSION.length())), UTF_8);
    } catch (IllegalArgumentException e) {
      throw createTokenException(token);
    }
  }

  private static GatewayException createTokenException(String token) {
    return S3Error.INVALID_ARGUMENT.createException(
        "continuation-token must come from a previous page, but was " + token);
  }
}
