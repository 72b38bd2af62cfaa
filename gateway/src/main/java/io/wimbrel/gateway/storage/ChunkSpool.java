package io.wimbrel.gateway.storage;

import io.wimbrel.protocol.v1.FileChunk;
import io.wimbrel.protocol.v1.GetFileResponse;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A queue of chunk records in a temporary file that has no name. Belongs to one thread. */
final class ChunkSpool implements AutoCloseable {
  private static final Logger LOGGER = LoggerFactory.getLogger(ChunkSpool.class);

  private final MemoryBudget diskBudget;
  private final Requester requester;
  private final List<MemoryBudget.Reservation> reservations = new ArrayList<>();
  private @Nullable FileChannel file;
  private int unreadPageCount;
  private long readPosition;

  ChunkSpool(MemoryBudget diskBudget, Requester requester) {
    this.diskBudget = diskBudget;
    this.requester = requester;
  }

  /**
   * Appends pages, which must precede every read. Returns false if the budget or the disk is full;
   * the earlier pages then stay readable, and no more may be added.
   */
  boolean tryAddPages(List<List<FileChunk>> pages) {
    try {
      var bytes = new ByteArrayOutputStream();
      for (List<FileChunk> page : pages) {
        GetFileResponse.newBuilder().addAllChunks(page).build().writeDelimitedTo(bytes);
      }
      MemoryBudget.Reservation reservation = diskBudget.tryReserveBytes(requester, bytes.size());
      if (reservation == null) {
        return false;
      }
      reservations.add(reservation);
      if (file == null) {
        file =
            FileChannel.open(
                Files.createTempFile("wimbrel-chunks-", null),
                StandardOpenOption.READ,
                StandardOpenOption.WRITE,
                StandardOpenOption.DELETE_ON_CLOSE);
      }
      bytes.writeTo(Channels.newOutputStream(file));
      unreadPageCount += pages.size();
      return true;
    } catch (IOException e) {
      LOGGER.warn(
          "A download will not survive an overwrite, because its chunk records cannot be written: {}",
          e.toString());
      return false;
    }
  }

  /** Removes and returns the next page, or returns an empty list. */
  List<FileChunk> takePage() {
    if (file == null || unreadPageCount == 0) {
      return List.of();
    }
    try {
      GetFileResponse page =
          GetFileResponse.parseDelimitedFrom(Channels.newInputStream(file.position(readPosition)));
      readPosition = file.position();
      unreadPageCount--;
      return page.getChunksList();
    } catch (IOException e) {
      throw new UncheckedIOException("cannot read chunk records from their temporary file", e);
    }
  }

  @Override
  public void close() {
    reservations.forEach(MemoryBudget.Reservation::close);
    try {
      if (file != null) {
        file.close();
      }
    } catch (IOException e) {
      LOGGER.warn("A temporary file of chunk records was not closed: {}", e.toString());
    }
  }
}
