package io.wimbrel.raft;

import com.alipay.sofa.jraft.storage.snapshot.SnapshotReader;
import com.google.common.util.concurrent.Uninterruptibles;
import com.google.protobuf.UnsafeByteOperations;
import io.grpc.Context;
import io.grpc.Status;
import io.grpc.stub.ServerCallStreamObserver;
import io.wimbrel.protocol.file.DurableFiles;
import io.wimbrel.protocol.rpc.Rpcs;
import io.wimbrel.protocol.v1.SnapshotBlock;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;

/** Streams a new snapshot of a leader, at the rate at which the receiver reads it. */
final class SnapshotExporter {
  private static final int BLOCK_BYTES = 1 << 20;
  private static final Duration FLOW_CONTROL_INTERVAL = Duration.ofMillis(2);

  private SnapshotExporter() {}

  /** Blocks until the last block is sent, and then throws if the snapshot is corrupt. */
  static void exportSnapshot(
      RaftReplica<?> replica, ServerCallStreamObserver<SnapshotBlock> observer) throws IOException {
    Rpcs.await(replica.awaitReadIndex());
    RaftNode<?> node = replica.getActiveNode();
    node.getLogExporter().awaitReader();
    Rpcs.await(node.saveSnapshot());
    try (SnapshotReader reader = node.openSnapshot()) {
      CompletableFuture<Void> verification = node.getVerifier().startVerification();
      for (Path file :
          DurableFiles.listDirectory(Path.of(reader.getPath(), SnapshotFiles.STATE_DIRECTORY))) {
        sendFile(file, observer);
      }
      Rpcs.await(verification);
    }
  }

  private static void sendFile(Path file, ServerCallStreamObserver<SnapshotBlock> observer)
      throws IOException {
    var block = SnapshotBlock.newBuilder().setFileName(file.getFileName().toString());
    try (InputStream input = Files.newInputStream(file)) {
      do {
        while (!observer.isReady()) {
          if (Context.current().isCancelled()) {
            throw Status.CANCELLED.asRuntimeException();
          }
          Uninterruptibles.sleepUninterruptibly(FLOW_CONTROL_INTERVAL);
        }
        observer.onNext(
            block.setData(UnsafeByteOperations.unsafeWrap(input.readNBytes(BLOCK_BYTES))).build());
      } while (block.getData().size() == BLOCK_BYTES);
    }
  }
}
