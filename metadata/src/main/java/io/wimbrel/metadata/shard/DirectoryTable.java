package io.wimbrel.metadata.shard;

import io.wimbrel.health.ShardHealth;
import io.wimbrel.metadata.shard.v1.DirectoryRow;
import io.wimbrel.metadata.shard.v1.NameRow;
import io.wimbrel.protocol.config.FeatureLevels;
import java.util.ArrayDeque;

/**
 * Creates and removes the file and directory nodes of the health tree. A directory is a key prefix
 * that is empty or ends with "/", and exists while it has entries. Files and directories have
 * separate tables, so the keys "a", "a/" and "a//b" coexist.
 */
final class DirectoryTable {
  /** From feature level 3, a deeper file is an entry of its ancestor at this depth. */
  private static final int MAX_DEPTH = 32;

  private final ApplyContext context;
  private final IndexAllocator fileIndexes;
  private final IndexAllocator directoryIndexes;

  DirectoryTable(ApplyContext context) {
    this.context = context;
    fileIndexes =
        new IndexAllocator(
            context.batch, ShardKeys.FREE_FILE_INDEXES, context.counters.getFileIndexesBuilder());
    directoryIndexes =
        new IndexAllocator(
            context.batch,
            ShardKeys.FREE_DIRECTORY_INDEXES,
            context.counters.getDirectoryIndexesBuilder());
  }

  static String getDirectoryOfKey(String key) {
    return key.substring(0, key.lastIndexOf('/') + 1);
  }

  /** Returns the parent of a directory other than the subscriber's root. */
  static String getParentDirectory(String path) {
    return getDirectoryOfKey(path.substring(0, path.length() - 1));
  }

  /** Adds a file node without chunks, and its missing ancestors. Returns the file index. */
  int addFileNode(int subscriberId, String key) {
    int directoryIndex =
        addEntry(
            subscriberId,
            context.getFeatureLevel() >= FeatureLevels.LEVEL_3
                ? getBoundedDirectory(key)
                : getDirectoryOfKey(key));
    int fileIndex = fileIndexes.allocateExtent(1);
    putName(
        ShardKeys.encodeKey(ShardKeys.FILE_NAMES, fileIndex), subscriberId, key, directoryIndex);
    context.deferHealthUpdate(health -> health.addFile(fileIndex, directoryIndex));
    return fileIndex;
  }

  /** Removes a file node that has no chunks, and the ancestors that become empty. */
  void removeFileNode(int subscriberId, String key, int fileIndex) {
    String path = findDirectoryOfFile(key, fileIndex);
    context.deferHealthUpdate(health -> health.removeFile(fileIndex));
    context.batch.deleteKey(ShardKeys.encodeKey(ShardKeys.FILE_NAMES, fileIndex));
    fileIndexes.freeExtent(fileIndex, 1);
    while (removeEntry(subscriberId, path) && !path.isEmpty()) {
      path = getParentDirectory(path);
    }
  }

  /** Returns whether the directory at path may lack its node, or some of its entries. */
  static boolean exceedsMaxDepth(String path) {
    return !path.equals(getBoundedDirectory(path));
  }

  /** Returns the directory of key, or its ancestor at MAX_DEPTH. */
  private static String getBoundedDirectory(String key) {
    int length = 0;
    for (int depth = 0; depth < MAX_DEPTH && key.indexOf('/', length) >= 0; depth++) {
      length = key.indexOf('/', length) + 1;
    }
    return key.substring(0, length);
  }

  /** The directory of a deep file depends on the feature level at which its node was added. */
  private String findDirectoryOfFile(String key, int fileIndex) {
    String path = getDirectoryOfKey(key);
    if (!exceedsMaxDepth(path)) {
      return path;
    }
    int directoryIndex = getName(ShardKeys.FILE_NAMES, fileIndex).getParentIndex();
    return getName(ShardKeys.DIRECTORY_NAMES, directoryIndex).getPath();
  }

  private NameRow getName(byte[] table, int index) {
    return context.rows.getRow(ShardKeys.encodeKey(table, index), NameRow.parser());
  }

  /** Counts one more entry in the directory at path, and returns its index. */
  private int addEntry(int subscriberId, String path) {
    var missingPaths = new ArrayDeque<String>();
    int directoryIndex = ShardHealth.ROOT;
    for (String ancestor = path; ; ancestor = getParentDirectory(ancestor)) {
      DirectoryRow row = context.rows.findDirectory(subscriberId, ancestor);
      if (row != null) {
        directoryIndex = row.getDirectoryIndex();
        putDirectory(subscriberId, ancestor, directoryIndex, row.getEntryCount() + 1);
        break;
      }
      missingPaths.push(ancestor);
      if (ancestor.isEmpty()) {
        break;
      }
    }
    for (String missingPath : missingPaths) {
      directoryIndex = addDirectory(subscriberId, missingPath, directoryIndex);
    }
    return directoryIndex;
  }

  private int addDirectory(int subscriberId, String path, int parentIndex) {
    int directoryIndex = directoryIndexes.allocateExtent(1);
    putDirectory(subscriberId, path, directoryIndex, 1);
    putName(
        ShardKeys.encodeKey(ShardKeys.DIRECTORY_NAMES, directoryIndex),
        subscriberId,
        path,
        parentIndex);
    context.deferHealthUpdate(health -> health.addDirectory(directoryIndex, parentIndex));
    return directoryIndex;
  }

  /** Counts one entry less, and returns true if that removed the directory. */
  private boolean removeEntry(int subscriberId, String path) {
    byte[] key = ShardKeys.encodePathKey(ShardKeys.DIRECTORIES, subscriberId, path);
    DirectoryRow row = context.rows.getRow(key, DirectoryRow.parser());
    int directoryIndex = row.getDirectoryIndex();
    if (row.getEntryCount() > 1) {
      putDirectory(subscriberId, path, directoryIndex, row.getEntryCount() - 1);
      return false;
    }
    context.deferHealthUpdate(health -> health.removeDirectory(directoryIndex));
    context.batch.deleteKey(key);
    context.batch.deleteKey(ShardKeys.encodeKey(ShardKeys.DIRECTORY_NAMES, directoryIndex));
    directoryIndexes.freeExtent(directoryIndex, 1);
    return true;
  }

  private void putDirectory(int subscriberId, String path, int directoryIndex, int entryCount) {
    context.putRow(
        ShardKeys.encodePathKey(ShardKeys.DIRECTORIES, subscriberId, path),
        DirectoryRow.newBuilder()
            .setDirectoryIndex(directoryIndex)
            .setEntryCount(entryCount)
            .build());
  }

  private void putName(byte[] key, int subscriberId, String path, int parentIndex) {
    context.putRow(
        key,
        NameRow.newBuilder()
            .setSubscriberId(subscriberId)
            .setPath(path)
            .setParentIndex(parentIndex)
            .build());
  }
}
