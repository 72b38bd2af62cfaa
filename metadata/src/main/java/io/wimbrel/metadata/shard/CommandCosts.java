package io.wimbrel.metadata.shard;

import com.google.common.base.CharMatcher;
import com.google.common.base.Utf8;
import com.google.common.collect.Lists;
import io.wimbrel.metadata.shard.v1.ExpiredVersion;
import io.wimbrel.metadata.shard.v1.ShardCommandOrBuilder;
import io.wimbrel.protocol.v1.RequestHeader;
import java.util.List;

/**
 * Estimates the directory rows that commands write. Each slash of a key can add or remove a
 * directory, so a key of 1 KiB can write over 1 MiB, which the size of its command does not show.
 */
final class CommandCosts {
  /** A command, log entry or store batch takes no more once its estimate reaches this. */
  static final long TARGET_BYTES = 4 << 20;

  /** The memory of a directory's three rows in a batch, without their paths. */
  private static final int DIRECTORY_OVERHEAD_BYTES = 300;

  private CommandCosts() {}

  static long estimateBytes(ShardCommandOrBuilder command) {
    return listKeys(command).stream().mapToLong(CommandCosts::estimateKeyBytes).sum();
  }

  /** Returns how many of the first keys one command may delete: at least one, if there is any. */
  static int countKeysWithinTarget(List<String> keys) {
    int keyCount = 0;
    for (long bytes = 0; keyCount < keys.size() && bytes < TARGET_BYTES; keyCount++) {
      bytes += estimateKeyBytes(keys.get(keyCount));
    }
    return keyCount;
  }

  /** Returns the subscriber that sent command, or 0 if the cluster did. */
  static int getSubscriberId(ShardCommandOrBuilder command) {
    RequestHeader header =
        switch (command.getOperationCase()) {
          case PUT_FILES -> command.getPutFiles().getHeader();
          case DELETE_FILES -> command.getDeleteFiles().getHeader();
          case UPDATE_ATTRIBUTES -> command.getUpdateAttributes().getHeader();
          case BEGIN_UPLOAD -> command.getBeginUpload().getHeader();
          case APPEND_CHUNKS -> command.getAppendChunks().getUpload().getHeader();
          case COMPLETE_UPLOAD -> command.getCompleteUpload().getUpload().getHeader();
          case ABORT_UPLOAD -> command.getAbortUpload().getHeader();
          case EXPIRE_UPLOAD -> command.getExpireUpload().getUpload().getHeader();
          case UPDATE_BUCKET_SETTINGS -> command.getUpdateBucketSettings().getHeader();
          case UPDATE_OBJECT_LOCK -> command.getUpdateObjectLock().getHeader();
          default -> RequestHeader.getDefaultInstance();
        };
    return header.getSubscriberId();
  }

  private static List<String> listKeys(ShardCommandOrBuilder command) {
    return switch (command.getOperationCase()) {
      case PUT_FILES ->
          Lists.transform(command.getPutFiles().getFilesList(), file -> file.getInfo().getKey());
      case DELETE_FILES -> command.getDeleteFiles().getKeysList();
      case BEGIN_UPLOAD -> List.of(command.getBeginUpload().getUpload().getInfo().getKey());
      case ABORT_UPLOAD -> List.of(command.getAbortUpload().getKey());
      case EXPIRE_UPLOAD -> List.of(command.getExpireUpload().getUpload().getKey());
      case EXPIRE_VERSIONS ->
          Lists.transform(command.getExpireVersions().getVersionsList(), ExpiredVersion::getKey);
      default -> List.of();
    };
  }

  static long estimateKeyBytes(String key) {
    return (long) CharMatcher.is('/').countIn(key)
        * (Utf8.encodedLength(key) + DIRECTORY_OVERHEAD_BYTES);
  }
}
