package io.wimbrel.raft;

import io.wimbrel.protocol.rpc.MetadataGroups;
import io.wimbrel.protocol.v1.DiskUsage;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.FileVisitResult;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.SimpleFileVisitor;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.Collection;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Measures the disk space of a node's replicas while they run. */
public final class DiskUsages {
  /** The free space below which a failed replica does not reopen its log. */
  public static final long MIN_RESTART_FREE_BYTES = 128L << 20;

  private DiskUsages() {}

  /** Returns whether a failed replica in dataDirectory has the space to try again. */
  public static boolean hasRestartSpace(Path dataDirectory) {
    return dataDirectory.toFile().getUsableSpace() >= MIN_RESTART_FREE_BYTES;
  }

  static DiskUsage measureUsage(Path dataDirectory, Collection<Integer> groupIndexes) {
    var usage = DiskUsage.newBuilder().setFreeBytes(dataDirectory.toFile().getUsableSpace());
    for (int groupIndex : groupIndexes) {
      usage.putReplicaBytes(
          groupIndex,
          sumFileSizes(
              RaftRuntime.getStateDirectory(dataDirectory, MetadataGroups.getGroupName(groupIndex)),
              ReplicaPaths.resolvePaths(dataDirectory, groupIndex).root()));
    }
    return usage.build();
  }

  /** Returns the bytes of the files below directories. A hard-linked file counts once. */
  public static long sumFileSizes(Path... directories) {
    Map<Object, Long> sizesByInode = new HashMap<>();
    var visitor =
        new SimpleFileVisitor<Path>() {
          @Override
          public FileVisitResult visitFile(Path file, BasicFileAttributes attributes) {
            sizesByInode.put(attributes.fileKey(), attributes.size());
            return FileVisitResult.CONTINUE;
          }

          /** Compactions and snapshots delete files during the walk. */
          @Override
          public FileVisitResult visitFileFailed(Path file, IOException error) {
            return FileVisitResult.CONTINUE;
          }

          @Override
          public FileVisitResult postVisitDirectory(Path directory, @Nullable IOException error) {
            return FileVisitResult.CONTINUE;
          }
        };
    for (Path directory : directories) {
      try {
        Files.walkFileTree(directory, visitor);
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    }
    return sizesByInode.values().stream().mapToLong(Long::longValue).sum();
  }
}
