package io.wimbrel.testkit.scenario;

import io.grpc.stub.StreamObserver;
import io.wimbrel.protocol.config.ClusterConfig;
import io.wimbrel.protocol.node.EventSink;
import io.wimbrel.protocol.node.Role;
import io.wimbrel.protocol.rpc.Rpcs;
import io.wimbrel.protocol.v1.Subscriber;
import io.wimbrel.testkit.cluster.ClusterClient;
import io.wimbrel.testkit.cluster.NodeSpec;
import io.wimbrel.testkit.distributed.RemoteProcesses;
import io.wimbrel.testkit.distributed.v1.FileLoaderServiceGrpc;
import io.wimbrel.testkit.distributed.v1.LoadFilesRequest;
import io.wimbrel.testkit.distributed.v1.LoadFilesResponse;
import io.wimbrel.testkit.util.ConcurrentCalls;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.concurrent.CompletableFuture;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Loads a distributed scenario's files on its worker nodes, so that loading scales with them. */
public final class RemoteLoader extends FileLoaderServiceGrpc.FileLoaderServiceImplBase {
  private static final Logger LOGGER = LoggerFactory.getLogger(RemoteLoader.class);
  private static final Duration TIMEOUT = Duration.ofDays(1);

  /** The files that one worker loads. */
  private static final class Assignment {
    final NodeSpec worker;
    final List<Integer> fileIndexes = new ArrayList<>();
    final LoadFilesRequest.Builder request = LoadFilesRequest.newBuilder();
    long chunkCount;

    Assignment(NodeSpec worker) {
      this.worker = worker;
    }

    void addFile(int fileIndex, PlannedFile file) {
      fileIndexes.add(fileIndex);
      chunkCount += file.chunkHealths().size();
      request
          .addFilesBuilder()
          .setSubscriberIndex(file.subscriberIndex())
          .setKey(file.key())
          .setChunkHealths(file.chunkHealths())
          .setContentSeed(file.contentSeed());
    }
  }

  private final ClusterConfig config;
  private final EventSink events;

  public RemoteLoader(ClusterConfig config, EventSink events) {
    this.config = config;
    this.events = events;
  }

  /** Gives each worker a similar number of chunks, and returns the saved files in order. */
  static List<StoredFile> distributeFiles(
      RemoteProcesses processes, List<Subscriber> subscribers, List<PlannedFile> files) {
    var assignments =
        new PriorityQueue<Assignment>(
            Comparator.comparingLong(assignment -> assignment.chunkCount));
    processes.listNodes(Role.WORKER).forEach(worker -> assignments.add(new Assignment(worker)));
    for (int index = 0; index < files.size(); index++) {
      Assignment smallest = assignments.remove();
      smallest.addFile(index, files.get(index));
      assignments.add(smallest);
    }
    var storedFiles = new StoredFile[files.size()];
    ConcurrentCalls.callTargets(
        assignments,
        assignment -> {
          LoadFilesResponse response =
              Rpcs.await(
                  Rpcs.callUnary(
                      processes.getControlChannel(assignment.worker),
                      FileLoaderServiceGrpc.getLoadFilesMethod(),
                      assignment.request.addAllSubscribers(subscribers).build(),
                      TIMEOUT));
          for (int index = 0; index < assignment.fileIndexes.size(); index++) {
            int fileIndex = assignment.fileIndexes.get(index);
            PlannedFile file = files.get(fileIndex);
            storedFiles[fileIndex] =
                new StoredFile(
                    subscribers.get(file.subscriberIndex()),
                    file.key(),
                    response.getSizes(index),
                    response.getContentHashes(index));
          }
        });
    return List.of(storedFiles);
  }

  @Override
  public void loadFiles(LoadFilesRequest request, StreamObserver<LoadFilesResponse> response) {
    Rpcs.respond(response, () -> CompletableFuture.completedFuture(saveFiles(request)));
  }

  private LoadFilesResponse saveFiles(LoadFilesRequest request) {
    List<PlannedFile> files =
        request.getFilesList().stream()
            .map(file ->
                new PlannedFile(
                    file.getSubscriberIndex(),
                    file.getKey(),
                    file.getChunkHealths(),
                    file.getContentSeed()))
            .toList();
    var response = LoadFilesResponse.newBuilder();
    try (var client = new ClusterClient(config)) {
      client.refreshSnapshot();
      new NamespaceLoader(client, config.dataPieces() * config.pieceBytes(), events, LOGGER::info)
          .loadFiles(request.getSubscribersList(), files)
          .forEach(
              file -> response.addSizes(file.sizeBytes()).addContentHashes(file.contentHash()));
    }
    return response.build();
  }
}
