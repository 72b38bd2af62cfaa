package io.wimbrel.metadata.backup;

import com.google.protobuf.Message;
import io.wimbrel.codec.MasterKey;
import io.wimbrel.protocol.v1.Empty;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.security.GeneralSecurityException;

/**
 * Writes a backup file: a header, sealed records, and an empty sealed record that marks the end.
 *
 * <p>Integers are big-endian. The header is "WMBRLBAK", the master key's version minus 1 (2 bytes),
 * format version 1 (2), a random salt (32), a key check value (16), and the CRC32C of those 60
 * bytes (4). HKDF-SHA256 of the master key, with the salt and the label "wimbrel metadata backup",
 * gives the AES-256 key and then the key check value.
 *
 * <p>A record is a 4-byte length and an AES-GCM ciphertext with a 16-byte tag. Its nonce is the
 * record number (8 bytes, from 0) and 4 zero bytes. The first record is a BackupManifest of
 * backup.proto. BackupBlock records of up to 1 MiB follow, for the shards and then the cluster
 * group. A block with restart_group discards that group's earlier blocks.
 *
 * <p>The other objects of a {@link BackupTarget} have the same header and framing.
 */
final class BackupWriter {
  private final DataOutputStream output;
  private final BackupCipher cipher;
  private final int keyVersion;

  BackupWriter(OutputStream stream, MasterKey masterKey) throws IOException {
    keyVersion = masterKey.getVersion();
    output = new DataOutputStream(stream);
    cipher = BackupCipher.createCipher(masterKey);
    output.write(cipher.getHeader());
  }

  int getKeyVersion() {
    return keyVersion;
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
