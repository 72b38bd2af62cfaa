package io.wimbrel.testkit.scenario;

import io.wimbrel.protocol.v1.Subscriber;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;

/** A key, with the hash of everything that was ever written to it. */
final class TrackedKey {
  /** The content hash of a response for an absent key. */
  static final String ABSENT = "";

  final Subscriber subscriber;
  final String key;
  final long sizeBytes;
  final Set<String> contentHashes = ConcurrentHashMap.newKeySet(1);
  volatile boolean modified;

  TrackedKey(StoredFile file) {
    subscriber = file.subscriber();
    key = file.key();
    sizeBytes = file.sizeBytes();
    contentHashes.add(file.contentHash());
  }

  void addVersion(String contentHash) {
    modified = true;
    contentHashes.add(contentHash);
  }
}
