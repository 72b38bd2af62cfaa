package io.wimbrel.metadata.shard;

import com.google.protobuf.Parser;
import io.wimbrel.health.ShardHealth;
import io.wimbrel.metadata.shard.v1.FileRow;
import io.wimbrel.metadata.shard.v1.UploadRow;
import io.wimbrel.metadata.store.ReadPurpose;
import io.wimbrel.protocol.v1.EntryHealth;
import io.wimbrel.protocol.v1.PathHealth;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;

/**
 * Computes the health of a directory below the depth of the health tree, from its files, versions
 * and open uploads. It holds the shard's lock for one batch at a time.
 */
final class DeepDirectoryScan {

  private final ShardStateMachine stateMachine;
  private final ShardRows rows;
  private final int subscriberId;
  private final String path;
  private final int maxEntries;

  /** The least healthy children so far; at least one, if there is any. */
  private final Map<Child, Integer> healthByChild = new HashMap<>();

  private record Child(String path, boolean directory) {}

  DeepDirectoryScan(ShardStateMachine stateMachine, int subscriberId, String path, int maxEntries) {
    this.stateMachine = stateMachine;
    this.subscriberId = subscriberId;
    this.path = path;
    this.maxEntries = maxEntries;
    rows = new ShardRows(stateMachine.getStore(), ReadPurpose.HEALTH_QUERY);
  }

  PathHealth describeDirectory() {
    for (byte[] prefix :
        List.of(
            ShardKeys.encodePathKey(ShardKeys.FILES, subscriberId, path),
            ShardKeys.encodeEscapedPathKey(ShardKeys.VERSIONS, subscriberId, path))) {
      scanTable(
          prefix,
          FileRow.parser(),
          (health, file) -> {
            if (!file.getInfo().getDeleteMarker()) {
              addFile(VersionRows.formatPath(file), health.getFileHealth(file.getFileIndex()));
            }
          });
    }
    scanTable(
        ShardKeys.encodeUploadPrefix(subscriberId, path),
        UploadRow.parser(),
        (health, upload) ->
            addFile(
                upload.getUpload().getInfo().getKey(),
                health.getFileHealth(upload.getFileIndex())));
    List<EntryHealth> children =
        sortChildren().stream()
            .map(child -> describeEntry(child.getKey(), child.getValue()))
            .toList();
    if (children.isEmpty()) {
      return PathHealth.getDefaultInstance();
    }
    return PathHealth.newBuilder()
        .setEntry(describeEntry(new Child(path, true), children.getFirst().getHealth()))
        .addAllChildren(children.subList(0, Math.min(maxEntries, children.size())))
        .build();
  }

  private <T> void scanTable(byte[] prefix, Parser<T> parser, BiConsumer<ShardHealth, T> visitor) {
    new BatchedScan(stateMachine, rows)
        .scanTable(
            prefix,
            parser,
            visitor,
            () ->
                sortChildren().stream()
                    .skip(Math.max(1, maxEntries))
                    .forEach(child -> healthByChild.remove(child.getKey())));
  }

  private void addFile(String key, int health) {
    int endIndex = key.indexOf('/', path.length()) + 1;
    var child = endIndex == 0 ? new Child(key, false) : new Child(key.substring(0, endIndex), true);
    healthByChild.merge(child, health, Math::min);
  }

  private List<Map.Entry<Child, Integer>> sortChildren() {
    return healthByChild.entrySet().stream()
        .map(Map.Entry::copyOf)
        .sorted(Map.Entry.comparingByValue())
        .toList();
  }

  private EntryHealth describeEntry(Child entry, int health) {
    return EntryHealth.newBuilder()
        .setSubscriberId(subscriberId)
        .setPath(entry.path())
        .setDirectory(entry.directory())
        .setHealth(Math.min(health, stateMachine.getConfig().totalPieces()))
        .build();
  }
}
