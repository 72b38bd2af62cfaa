package io.wimbrel.testkit.checker;

import com.google.common.collect.Lists;
import io.wimbrel.protocol.v1.FileDeleted;
import io.wimbrel.protocol.v1.FileSaved;
import io.wimbrel.protocol.v1.ShardChange;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** The committed versions of every key. */
final class FileVersions implements EventHandler {
  /** The content hash of a key that does not exist. */
  static final String ABSENT = "";

  /** The state of a key from commitTime until its next version. */
  record Version(long commitTime, String contentHash, List<ChunkModel> chunks) {}

  private static final List<Version> INITIAL_VERSIONS =
      List.of(new Version(Times.ORIGIN, ABSENT, List.of()));

  private final Map<ObjectKey, List<Version>> versionsByKey = new HashMap<>();

  @Override
  public void handleChange(ShardModel shard, ShardChange change, long time) {
    if (change.hasFileSaved()) {
      FileSaved saved = change.getFileSaved();
      List<ChunkModel> chunks =
          new ArrayList<>(Lists.transform(saved.getChunkIdsList(), shard::getChunk));
      addVersion(
          new ObjectKey(saved.getSubscriberId(), saved.getKey()),
          new Version(time, saved.getEtag(), chunks));
    } else if (change.hasFileDeleted()) {
      FileDeleted deleted = change.getFileDeleted();
      addVersion(
          new ObjectKey(deleted.getSubscriberId(), deleted.getKey()),
          new Version(time, ABSENT, List.of()));
    }
  }

  /** Returns the versions that key has had from time until now, oldest first; never empty. */
  List<Version> listVersionsSince(ObjectKey key, long time) {
    List<Version> versions = versionsByKey.getOrDefault(key, INITIAL_VERSIONS);
    int index = versions.size() - 1;
    while (versions.get(index).commitTime() > time) {
      index--;
    }
    return versions.subList(index, versions.size());
  }

  /** Returns false unless the current version of key had oldChunk. */
  boolean replaceChunk(ObjectKey key, ChunkModel oldChunk, ChunkModel newChunk) {
    return Collections.replaceAll(
        listVersionsSince(key, Times.NEVER).getLast().chunks(), oldChunk, newChunk);
  }

  boolean hadContentSince(ObjectKey key, String contentHash, long time) {
    return listVersionsSince(key, time).stream()
        .anyMatch(version -> version.contentHash().equals(contentHash));
  }

  private void addVersion(ObjectKey key, Version version) {
    versionsByKey.computeIfAbsent(key, _ -> new ArrayList<>(INITIAL_VERSIONS)).add(version);
  }
}
