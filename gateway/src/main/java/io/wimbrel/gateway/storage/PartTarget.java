package io.wimbrel.gateway.storage;

import io.wimbrel.protocol.rpc.Rpcs;
import io.wimbrel.protocol.v1.AppendChunksRequest;
import io.wimbrel.protocol.v1.NewChunk;
import java.util.List;

/** One attempt at one part of an open upload. */
public final class PartTarget implements WriteTarget {
  private final Bucket bucket;
  private final String key;
  private final String uploadId;
  private final int partNumber;
  private final long attemptId = Rpcs.newRequestId().asReadOnlyByteBuffer().getLong();

  public PartTarget(Bucket bucket, String key, String uploadId, int partNumber) {
    this.bucket = bucket;
    this.key = key;
    this.uploadId = uploadId;
    this.partNumber = partNumber;
  }

  String getUploadId() {
    return uploadId;
  }

  @Override
  public void appendChunks(List<NewChunk> chunks) {
    bucket.appendChunks(key, uploadId, createRequest(chunks));
  }

  @Override
  public long commitPayload(List<NewChunk> finalChunks, StoredPayload payload) {
    bucket.commitPart(key, uploadId, createLastRequest(finalChunks, payload));
    return payload.modifiedAtMs();
  }

  /** As {@link #commitPayload}, for the part of a single PUT, which has no other attempt. */
  void finishHiddenPart(List<NewChunk> finalChunks, StoredPayload payload) {
    bucket.appendChunks(key, uploadId, createLastRequest(finalChunks, payload));
  }

  @Override
  public void abortWrite() {
    // The shard removes unfinished attempts when their upload completes, aborts or expires.
  }

  private AppendChunksRequest.Builder createLastRequest(
      List<NewChunk> chunks, StoredPayload payload) {
    return createRequest(chunks).setCompletedPart(payload.toPartInfo(partNumber));
  }

  private AppendChunksRequest.Builder createRequest(List<NewChunk> chunks) {
    return AppendChunksRequest.newBuilder()
        .setPartNumber(partNumber)
        .setAttemptId(attemptId)
        .setAcceptsDegraded(true)
        .addAllChunks(chunks);
  }
}
