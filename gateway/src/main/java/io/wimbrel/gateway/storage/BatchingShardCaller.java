package io.wimbrel.gateway.storage;

import io.grpc.MethodDescriptor;
import io.wimbrel.protocol.v1.NamespaceServiceGrpc;
import io.wimbrel.protocol.v1.PutFilesRequest;
import io.wimbrel.protocol.v1.PutFilesResponse;
import io.wimbrel.protocol.v1.RequestHeader;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;

/**
 * Merges a subscriber's concurrent PutFiles calls into one request and one log entry. A call waits
 * only while the subscriber already has MAX_ACTIVE_CALLS in flight.
 */
public final class BatchingShardCaller implements ShardCaller {
  private static final int MAX_ACTIVE_CALLS = Integer.getInteger("x.batch", 1000);
  private static final int MAX_BATCH_BYTES = 64 << 10;

  private record PendingCall(
      PutFilesRequest request, CompletableFuture<PutFilesResponse> response) {}

  private static final class CallQueue {
    final Deque<PendingCall> waitingCalls = new ArrayDeque<>();
    int activeCount;
  }

  private final ShardCaller shards;
  private final Map<Integer, CallQueue> queuesBySubscriber = new HashMap<>();

  public BatchingShardCaller(ShardCaller shards) {
    this.shards = shards;
  }

  @Override
  @SuppressWarnings("unchecked")
  public <Q, R> CompletableFuture<R> callShard(
      int shardId, MethodDescriptor<Q, R> method, Q request) {
    if (!(request instanceof PutFilesRequest putRequest)) {
      return shards.callShard(shardId, method, request);
    }
    var call = new PendingCall(putRequest, new CompletableFuture<>());
    if (admitOrQueueCall(call)) {
      sendBatch(List.of(call));
    }
    return (CompletableFuture<R>) call.response();
  }

  private synchronized boolean admitOrQueueCall(PendingCall call) {
    CallQueue queue =
        queuesBySubscriber.computeIfAbsent(
            call.request().getHeader().getSubscriberId(), _ -> new CallQueue());
    if (queue.activeCount == MAX_ACTIVE_CALLS) {
      queue.waitingCalls.add(call);
      return false;
    }
    queue.activeCount++;
    return true;
  }

  private synchronized List<PendingCall> takeNextBatch(int subscriberId) {
    CallQueue queue = Objects.requireNonNull(queuesBySubscriber.get(subscriberId));
    List<PendingCall> batch = new ArrayList<>();
    int batchBytes = 0;
    while (!queue.waitingCalls.isEmpty()) {
      batchBytes += queue.waitingCalls.getFirst().request().getSerializedSize();
      if (!batch.isEmpty() && batchBytes > MAX_BATCH_BYTES) {
        break;
      }
      batch.add(queue.waitingCalls.removeFirst());
    }
    if (batch.isEmpty() && --queue.activeCount == 0) {
      queuesBySubscriber.remove(subscriberId);
    }
    return batch;
  }

  private void sendBatch(List<PendingCall> batch) {
    RequestHeader header = batch.getFirst().request().getHeader();
    var request = PutFilesRequest.newBuilder().setHeader(header);
    batch.forEach(call -> request.addAllFiles(call.request().getFilesList()));
    var _ =
        shards
            .callShard(
                header.getShardId(), NamespaceServiceGrpc.getPutFilesMethod(), request.build())
            .whenComplete((response, failure) -> {
              List<PendingCall> nextBatch = takeNextBatch(header.getSubscriberId());
              if (!nextBatch.isEmpty()) {
                sendBatch(nextBatch);
              }
              if (failure == null) {
                splitResponse(batch, response);
              } else {
                batch.forEach(call -> call.response().completeExceptionally(failure));
              }
            });
  }

  private static void splitResponse(List<PendingCall> batch, PutFilesResponse response) {
    int start = 0;
    for (PendingCall call : batch) {
      int end = start + call.request().getFilesCount();
      call.response()
          .complete(
              PutFilesResponse.newBuilder()
                  .addAllErrors(response.getErrorsList().subList(start, end))
                  .build());
      start = end;
    }
  }
}
