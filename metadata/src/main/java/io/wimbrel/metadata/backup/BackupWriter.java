package io.wimbrel.metadata.backup;

import com.google.protobuf.Message;
import io.wimbrel.protocol.v1.Empty;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.security.GeneralSecurityException;

/**
 * Writes a backup file: a header, sealed records, and an empty sealed record that marks the end.
 */
final class BackupWriter {
  private final DataOutputStream output;
  private final BackupCipher cipher;

  BackupWriter(OutputStream stream, byte[] masterKey) throws IOException {
    output = new DataOutputStream(stream);
    cipher = BackupCipher.createCipher(masterKey);
    output.write(cipher.getHeader());
  }

  void writeRecord(Message record) throws IOException {
    try {
      byte[] sealed = cipher.sealRecord(record.toByteArray());
      output.writeInt(sealed.length);
      output.write(sealed);
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException("AES-GCM is unavailable", e);
    }
  }

  void writeEnd() throws IOException {
    writeRecord(Empty.getDefaultInstance());
    output.flush();
  }
}
