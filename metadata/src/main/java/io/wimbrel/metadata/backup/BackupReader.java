package io.wimbrel.metadata.backup;

import java.io.DataInputStream;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.security.GeneralSecurityException;

/** Reads what {@link BackupWriter} wrote. Invalid content throws IllegalArgumentException. */
final class BackupReader {
  /** Exceeds a block that ends with the largest log entry. */
  private static final int MAX_RECORD_BYTES = 40 << 20;

  private final DataInputStream input;
  private final BackupCipher cipher;
  private long offset = BackupCipher.HEADER_BYTES;

  BackupReader(InputStream stream, BackupCipher.KeySource keys) throws IOException {
    input = new DataInputStream(stream);
    cipher = BackupCipher.parseHeader(keys, input.readNBytes(BackupCipher.HEADER_BYTES));
  }

  /** Returns the next authenticated record, which is empty at the end of the backup. */
  byte[] readRecord() throws IOException {
    try {
      int length = input.readInt();
      if (length < 0 || length > MAX_RECORD_BYTES) {
        throw new IllegalArgumentException(
            "it is damaged: the record at byte %d has length %d".formatted(offset, length));
      }
      byte[] sealed = new byte[length];
      input.readFully(sealed);
      byte[] record = cipher.openRecord(sealed);
      offset += Integer.BYTES + length;
      return record;
    } catch (EOFException e) {
      throw new IllegalArgumentException(
          "it is damaged: it is truncated in the record at byte " + offset, e);
    } catch (GeneralSecurityException e) {
      throw new IllegalArgumentException(
          "it is damaged: the record at byte " + offset + " fails authentication", e);
    }
  }
}
