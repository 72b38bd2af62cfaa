package io.wimbrel.gateway.storage;

import io.wimbrel.protocol.v1.NewChunk;
import java.util.List;

/** Where a payload's chunks are recorded: an object or a part. Each instance is used once. */
public interface WriteTarget {
  /** Records the next chunks of a payload that is not verified yet. They stay invisible. */
  void appendChunks(List<NewChunk> chunks);

  /** Records finalChunks and makes the verified payload visible. Returns its saved time. */
  long commitPayload(List<NewChunk> finalChunks, StoredPayload payload);

  /** Releases what was appended, after a failure. Never undoes a commit, and never throws. */
  void abortWrite();
}
