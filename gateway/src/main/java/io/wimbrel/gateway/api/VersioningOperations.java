package io.wimbrel.gateway.api;

import com.google.common.collect.BiMap;
import com.google.common.collect.ImmutableBiMap;
import io.wimbrel.gateway.http.S3Error;
import io.wimbrel.gateway.http.XmlWriter;
import io.wimbrel.gateway.storage.PageReader;
import io.wimbrel.protocol.cluster.VersionIds;
import io.wimbrel.protocol.v1.FileInfo;
import io.wimbrel.protocol.v1.ListVersionsRequest;
import io.wimbrel.protocol.v1.ListVersionsResponse;
import io.wimbrel.protocol.v1.ListedVersion;
import io.wimbrel.protocol.v1.UpdateBucketSettingsRequest;
import io.wimbrel.protocol.v1.Versioning;
import java.io.IOException;

/** GetBucketVersioning, PutBucketVersioning and ListObjectVersions. */
final class VersioningOperations {
  private static final String ROOT_NAME = "VersioningConfiguration";
  private static final BiMap<String, Versioning> STATUSES =
      ImmutableBiMap.of(
          "Enabled", Versioning.VERSIONING_ENABLED, "Suspended", Versioning.VERSIONING_SUSPENDED);

  private VersioningOperations() {}

  /** An empty configuration means that versioning was never enabled. */
  static void getVersioning(Exchange exchange) throws IOException {
    Versioning versioning = exchange.getVersions().getSettings().getVersioning();
    exchange
        .response()
        .sendXml(
            XmlWriter.startDocument(ROOT_NAME)
                .addElement("Status", STATUSES.inverse().get(versioning)));
  }

  static void putVersioning(Exchange exchange) throws IOException {
    exchange.applyDocument(
        ROOT_NAME,
        root -> {
          root.checkChildren(child ->
              child.name().equals("Status")
                  || (child.name().equals("MfaDelete") && child.text().equals("Disabled")));
          return UpdateBucketSettingsRequest.newBuilder()
              .setVersioning(root.getChoice("Status", STATUSES));
        },
        exchange.getVersions()::updateSettings);
  }

  static XmlWriter listVersions(Exchange exchange, PageReader pages) {
    ListingParameters listing = ListingParameters.parseRequest(exchange.request(), "max-keys");
    String keyMarker = exchange.request().getParameter("key-marker");
    String versionIdMarker = exchange.request().getParameter("version-id-marker");
    if (keyMarker.isEmpty() && !versionIdMarker.isEmpty()) {
      throw S3Error.INVALID_ARGUMENT.createException("version-id-marker requires key-marker");
    }
    ListVersionsResponse page =
        listing.maxEntries() == 0
            ? ListVersionsResponse.getDefaultInstance()
            : pages.listVersions(
                ListVersionsRequest.newBuilder()
                    .setListing(listing.createRequest(keyMarker))
                    .setVersionIdMarker(versionIdMarker));
    XmlWriter document =
        listing
            .startDocument("ListVersionsResult")
            .addElement("Name", exchange.getBucket().getName())
            .addElement("KeyMarker", listing.encodeKey(keyMarker))
            .addElement("VersionIdMarker", versionIdMarker)
            .addElement("MaxKeys", listing.maxEntries())
            .addElement("IsTruncated", page.getTruncated());
    if (page.getTruncated()) {
      document
          .addElement("NextKeyMarker", listing.encodeKey(page.getNextKeyMarker()))
          .addElement("NextVersionIdMarker", page.getNextVersionIdMarker());
    }
    for (ListedVersion version : page.getVersionsList()) {
      FileInfo file = version.getInfo();
      document.startElement(file.getDeleteMarker() ? "DeleteMarker" : "Version");
      listing.addFileElements(document, file);
      document
          .addElement("VersionId", VersionIds.formatId(file))
          .addElement("IsLatest", version.getLatest());
      BucketOperations.addOwner(document, "Owner", exchange.getBucket());
      document.endElement();
    }
    listing.addCommonPrefixes(document, page.getCommonPrefixesList());
    return document;
  }
}
