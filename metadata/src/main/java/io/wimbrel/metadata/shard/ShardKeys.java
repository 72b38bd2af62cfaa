package io.wimbrel.metadata.shard;

import com.google.common.primitives.Bytes;
import com.google.common.primitives.Ints;
import com.google.common.primitives.Longs;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;

/**
 * The store keys of a shard: one table byte, then big-endian integers, of 32 bits unless noted, and
 * UTF-8 text. The values are messages of shard_storage.proto.
 *
 * <pre>
 * Table    Key fields                       Value
 * S                                         ShardCounters
 * H        host id                          HostStatus
 * C        chunk index                      ChunkRecord
 * M        chunk index                      empty; the chunk has an unreadable or verified mark
 * F        subscriber id, key               FileRow
 * V        subscriber id, key with 00       FileRow of a noncurrent version, or, with 0 as
 *          as 00 01, 00 00, 2^63 - 1 minus  the last field, of a current delete marker
 *          the version (64)
 * v        subscriber id, key               version (64) of the noncurrent null version
 * G        subscriber id                    BucketSettings
 * f        file index                       NameRow; also for open uploads and deleted chunks
 * D        subscriber id, directory path    DirectoryRow
 * d        directory index                  NameRow
 * U        subscriber id, key with 00       UploadRow
 *          as 00 01, 00 00, upload id
 * u        subscriber id                    number of open uploads
 * P        file index, part number          PartRow of the completed attempt
 * p        file index, part number,         Extent
 *          attempt id (64), sequence (64)
 * x        file index, extent number        Extent that is deleted and not yet purged
 *          minus the extent count
 * c        subscriber id                    empty; the subscriber is being deleted
 * T        subscriber id                    UsageRow
 * O        owner id                         OwnerRow
 * o        subscriber id                    owner id, if that differs
 * B        day, UsageKind, id               DailyUsage
 * B        day, -1, reporter id (64)        sequence (64) of the last applied UsageReport
 * b                                         BillingState
 * R        request id                       WriteResult
 * r        request count modulo 2^20        the R key to evict next from this slot
 * W        SHA-256 of an F key, or of a U   WriteOrderRow
 *          key and a part number
 * w        update index modulo 2^18         the W key that this update wrote
 * X, Y, Z  extent size, stack position      first index of a free extent of chunk, file or
 *                                           directory indexes
 * </pre>
 *
 * <p>An extent is 1 to 64 consecutive chunk indexes whose chunks, except the last, have equal
 * length.
 */
final class ShardKeys {
  static final byte[] COUNTERS = {'S'};
  static final byte[] HOSTS = {'H'};
  static final byte[] CHUNKS = {'C'};
  static final byte[] MARKED_CHUNKS = {'M'};
  static final byte[] FILES = {'F'};
  static final byte[] VERSIONS = {'V'};
  static final byte[] NULL_VERSIONS = {'v'};
  static final byte[] BUCKET_SETTINGS = {'G'};
  static final byte[] FILE_NAMES = {'f'};
  static final byte[] DIRECTORIES = {'D'};
  static final byte[] DIRECTORY_NAMES = {'d'};
  static final byte[] UPLOADS = {'U'};
  static final byte[] UPLOAD_COUNTS = {'u'};
  static final byte[] PARTS = {'P'};
  static final byte[] PART_EXTENTS = {'p'};
  static final byte[] DELETED_EXTENTS = {'x'};
  static final byte[] CLOSED_SUBSCRIBERS = {'c'};
  static final byte[] USAGE = {'T'};
  static final byte[] OWNERS = {'O'};
  static final byte[] BUCKET_OWNERS = {'o'};
  static final byte[] DAILY_USAGE = {'B'};
  static final byte[] BILLING_STATE = {'b'};
  static final byte[] REQUESTS = {'R'};
  static final byte[] REQUEST_SLOTS = {'r'};
  static final byte[] WRITE_ORDER = {'W'};
  static final byte[] WRITE_ORDER_SLOTS = {'w'};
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

  /** Escapes NUL, so that rows sort by path and then by a suffix, whatever the path contains. */
  static byte[] encodeEscapedPathKey(byte[] table, int subscriberId, String path) {
    return encodePathKey(table, subscriberId, path.replace("\0", "\0\1"));
  }

  static byte[] encodeUploadPrefix(int subscriberId, String keyPrefix) {
    return encodeEscapedPathKey(UPLOADS, subscriberId, keyPrefix);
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
