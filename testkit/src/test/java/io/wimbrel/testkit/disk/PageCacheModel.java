package io.wimbrel.testkit.disk;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;

/**
 * Tracks which sectors and directory entries of one directory are durable. As in Linux, a failed
 * sync marks its sectors clean: reads still see them, but no later sync writes them.
 */
final class PageCacheModel {
  private static final int SECTOR_BYTES = 512;

  private static final class FileState {
    final BitSet dirtySectors = new BitSet();
    byte[] durableContent = {};
    boolean entrySynced;
  }

  private final Map<Path, FileState> files = new TreeMap<>();

  synchronized void recordWrite(Path path, long offset, long length) {
    files
        .computeIfAbsent(path, _ -> new FileState())
        .dirtySectors
        .set((int) offset / SECTOR_BYTES, (int) Math.ceilDiv(offset + length, SECTOR_BYTES));
  }

  synchronized void recordSync(Path path, boolean succeeded) throws IOException {
    FileState file = files.get(path);
    if (file != null) {
      if (succeeded) {
        byte[] cached = Files.readAllBytes(path);
        file.durableContent = Arrays.copyOf(file.durableContent, cached.length);
        file.dirtySectors.stream()
            .forEach(sector -> copySector(cached, file.durableContent, sector));
      }
      file.dirtySectors.clear();
    } else if (succeeded && Files.isDirectory(path)) {
      files.keySet().removeIf(Files::notExists);
      files.values().forEach(listed -> listed.entrySynced = true);
    }
  }

  /**
   * Writes the files as a power loss could leave them. Unsynced creations and deletions may fail.
   */
  synchronized void saveImage(Path targetDirectory, SplittableRandom random) throws IOException {
    for (Map.Entry<Path, FileState> entry : files.entrySet()) {
      Path path = entry.getKey();
      FileState file = entry.getValue();
      boolean exists = Files.exists(path);
      if ((exists && file.entrySynced) || random.nextBoolean()) {
        Files.write(
            targetDirectory.resolve(path.getFileName()),
            exists ? tearContent(file, Files.readAllBytes(path), random) : file.durableContent);
      }
    }
  }

  /** Appended bytes are zeros or noise, except in a random subset of the dirty sectors. */
  private static byte[] tearContent(FileState file, byte[] cached, SplittableRandom random) {
    byte[] durable = file.durableContent;
    int maxLength = Math.max(durable.length, cached.length);
    int length = random.nextInt(Math.min(durable.length, cached.length), maxLength + 1);
    byte[] content = new byte[maxLength];
    if (random.nextBoolean()) {
      random.nextBytes(content);
    }
    System.arraycopy(durable, 0, content, 0, durable.length);
    double lossProbability = Math.pow(random.nextDouble(), 3);
    file.dirtySectors.stream()
        .filter(_ -> random.nextDouble() >= lossProbability)
        .forEach(sector -> copySector(cached, content, sector));
    return Arrays.copyOf(content, random.nextBoolean() ? length : cached.length);
  }

  private static void copySector(byte[] source, byte[] target, int sector) {
    int offset = sector * SECTOR_BYTES;
    if (offset < source.length) {
      System.arraycopy(
          source, offset, target, offset, Math.min(SECTOR_BYTES, source.length - offset));
    }
  }
}
