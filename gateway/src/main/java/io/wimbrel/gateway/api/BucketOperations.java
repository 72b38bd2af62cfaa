package io.wimbrel.gateway.api;

import io.wimbrel.gateway.http.XmlWriter;
import io.wimbrel.gateway.storage.Bucket;
import java.io.IOException;

/** Operations on the bucket itself, which exists exactly as long as its subscriber. */
final class BucketOperations {
  private BucketOperations() {}

  static void listBuckets(Exchange exchange) throws IOException {
    Bucket bucket = exchange.getBucket();
    XmlWriter document = XmlWriter.startDocument("ListAllMyBucketsResult");
    addOwner(document, "Owner", bucket);
    document.startElement("Buckets");
    if (bucket.getName().startsWith(exchange.request().getParameter("prefix"))) {
      document
          .startElement("Bucket")
          .addElement("Name", bucket.getName())
          .addTime("CreationDate", bucket.getCreatedAtMs());
    }
    exchange.response().sendXml(document);
  }

  /** An empty constraint means us-east-1. Signatures for any region are accepted. */
  static void getLocation(Exchange exchange) throws IOException {
    exchange.response().sendXml(XmlWriter.startDocument("LocationConstraint"));
  }

  /** An empty configuration means that versioning was never enabled. */
  static void getVersioning(Exchange exchange) throws IOException {
    exchange.response().sendXml(XmlWriter.startDocument("VersioningConfiguration"));
  }

  /** Answers HeadBucket, and CreateBucket for the caller's own bucket, as us-east-1 does. */
  static void confirmBucket(Exchange exchange) {
    exchange.response().setHeader("x-amz-bucket-region", "us-east-1");
  }

  static void addOwner(XmlWriter document, String elementName, Bucket bucket) {
    document
        .startElement(elementName)
        .addElement("ID", bucket.getName())
        .addElement("DisplayName", bucket.getName())
        .endElement();
  }
}
