package io.wimbrel.metadata.store;

import io.wimbrel.protocol.file.DurableFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.rocksdb.NativeLibraryLoader;
import org.rocksdb.RocksDB;

/** Loads RocksDB's native library from its jar. */
final class RocksDbLibrary {
  private RocksDbLibrary() {}

  /** Deletes the extracted file at once. RocksDB would delete it only at a normal exit. */
  static void loadLibrary() {
    String parentDirectory =
        System.getenv().getOrDefault("ROCKSDB_SHAREDLIB_DIR", System.getProperty("java.io.tmpdir"));
    try {
      Path directory = Files.createTempDirectory(Path.of(parentDirectory), "wimbrel-rocksdb-");
      try {
        NativeLibraryLoader.getInstance().loadLibrary(directory.toString());
      } finally {
        DurableFiles.deleteTree(directory);
      }
    } catch (IOException e) {
      throw new StoreException("extracting the RocksDB library to " + parentDirectory, e);
    }
    RocksDB.loadLibrary();
  }
}
