package io.wimbrel.gateway.api;

import io.wimbrel.gateway.http.S3Error;
import io.wimbrel.gateway.http.S3Request;
import io.wimbrel.gateway.http.XmlElement;
import io.wimbrel.gateway.http.XmlWriter;
import io.wimbrel.gateway.storage.Bucket;
import java.io.IOException;
import java.util.List;
import java.util.Set;
import java.util.function.Function;

/** Operations on the bucket itself, which exists exactly as long as its subscriber. */
final class BucketOperations {
  private static final String REGION = "us-east-1";

  private BucketOperations() {}

  static void listBuckets(Exchange exchange) throws IOException {
    // Every valid page size holds the caller's only bucket.
    S3Request.parseInteger(
        "max-buckets", exchange.request().parameters().getOrDefault("max-buckets", "1"), 1, 10_000);
    Bucket bucket = exchange.getBucket();
    XmlWriter document = XmlWriter.startDocument("ListAllMyBucketsResult");
    addOwner(document, "Owner", bucket);
    document
        .addElement("Prefix", exchange.request().parameters().get("prefix"))
        .startElement("Buckets");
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

  /** Succeeds for the caller's own bucket, as us-east-1 does, unless it is to be configured. */
  static void createBucket(Exchange exchange) throws IOException {
    S3Request request = exchange.request();
    boolean hasBody =
        request.findHeader("transfer-encoding") != null
            || !request.headers().getOrDefault("content-length", "0").equals("0");
    List<XmlElement> settings =
        hasBody
            ? exchange.readDocument(
                "CreateBucketConfiguration",
                exchange.body().getChecksumAlgorithm(),
                XmlElement::children,
                Function.identity())
            : List.of();
    for (XmlElement setting : settings) {
      if (!setting.name().equals("LocationConstraint")
          || !Set.of("", REGION).contains(setting.text())) {
        throw S3Error.BUCKET_ALREADY_OWNED_BY_YOU.createException(
            "bucket %s exists, and %s was not applied"
                .formatted(exchange.getBucket().getName(), setting.name()));
      }
    }
  }

  static void headBucket(Exchange exchange) {
    exchange.response().setHeader("x-amz-bucket-region", REGION);
  }

  static void addOwner(XmlWriter document, String elementName, Bucket bucket) {
    document
        .startElement(elementName)
        .addElement("ID", bucket.getName())
        .addElement("DisplayName", bucket.getName())
        .endElement();
  }
}
