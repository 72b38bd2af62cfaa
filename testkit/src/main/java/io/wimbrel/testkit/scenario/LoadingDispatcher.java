package io.wimbrel.testkit.scenario;

import com.google.common.util.concurrent.Uninterruptibles;
import io.wimbrel.protocol.node.Role;
import io.wimbrel.protocol.rpc.Rpcs;
import io.wimbrel.protocol.v1.Subscriber;
import io.wimbrel.testkit.cluster.NodeSpec;
import io.wimbrel.testkit.distributed.RemoteProcesses;
import io.wimbrel.testkit.distributed.v1.FileLoaderServiceGrpc;
import io.wimbrel.testkit.distributed.v1.LoadFilesRequest;
import io.wimbrel.testkit.distributed.v1.LoadFilesResponse;
import io.wimbrel.testkit.util.ConcurrentCalls;
import io.wimbrel.testkit.util.Waits;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.CountDownLatch;
import java.util.function.Consumer;

/** Divides the loading of a distributed scenario among its workers, as each becomes free. */
final class LoadingDispatcher {
  private static final Duration TIMEOUT = Duration.ofDays(1);
  private static final int CALLS_PER_WORKER = 10;
  private static final int BATCHES_PER_WORKER = 64;

  private final RemoteProcesses processes;
  private final List<Subscriber> subscribers;
  private final Set<Integer> outageHostIds;
  private final List<NodeSpec> workers;

  /** Holds a worker once for each further call that it may receive. */
  private final Queue<NodeSpec> freeWorkers = new ConcurrentLinkedQueue<>();

  private record Batch(LoadFilesRequest.Builder request, List<StoredFile> storedFiles) {}

  LoadingDispatcher(
      RemoteProcesses processes, List<Subscriber> subscribers, Set<Integer> outageHostIds) {
    this.outageHostIds = outageHostIds;
    this.processes = processes;
    this.subscribers = subscribers;
    workers = processes.listNodes(Role.WORKER);
    for (int index = 0; index < CALLS_PER_WORKER; index++) {
      freeWorkers.addAll(workers);
    }
  }

  /** Returns the saved files in order. */
  List<StoredFile> loadFiles(List<PlannedFile> files, Consumer<String> log) {
    List<Batch> batches = createBatches(files);
    ParallelTasks.processItems("Loading", batches, freeWorkers.size(), log, this::loadBatch);
    ConcurrentCalls.callTargets(
        workers, worker -> callWorker(worker, LoadFilesRequest.getDefaultInstance()));
    return batches.stream().flatMap(batch -> batch.storedFiles().stream()).toList();
  }

  private List<Batch> createBatches(List<PlannedFile> files) {
    long batchChunkCount =
        files.stream().mapToLong(file -> file.chunkHealths().size()).sum()
            / workers.size()
            / BATCHES_PER_WORKER;
    var batches = new ArrayList<Batch>();
    long freeChunkCount = 0;
    for (PlannedFile file : files) {
      if (freeChunkCount <= 0) {
        batches.add(
            new Batch(
                LoadFilesRequest.newBuilder()
                    .addAllSubscribers(subscribers)
                    .addAllOutageHostIds(outageHostIds),
                new ArrayList<>()));
        freeChunkCount = batchChunkCount;
      }
      freeChunkCount -= file.chunkHealths().size();
      batches
          .getLast()
          .request()
          .addFilesBuilder()
          .setSubscriberIndex(file.subscriberIndex())
          .setKey(file.key())
          .setChunkHealths(file.chunkHealths())
          .setChunkLosses(file.chunkLosses())
          .setContentSeed(file.contentSeed())
          .setOmittedBytes(file.omittedBytes());
    }
    return batches;
  }

  /** Another worker overwrites the files of one that is lost, with the same content. */
  private void loadBatch(Batch batch) {
    LoadFilesRequest request = batch.request().build();
    while (batch.storedFiles().isEmpty()) {
      if (workers.stream().allMatch(processes::isLost)) {
        throw new IllegalStateException("every worker was lost during loading");
      }
      NodeSpec worker = freeWorkers.poll();
      if (worker == null) {
        Waits.sleepFor(Duration.ofMillis(10));
        continue;
      }
      LoadFilesResponse response = callWorker(worker, request);
      for (int index = 0; index < response.getSizesCount(); index++) {
        LoadFilesRequest.File file = request.getFiles(index);
        batch
            .storedFiles()
            .add(
                new StoredFile(
                    subscribers.get(file.getSubscriberIndex()),
                    file.getKey(),
                    response.getSizes(index),
                    response.getContentHashes(index)));
      }
      if (!processes.isLost(worker)) {
        freeWorkers.add(worker);
      }
    }
  }

  /** Returns an empty response if the worker is lost. */
  private LoadFilesResponse callWorker(NodeSpec worker, LoadFilesRequest request) {
    CompletableFuture<LoadFilesResponse> response =
        Rpcs.callUnary(
            processes.getControlChannel(worker),
            FileLoaderServiceGrpc.getLoadFilesMethod(),
            request,
            TIMEOUT);
    var completion = new CountDownLatch(1);
    var _ = response.whenComplete((_, _) -> completion.countDown());
    while (!response.isDone() && !processes.isLost(worker)) {
      var _ = Uninterruptibles.awaitUninterruptibly(completion, Duration.ofSeconds(1));
    }
    if (response.isCompletedExceptionally()) {
      processes.awaitHeartbeat(worker);
    }
    return processes.isLost(worker) ? LoadFilesResponse.getDefaultInstance() : Rpcs.await(response);
  }
}
