package io.wimbrel.raft;

import com.google.common.hash.Hashing;
import io.wimbrel.protocol.config.Endpoint;
import io.wimbrel.protocol.file.DurableFiles;
import io.wimbrel.protocol.v1.RaftFence;
import io.wimbrel.protocol.v1.ReplicaRecord;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.function.UnaryOperator;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The durable {@link ReplicaRecord}: a CRC32C followed by the message. Thread-safe. */
final class ReplicaFile {
  private static final Logger LOGGER = LoggerFactory.getLogger(ReplicaFile.class);
  private static final int FORMAT_VERSION = 1;

  private final Path file;
  private volatile ReplicaRecord record;
  private boolean fenceUnsaved;

  /** Reads the record, or creates one with a new replica id. */
  ReplicaFile(ReplicaPaths paths, Endpoint address) {
    file = paths.record();
    try {
      if (!DurableFiles.exists(file)) {
        if (DurableFiles.exists(paths.log())) {
          throw new IOException("it is missing, but " + paths.log() + " exists");
        }
        DurableFiles.createDirectories(paths.root());
        String replicaId = address + ":" + new SecureRandom().nextInt(1, Integer.MAX_VALUE);
        writeRecord(
            file,
            ReplicaRecord.newBuilder()
                .setFormatVersion(FORMAT_VERSION)
                .setReplicaId(replicaId)
                .build());
      }
      record = readRecord(file);
    } catch (IOException e) {
      throw new UncheckedIOException("cannot open " + file + ": " + e.getMessage(), e);
    }
    Endpoint storedAddress = ReplicaStatuses.getAddress(record.getReplicaId());
    if (!storedAddress.equals(address)) {
      throw new IllegalArgumentException(
          "%s belongs to the metadata node at %s, but the listen address was %s"
              .formatted(file, storedAddress, address));
    }
  }

  ReplicaRecord getRecord() {
    return record;
  }

  /** Returns once the change is synced. */
  synchronized void updateRecord(UnaryOperator<ReplicaRecord.Builder> change) {
    ReplicaRecord updated = change.apply(record.toBuilder()).build();
    if (fenceUnsaved || !updated.equals(record)) {
      try {
        writeRecord(file, updated);
      } catch (IOException e) {
        throw new UncheckedIOException("cannot write " + file + ": " + e.getMessage(), e);
      }
      record = updated;
      fenceUnsaved = false;
    }
  }

  void raiseFence(RaftFence fence) {
    updateRecord(builder -> builder.setFence(StartupRules.mergeFences(builder.getFence(), fence)));
  }

  /**
   * Raises the fence for a peer, if necessary only in memory, so that a full disk does not keep the
   * peer from starting. After a restart, this replica's own check obtains the fence again.
   */
  synchronized void acceptPeerFence(RaftFence fence) {
    try {
      raiseFence(fence);
    } catch (UncheckedIOException e) {
      LOGGER.warn("The fence remains in memory only: {}", e.getMessage());
      record =
          record.toBuilder().setFence(StartupRules.mergeFences(record.getFence(), fence)).build();
      fenceUnsaved = true;
    }
  }

  static ReplicaRecord readRecord(Path file) throws IOException {
    ByteBuffer content = ByteBuffer.wrap(Files.readAllBytes(file));
    if (content.remaining() < Integer.BYTES
        || content.getInt() != Hashing.crc32c().hashBytes(content.slice()).asInt()) {
      throw new IOException("checksum mismatch");
    }
    ReplicaRecord record = ReplicaRecord.parseFrom(content);
    if (record.getFormatVersion() != FORMAT_VERSION) {
      throw new IOException(
          "format_version must be %d, but was %d"
              .formatted(FORMAT_VERSION, record.getFormatVersion()));
    }
    return record;
  }

  private static void writeRecord(Path file, ReplicaRecord record) throws IOException {
    byte[] message = record.toByteArray();
    var content = ByteBuffer.allocate(Integer.BYTES + message.length);
    content.putInt(Hashing.crc32c().hashBytes(message).asInt()).put(message);
    DurableFiles.writeFile(file, content.array());
  }
}
