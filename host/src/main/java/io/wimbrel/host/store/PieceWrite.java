package io.wimbrel.host.store;

import io.wimbrel.protocol.piece.Frame;
import io.wimbrel.protocol.piece.PieceKey;
import java.nio.ByteBuffer;
import java.util.function.Consumer;

/**
 * A request to store a piece. The callback runs on the writer thread, with OK once the piece is
 * synced, or with FULL, STALE_EPOCH or STORAGE_ERROR. A lower rank is more urgent. A routine piece
 * is one that its chunk is safe without.
 */
public record PieceWrite(
    HostIndex host,
    PieceKey key,
    long epoch,
    ByteBuffer payload,
    int rank,
    boolean uncached,
    boolean routine,
    Consumer<Frame.Type> callback) {}
