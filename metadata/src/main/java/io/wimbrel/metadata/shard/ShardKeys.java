package io.wimbrel.metadata.shard;

import com.google.common.primitives.Bytes;
import com.google.common.primitives.Ints;
import com.google.common.primitives.Longs;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;

/** The store keys of a shard: one table byte, then big-endian integers and UTF-8 text. */
final class ShardKeys {
  static final byte[] COUNTERS = {'S'};
  static final byte[] HOSTS = {'H'};
  static final byte[] CHUNKS = {'C'};
  static final byte[] MARKED_CHUNKS = {'M'};
  static final byte[] FILES = {'F'};
  static final byte[] FILE_NAMES = {'f'};
  static final byte[] DIRECTORIES = {'D'};
  static final byte[] DIRECTORY_NAMES = {'d'};
  static final byte[] UPLOADS = {'U'};
  static final byte[] UPLOAD_COUNTS = {'u'};
  static final byte[] PARTS = {'P'};
  static final byte[] PART_EXTENTS = {'p'};
  static final byte[] DELETED_EXTENTS = {'x'};
  static final byte[] CLOSED_SUBSCRIBERS = {'c'};
  static final byte[] REQUESTS = {'R'};
  static final byte[] REQUEST_SLOTS = {'r'};
  static final byte[] FREE_CHUNK_INDEXES = {'X'};
  static final byte[] FREE_FILE_INDEXES = {'Y'};
  static final byte[] FREE_DIRECTORY_INDEXES = {'Z'};

  private ShardKeys() {}

  static byte[] encodeKey(byte[] table, int... numbers) {
    var key = ByteBuffer.allocate(table.length + numbers.length * Integer.BYTES).put(table);
    for (int number : numbers) {
      key.putInt(number);
    }
    return key.array();
  }

  /** Returns the integer at position (0 for the first) after the table byte. */
  static int decodeNumber(byte[] key, int position) {
    return ByteBuffer.wrap(key).getInt(1 + position * Integer.BYTES);
  }

  static byte[] encodePathKey(byte[] table, int subscriberId, String path) {
    return Bytes.concat(
        table, Ints.toByteArray(subscriberId), path.getBytes(StandardCharsets.UTF_8));
  }

  /** Escapes NUL, so that uploads sort by key and then by upload id whatever the key contains. */
  static byte[] encodeUploadPrefix(int subscriberId, String keyPrefix) {
    return encodePathKey(UPLOADS, subscriberId, keyPrefix.replace("\0", "\0\1"));
  }

  static byte[] encodeUploadKey(int subscriberId, String key, String uploadId) {
    return Bytes.concat(
        encodeUploadPrefix(subscriberId, key),
        new byte[2],
        uploadId.getBytes(StandardCharsets.UTF_8));
  }

  static byte[] encodeAttemptPrefix(int fileIndex, int partNumber, long attemptId) {
    return Bytes.concat(
        encodeKey(PART_EXTENTS, fileIndex, partNumber), Longs.toByteArray(attemptId));
  }

  /** Returns the least key above key. */
  static byte[] getSuccessor(byte[] key) {
    return Arrays.copyOf(key, key.length + 1);
  }

  /** Returns a key just above every key that extends prefix with UTF-8, which never has 0xff. */
  static byte[] getTextPrefixEnd(byte[] prefix) {
    return Bytes.concat(prefix, new byte[] {(byte) 0xff});
  }
}
