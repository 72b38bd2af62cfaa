package io.wimbrel.benchmarks.disk;

import com.google.common.hash.Hashing;
import io.wimbrel.host.store.DiskAccess;
import io.wimbrel.host.store.HintWriter;
import io.wimbrel.host.store.PieceStore;
import io.wimbrel.protocol.node.EventSink;
import io.wimbrel.protocol.piece.PieceKey;
import io.wimbrel.testkit.disk.DiskObserver;
import io.wimbrel.testkit.disk.ObservedChannel;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.OpenOption;
import java.nio.file.Path;
import java.time.InstantSource;
import java.util.Arrays;
import java.util.Locale;

/**
 * A host log without index files, as docs/formats/host-log.md defines it, that occupies no disk
 * space. Its segments are sparse files, and reads of them are answered with computed record headers
 * and payloads of zeros. Records lie in the order of their chunk ids, from 0.
 */
record SyntheticLog(Path directory, int segmentCount) {
  static final long DISK_ID = 1;
  static final long EPOCH = 1;
  static final int SHARD_COUNT = 32;
  static final int PIECE_BYTES = 672_000;
  static final int PIECES_PER_SEGMENT = 400;
  private static final long EMULATED_FREE_BYTES = 800_000_000_000L;
  private static final byte[] SEGMENT_HEADER = {'W', 'B', 'H', 'L', 0, 0, 0, 1};
  private static final int RECORD_HEADER_BYTES = 48;
  private static final int RECORD_BYTES = RECORD_HEADER_BYTES + PIECE_BYTES;
  private static final int PAYLOAD_CHECKSUM =
      Hashing.crc32c().hashBytes(new byte[PIECE_BYTES]).asInt();

  static PieceKey toKey(long chunkId) {
    return new PieceKey((int) (chunkId % SHARD_COUNT), chunkId, 0);
  }

  int countPieces() {
    return segmentCount * PIECES_PER_SEGMENT;
  }

  void createFiles() throws IOException {
    for (int id = 1; id <= segmentCount; id++) {
      try (var file =
          new RandomAccessFile(
              directory.resolve(String.format(Locale.ROOT, "%010d.log", id)).toFile(), "rw")) {
        file.setLength(SEGMENT_HEADER.length + (long) PIECES_PER_SEGMENT * RECORD_BYTES);
      }
    }
  }

  void writeHints(DiskObserver disk) throws IOException {
    try (var writer = new HintWriter(createAccess(disk), directory, 100)) {
      writer.writeHints(_ -> {});
    }
  }

  PieceStore openStore(DiskObserver disk) {
    return PieceStore.open(
        createAccess(disk),
        directory,
        PieceStore.DEFAULT_SEGMENT_BYTES,
        InstantSource.system(),
        EventSink.DISABLED);
  }

  private DiskAccess createAccess(DiskObserver disk) {
    return new DiskAccess() {
      @Override
      public FileChannel openFile(Path path, OpenOption... options) throws IOException {
        return openChannel(disk, path, options);
      }

      @Override
      public long getUsableBytes(Path path) {
        return EMULATED_FREE_BYTES;
      }
    };
  }

  private FileChannel openChannel(DiskObserver disk, Path path, OpenOption... options)
      throws IOException {
    String name = path.getFileName().toString();
    int segmentId = name.endsWith(".log") ? Integer.parseInt(name, 0, 10, 10) : Integer.MAX_VALUE;
    return new ObservedChannel(disk, path, options) {
      @Override
      protected int readContent(ByteBuffer target, long position) throws IOException {
        return segmentId <= segmentCount
            ? computeContent(segmentId, target, (int) position)
            : super.readContent(target, position);
      }
    };
  }

  private static int computeContent(int segmentId, ByteBuffer target, int position) {
    ByteBuffer content = target.slice();
    Arrays.fill(
        content.array(), content.arrayOffset(), content.arrayOffset() + content.limit(), (byte) 0);
    copyOverlap(SEGMENT_HEADER, content, -position);
    for (int index = (position - SEGMENT_HEADER.length) / RECORD_BYTES;
        index <= (position + content.limit()) / RECORD_BYTES;
        index++) {
      int offset = SEGMENT_HEADER.length + index * RECORD_BYTES;
      PieceKey key = toKey((segmentId - 1L) * PIECES_PER_SEGMENT + index);
      ByteBuffer header = ByteBuffer.allocate(RECORD_HEADER_BYTES);
      header.putInt(0).putInt(~0).putLong(DISK_ID).put((byte) 0xA7);
      header.putChar((char) key.shardId()).putLong(key.chunkId()).put((byte) 0);
      header.putLong(EPOCH).putInt(PIECE_BYTES).putInt(PAYLOAD_CHECKSUM);
      header.putInt(Hashing.crc32c().hashBytes(header.array(), 8, 36).asInt() ^ segmentId ^ offset);
      copyOverlap(header.array(), content, offset - position);
    }
    target.position(target.limit());
    return content.limit();
  }

  private static void copyOverlap(byte[] source, ByteBuffer target, int targetIndex) {
    int start = Math.max(0, -targetIndex);
    int end = Math.min(source.length, target.limit() - targetIndex);
    if (start < end) {
      target.put(targetIndex + start, source, start, end - start);
    }
  }
}
