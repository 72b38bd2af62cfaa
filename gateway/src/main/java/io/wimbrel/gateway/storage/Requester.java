package io.wimbrel.gateway.storage;

import io.wimbrel.gateway.http.ClientConnection;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * A request as a holder of memory: the subscriber that is charged, and what the request waits for.
 * Thread-safe.
 */
public final class Requester {
  private final Bucket bucket;
  private final ClientConnection connection;
  private final boolean download;
  private volatile @Nullable CompletableFuture<byte @Nullable []> awaitedChunk;
  private volatile long progressNanos;
  private volatile boolean preempted;

  /** A download is a GetObject, whose progress depends on no write. */
  public Requester(Bucket bucket, ClientConnection connection, boolean download) {
    this.bucket = bucket;
    this.connection = connection;
    this.download = download;
  }

  public Bucket bucket() {
    return bucket;
  }

  public ClientConnection connection() {
    return connection;
  }

  public boolean download() {
    return download;
  }

  /** Returns the owner of the bucket, so that several buckets and keys have one share. */
  public String getSubscriberName() {
    return bucket.getCaller().subscriber().getName();
  }

  /** Returns whether the last wait for a chunk ended in a preemption. */
  boolean isPreempted() {
    return preempted;
  }

  /** Restarts the stall timeout of the wait for a chunk. */
  void recordProgress() {
    progressNanos = System.nanoTime();
  }

  /**
   * Waits for plaintext, which no other request may share. Returns null after a preemption; the
   * caller must then release its memory.
   */
  byte @Nullable [] awaitChunk(CompletableFuture<byte @Nullable []> plaintext) {
    recordProgress();
    awaitedChunk = plaintext;
    try {
      byte[] result = connection.awaitResult(plaintext);
      preempted = result == null;
      return result;
    } finally {
      awaitedChunk = null;
    }
  }

  /** Returns whether it ended a download's wait for a chunk, which had lasted a stall timeout. */
  boolean preemptIfStalled() {
    CompletableFuture<byte @Nullable []> plaintext = awaitedChunk;
    return download
        && plaintext != null
        && System.nanoTime() - progressNanos >= connection.getStallTimeout().toNanos()
        && plaintext.complete(null);
  }
}
