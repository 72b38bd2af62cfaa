package io.wimbrel.gateway.api;

import io.wimbrel.gateway.accounting.RequestTrace;
import io.wimbrel.gateway.auth.SignedBody;
import io.wimbrel.gateway.checksum.ChecksumAlgorithm;
import io.wimbrel.gateway.http.S3Error;
import io.wimbrel.gateway.http.S3Request;
import io.wimbrel.gateway.http.S3Response;
import io.wimbrel.gateway.http.XmlElement;
import io.wimbrel.gateway.http.XmlWriter;
import io.wimbrel.gateway.storage.Bucket;
import io.wimbrel.gateway.storage.BucketVersions;
import io.wimbrel.gateway.storage.MemoryBudget;
import io.wimbrel.gateway.storage.ObjectStore;
import io.wimbrel.gateway.storage.PageReader;
import io.wimbrel.gateway.storage.Requester;
import java.io.IOException;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** An authorized request on the caller's own bucket. */
record Exchange(
    S3Request request,
    SignedBody body,
    S3Response response,
    Requester requester,
    ObjectStore store,
    RequestTrace trace) {
  private static final int MAX_DOCUMENT_BYTES = 8 << 20;

  /** Covers a document, and later its text as strings and in the shard request. */
  private static final long RETAINED_BYTES_PER_BYTE = 2;

  /** Covers the objects of the keys or parts, and the stored form of each part. */
  private static final long ENTRY_BYTES_PER_BYTE = 10;

  private static final long MAX_ENTRY_BYTES = 8 << 20;

  Bucket getBucket() {
    return requester.bucket();
  }

  BucketVersions getVersions() {
    return new BucketVersions(getBucket());
  }

  String getKey() {
    return request.address().key();
  }

  String getUploadId() {
    return request.getParameter("uploadId");
  }

  /**
   * Sends the list of up to 1,000 entries that builder makes of a page. Only the finished document
   * stays in memory while the client reads it.
   */
  void sendListing(Function<PageReader, XmlWriter> builder) throws IOException {
    byte[] document;
    try (PageReader pages = store.openPageReader(requester)) {
      document = builder.apply(pages).finishDocument();
    }
    sendDocument(reserveDocument(document));
  }

  /** A response, and the memory that it occupies until a client has read it. */
  record ReservedDocument(byte[] bytes, MemoryBudget.Reservation memory) {}

  /** Throws SlowDown, or else requires {@link #sendDocument} or closing the result's memory. */
  ReservedDocument reserveDocument(byte[] bytes) {
    return new ReservedDocument(bytes, store.reserveListingMemory(requester, bytes.length));
  }

  void sendDocument(ReservedDocument document) throws IOException {
    try (var _ = document.memory()) {
      response.writeXml(document.bytes(), true);
    }
  }

  /**
   * Verifies and parses the XML body, and returns what action makes of converter's result. The
   * parser's far larger memory is reserved only after the client has sent the body, and released
   * before action, which may wait for a shard.
   */
  <T, R> R readDocument(
      String rootName,
      @Nullable ChecksumAlgorithm algorithm,
      Function<XmlElement, T> converter,
      Function<T, R> action)
      throws IOException {
    long length = body.getLength();
    if (length > MAX_DOCUMENT_BYTES) {
      throw S3Error.MAX_MESSAGE_LENGTH_EXCEEDED.createException(
          "%s document must be at most %d bytes, but was %d"
              .formatted(rootName, MAX_DOCUMENT_BYTES, length));
    }
    long retainedBytes =
        RETAINED_BYTES_PER_BYTE * length + Math.min(ENTRY_BYTES_PER_BYTE * length, MAX_ENTRY_BYTES);
    try (var memory = store.reserveBuffer(requester, retainedBytes)) {
      return action.apply(
          convertDocument(receiveDocument(rootName, algorithm, memory), rootName, converter));
    }
  }

  /** As {@link #readDocument}, for a body with its own checksum and an action without a result. */
  <T> void applyDocument(String rootName, Function<XmlElement, T> converter, Consumer<T> action)
      throws IOException {
    readDocument(
        rootName,
        body.getChecksumAlgorithm(),
        converter,
        converted -> {
          action.accept(converted);
          return converted;
        });
  }

  private byte[] receiveDocument(
      String rootName, @Nullable ChecksumAlgorithm algorithm, MemoryBudget.Reservation memory)
      throws IOException {
    return body.readFully(
        algorithm,
        () -> {
          if (memory.shouldYield()) {
            throw S3Error.SLOW_DOWN.createException(
                "the "
                    + rootName
                    + " document arrived slowly while other subscribers waited for memory");
          }
        });
  }

  private <T> T convertDocument(
      byte[] document, String rootName, Function<XmlElement, T> converter) {
    try (var _ =
        store.reserveWorkingMemory(requester, XmlElement.estimateMemoryBytes(document.length))) {
      return converter.apply(XmlElement.parseDocument(document, rootName));
    }
  }
}
