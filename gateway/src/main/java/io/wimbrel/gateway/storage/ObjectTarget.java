package io.wimbrel.gateway.storage;

import io.grpc.StatusRuntimeException;
import io.wimbrel.gateway.http.GatewayException;
import io.wimbrel.gateway.http.S3Error;
import io.wimbrel.protocol.v1.FileInfo;
import io.wimbrel.protocol.v1.NewChunk;
import io.wimbrel.protocol.v1.NewFile;
import io.wimbrel.protocol.v1.WriteCondition;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A whole object: one shard write when it is short, and a hidden one-part upload when it is long or
 * an outage has taken its pieces. Repair restores the chunks of that upload, which need no memory
 * in the gateway.
 */
public final class ObjectTarget implements WriteTarget {
  private static final Logger LOGGER = LoggerFactory.getLogger(ObjectTarget.class);
  private static final int PART_NUMBER = 1;

  private final Bucket bucket;
  private final FileInfo template;
  private final String key;
  private final WriteCondition condition;
  private @Nullable PartTarget hiddenPart;
  private FileInfo savedFile = FileInfo.getDefaultInstance();

  /** template has the key, the metadata and the lock of the object. */
  public ObjectTarget(Bucket bucket, FileInfo template, WriteCondition condition) {
    this.bucket = bucket;
    this.template = template;
    key = template.getKey();
    this.condition = condition;
  }

  @Override
  public void appendChunks(List<NewChunk> chunks) {
    openHiddenPart().appendChunks(chunks);
  }

  private PartTarget openHiddenPart() {
    if (hiddenPart == null) {
      hiddenPart =
          new PartTarget(
              bucket,
              key,
              bucket.beginUpload(template.toBuilder().clearAttributes().build(), false),
              PART_NUMBER);
    }
    return hiddenPart;
  }

  @Override
  public long commitPayload(List<NewChunk> finalChunks, StoredPayload payload) {
    savedFile = saveFile(finalChunks, payload);
    return savedFile.getModifiedAtMs();
  }

  /** Returns the object as {@link #commitPayload} has saved it. */
  public FileInfo getSavedFile() {
    return savedFile;
  }

  private FileInfo saveFile(List<NewChunk> finalChunks, StoredPayload payload) {
    FileInfo file = template.toBuilder().mergeFrom(payload.toFileInfo(key)).build();
    if (hiddenPart == null) {
      try {
        return bucket.putFile(
            NewFile.newBuilder()
                .setInfo(file)
                .addAllChunks(finalChunks)
                .setCondition(condition)
                .build());
      } catch (GatewayException e) {
        if (e.getError() != S3Error.TOO_FEW_LIVE_PIECES) {
          throw e;
        }
      }
    }
    PartTarget part = openHiddenPart();
    part.finishHiddenPart(finalChunks, payload);
    return bucket.completeUpload(
        part.getUploadId(), List.of(payload.toPartInfo(PART_NUMBER)), file, condition);
  }

  @Override
  public void abortWrite() {
    if (hiddenPart == null) {
      return;
    }
    try {
      bucket.abortUpload(key, hiddenPart.getUploadId());
    } catch (GatewayException | StatusRuntimeException e) {
      LOGGER.info(
          "Upload {} was not aborted, and expires if it is still open: {}",
          hiddenPart.getUploadId(),
          e.getMessage());
    }
  }
}
