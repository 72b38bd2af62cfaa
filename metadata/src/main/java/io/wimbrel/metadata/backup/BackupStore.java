package io.wimbrel.metadata.backup;

import io.wimbrel.protocol.config.ClusterConfig;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;

/**
 * Named objects in a directory or an S3 bucket. A name is FILE or DIRECTORY/FILE. Thread-safe. Any
 * call may block without limit.
 */
interface BackupStore extends AutoCloseable {
  /** Produces the content of an object. */
  interface ContentWriter {
    void writeContent(OutputStream output) throws IOException;
  }

  /** location is a path or s3://BUCKET/PREFIX. */
  static BackupStore openStore(String location, ClusterConfig config) {
    return location.startsWith(ClusterConfig.S3_SCHEME)
        ? new S3Store(location, config)
        : new DirectoryStore(Path.of(location).toAbsolutePath().normalize());
  }

  /** Returns the path or URL that precedes every name. */
  String getLocation();

  /** Returns once the object is durable. It appears whole or not at all. */
  void writeObject(String name, ContentWriter writer) throws IOException;

  InputStream openObject(String name) throws IOException;

  /** Returns the sorted names of the entries directly in directory, which is "" or ends in "/". */
  List<String> listObjects(String directory) throws IOException;

  /** Does nothing if the object is absent. */
  void deleteObject(String name) throws IOException;

  /**
   * Returns a value that the storage assigned when it created the object, and that a copy of the
   * object therefore lacks. Empty if the object is absent.
   */
  Optional<String> findFingerprint(String name) throws IOException;

  @Override
  default void close() {}
}
