package io.wimbrel.metadata.shard;

import com.google.common.primitives.Ints;
import com.google.protobuf.ByteString;
import io.wimbrel.metadata.shard.v1.ShardCommand;
import io.wimbrel.protocol.v1.DeleteFilesRequest;
import io.wimbrel.protocol.v1.DeleteFilesResponse;
import io.wimbrel.protocol.v1.DeleteOutcome;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;

/** Proposes a deletion of many keys as a sequence of commands of bounded cost. */
record DeletionSteps(ShardReplica replica) {
  /**
   * Each step's request id derives from stored results, so a retry repeats the same steps. A step
   * makes no progress if its first key needs a new ticket.
   */
  CompletableFuture<DeleteFilesResponse> deleteLastKeys(
      DeleteFilesRequest request, int keyCount, DeleteFilesResponse.Builder response) {
    int totalCount = request.getKeysCount();
    int firstIndex = totalCount - keyCount;
    List<String> keys = request.getKeysList().subList(firstIndex, totalCount);
    int stepCount = CommandCosts.countKeysWithinTarget(keys);
    ByteString requestId = request.getHeader().getRequestId();
    if (stepCount < totalCount) {
      requestId = requestId.concat(ByteString.copyFrom(Ints.toByteArray(keyCount)));
    }
    // Older builds put every remaining key into a step, so their results must not be mistaken.
    if (stepCount < keyCount) {
      requestId = requestId.concat(ByteString.copyFrom(Ints.toByteArray(stepCount)));
    }
    var step =
        DeleteFilesRequest.newBuilder()
            .setHeader(request.getHeader().toBuilder().setRequestId(requestId))
            .setBypassGovernance(request.getBypassGovernance())
            .addAllKeys(keys.subList(0, stepCount));
    request
        .getOptionsMap()
        .forEach((index, options) -> {
          if (index >= firstIndex && index < firstIndex + stepCount) {
            step.putOptions(index - firstIndex, options);
          }
        });
    return replica
        .proposeWrite(
            step.getHeader(), ShardCommand.newBuilder().setDeleteFiles(step), Stream.empty())
        .thenCompose(result -> {
          for (DeleteOutcome outcome : result.getDeleteOutcomesList()) {
            response.addOutcomes(
                outcome.toBuilder().setKeyIndex(firstIndex + outcome.getKeyIndex()));
          }
          int remainingCount = keyCount - stepCount + result.getRemainingKeyCount();
          return remainingCount == 0 || remainingCount == keyCount
              ? CompletableFuture.completedFuture(
                  response.setRemainingKeyCount(remainingCount).build())
              : deleteLastKeys(request, remainingCount, response);
        });
  }
}
