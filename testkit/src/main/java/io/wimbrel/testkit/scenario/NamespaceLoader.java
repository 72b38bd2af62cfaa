package io.wimbrel.testkit.scenario;

import com.google.protobuf.ByteString;
import io.grpc.MethodDescriptor;
import io.grpc.StatusRuntimeException;
import io.wimbrel.admin.query.ClusterAccess;
import io.wimbrel.protocol.config.FeatureLevels;
import io.wimbrel.protocol.node.EventSink;
import io.wimbrel.protocol.rpc.Rpcs;
import io.wimbrel.protocol.security.Secrets;
import io.wimbrel.protocol.v1.AppendChunksRequest;
import io.wimbrel.protocol.v1.BeginUploadRequest;
import io.wimbrel.protocol.v1.CompleteUploadRequest;
import io.wimbrel.protocol.v1.FileInfo;
import io.wimbrel.protocol.v1.NamespaceServiceGrpc;
import io.wimbrel.protocol.v1.NewChunk;
import io.wimbrel.protocol.v1.PutFilesRequest;
import io.wimbrel.protocol.v1.ScenarioFilesLoaded;
import io.wimbrel.protocol.v1.ScenarioSubscriberAdded;
import io.wimbrel.protocol.v1.Subscriber;
import io.wimbrel.protocol.v1.UploadInfo;
import io.wimbrel.protocol.v1.UploadRequest;
import io.wimbrel.testkit.cluster.ClusterClient;
import io.wimbrel.testkit.util.Waits;
import io.wimbrel.transfer.ChunkWriter;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import java.util.regex.Pattern;
import java.util.stream.IntStream;

/** Saves files with real pieces and a chosen health, in batches that bypass the gateway. */
public final class NamespaceLoader {
  private static final int THREAD_COUNT = 16;

  private static final int MAX_BATCH_CHUNKS = 768;
  private static final int MAX_BATCH_BYTES = 4 << 20;
  private static final int MAX_WRITE_ATTEMPTS = 5;
  private static final Pattern TRANSIENT_ERROR =
      Pattern.compile("(ServiceUnavailable|TooFewLivePieces):");

  private final ClusterClient client;
  private final EventSink events;
  private final Consumer<String> log;
  private final int chunkBytes;
  private final int batchChunkCount;

  /** Every chunk has chunkBytes bytes, which is at most data_pieces * piece_bytes. */
  public NamespaceLoader(
      ClusterClient client, int chunkBytes, EventSink events, Consumer<String> log) {
    this(
        client,
        chunkBytes,
        Math.clamp(MAX_BATCH_BYTES / chunkBytes, 1, MAX_BATCH_CHUNKS),
        events,
        log);
  }

  /** One request saves at most batchChunkCount chunks. */
  public NamespaceLoader(
      ClusterClient client,
      int chunkBytes,
      int batchChunkCount,
      EventSink events,
      Consumer<String> log) {
    this.client = client;
    this.chunkBytes = chunkBytes;
    this.events = events;
    this.log = log;
    this.batchChunkCount = batchChunkCount;
  }

  /**
   * Waits until a new cluster permits every code, so that all loaded chunks get the configured one.
   */
  public void awaitFeatureLevel() {
    int level = FeatureLevels.getSupportedLevel();
    Waits.waitUntil(
        "the cluster has feature level " + level,
        Duration.ofMinutes(2),
        () -> client.refreshSnapshot().getFeatureLevel() >= level);
    client.awaitShards();
  }

  /** Creates the subscribers PREFIX-0, PREFIX-1 and so on. */
  public List<Subscriber> createSubscribers(String prefix, int subscriberCount) {
    var subscribers = new Subscriber[subscriberCount];
    // Shards are assigned in creation order, so the largest subscribers are created sequentially.
    int sequentialCount = Math.min(subscriberCount, 16);
    Consumer<Integer> creation =
        index -> subscribers[index] = client.createSubscriber(prefix + "-" + index);
    IntStream.range(0, sequentialCount).boxed().forEach(creation);
    ParallelTasks.processItems(
        "Creating subscribers",
        IntStream.range(sequentialCount, subscriberCount).boxed().toList(),
        THREAD_COUNT,
        log,
        creation);
    for (Subscriber subscriber : subscribers) {
      events.recordEvent(() ->
          ScenarioSubscriberAdded.newBuilder()
              .setName(subscriber.getName())
              .setSubscriberId(subscriber.getSubscriberId())
              .setShardId(subscriber.getShardId())
              .build());
    }
    return List.of(subscribers);
  }

  /** Saves files and returns them in the same order. Pause repair first to keep their health. */
  public List<StoredFile> loadFiles(List<Subscriber> subscribers, List<PlannedFile> files) {
    return loadFiles(subscribers, files, Set.of());
  }

  /** Saves files whose chunkLosses refer to outageHostIds. */
  List<StoredFile> loadFiles(
      List<Subscriber> subscribers, List<PlannedFile> files, Set<Integer> outageHostIds) {
    try (var store = new HostChunkStore(client, outageHostIds)) {
      return storeFiles(subscribers, files, store);
    }
  }

  /** Saves files whose pieces writer stores. */
  public List<StoredFile> loadFiles(
      List<Subscriber> subscribers, List<PlannedFile> files, ChunkWriter writer) {
    return storeFiles(
        subscribers,
        files,
        (shardId, epoch, plaintext, pieceCount, _) ->
            writer.loadChunk(shardId, epoch, plaintext, plaintext.length, pieceCount));
  }

  List<StoredFile> storeFiles(
      List<Subscriber> subscribers, List<PlannedFile> files, ChunkStore store) {
    var batches = new ArrayList<FileBatch>();
    for (PlannedFile file : files) {
      if (batches.isEmpty() || !batches.getLast().acceptsFile(file)) {
        batches.add(new FileBatch(subscribers.get(file.subscriberIndex()), store));
      }
      batches.getLast().addFile(file);
    }
    // A large file is written sequentially, so it must not start last.
    List<FileBatch> largeFirst =
        batches.stream()
            .sorted(Comparator.comparingInt(batch -> -Math.max(batch.chunkCount, batchChunkCount)))
            .toList();
    ParallelTasks.processItems("Loading", largeFirst, THREAD_COUNT, log, FileBatch::saveFiles);
    return batches.stream().flatMap(batch -> batch.storedFiles.stream()).toList();
  }

  /** Small files of one subscriber that one request saves, or one large file. */
  private final class FileBatch {
    private final Subscriber subscriber;
    private final ChunkStore store;
    private final List<PlannedFile> files = new ArrayList<>();
    private final List<StoredFile> storedFiles = new ArrayList<>();
    private final PlaceholderPieces placeholders;
    private int chunkCount;

    FileBatch(Subscriber subscriber, ChunkStore store) {
      this.subscriber = subscriber;
      this.store = store;
      placeholders = new PlaceholderPieces(client, subscriber, chunkBytes);
    }

    boolean acceptsFile(PlannedFile file) {
      return file.subscriberIndex() == files.getFirst().subscriberIndex()
          && files.size() < MAX_BATCH_CHUNKS
          && chunkCount + file.chunkHealths().size() <= batchChunkCount;
    }

    void addFile(PlannedFile file) {
      files.add(file);
      chunkCount += file.chunkHealths().size();
    }

    void saveFiles() {
      writeFiles(1);
      events.recordEvent(() ->
          ScenarioFilesLoaded.newBuilder()
              .setSubscriberId(subscriber.getSubscriberId())
              .addAllKeys(storedFiles.stream().map(StoredFile::key).toList())
              .addAllContentHashes(storedFiles.stream().map(StoredFile::contentHash).toList())
              .build());
    }

    /** A shard refuses chunks while their hosts are briefly marked offline. */
    private void writeFiles(int attemptNumber) {
      try {
        if (chunkCount > batchChunkCount) {
          uploadLargeFile(files.getFirst());
        } else {
          putSmallFiles();
        }
      } catch (IllegalStateException | StatusRuntimeException e) {
        if (attemptNumber == MAX_WRITE_ATTEMPTS || !TRANSIENT_ERROR.matcher(e.toString()).find()) {
          throw e;
        }
        storedFiles.clear();
        Waits.sleepFor(Duration.ofSeconds(attemptNumber));
        writeFiles(attemptNumber + 1);
      }
    }

    private void putSmallFiles() {
      long epoch = getWriteEpoch();
      var request = PutFilesRequest.newBuilder().setHeader(ClusterAccess.createHeader(subscriber));
      var writesByFile = new ArrayList<List<CompletableFuture<NewChunk>>>();
      for (PlannedFile file : files) {
        var hash = new ContentHash();
        writesByFile.add(
            writeChunks(
                file,
                0,
                file.chunkHealths().size(),
                epoch,
                new SplittableRandom(file.contentSeed()),
                hash));
        request.addFilesBuilder().setInfo(finishFile(file, hash));
      }
      List<List<NewChunk>> chunksByFile =
          writesByFile.stream().map(writes -> writes.stream().map(Rpcs::await).toList()).toList();
      for (int index = 0; index < files.size(); index++) {
        request
            .getFilesBuilder(index)
            .addAllChunks(placeholders.addPlaceholders(chunksByFile.get(index)));
      }
      List<String> errors =
          callShard(NamespaceServiceGrpc.getPutFilesMethod(), request.build()).getErrorsList();
      for (int index = 0; index < files.size(); index++) {
        if (errors.get(index).isEmpty()) {
          placeholders.reportPlaceholders(files.get(index));
        }
      }
      for (String error : errors) {
        if (!error.isEmpty()) {
          throw new IllegalStateException(
              "cannot load a file of " + subscriber.getName() + ": " + error);
        }
      }
    }

    private void uploadLargeFile(PlannedFile file) {
      var upload =
          UploadRequest.newBuilder().setKey(file.key()).setUploadId(Secrets.generateHex(16));
      callShard(
          NamespaceServiceGrpc.getBeginUploadMethod(),
          BeginUploadRequest.newBuilder()
              .setHeader(ClusterAccess.createHeader(subscriber))
              .setUpload(
                  UploadInfo.newBuilder()
                      .setUploadId(upload.getUploadId())
                      .setInfo(
                          FileInfo.newBuilder()
                              .setKey(file.key())
                              .setModifiedAtMs(System.currentTimeMillis())))
              .build());
      try {
        uploadChunks(file, upload);
      } catch (RuntimeException e) {
        // The chunks of an open upload would stay in the shard, with unmarked placeholders.
        try {
          callShard(
              NamespaceServiceGrpc.getAbortUploadMethod(),
              upload.setHeader(ClusterAccess.createHeader(subscriber)).build());
        } catch (StatusRuntimeException abortError) {
          e.addSuppressed(abortError);
        }
        throw e;
      }
      placeholders.reportPlaceholders(file);
    }

    /**
     * Placeholders can be marked only in a saved file, and until then an audit takes them for lost
     * pieces. A file that has any is therefore appended only after all of its pieces are written.
     */
    private void uploadChunks(PlannedFile file, UploadRequest.Builder upload) {
      boolean deferred = placeholders.hasPlaceholders(file);
      var appends = new ArrayList<AppendChunksRequest.Builder>();
      var content = new SplittableRandom(file.contentSeed());
      var hash = new ContentHash();
      var completion = CompleteUploadRequest.newBuilder();
      for (int start = 0; start < chunkCount; start += batchChunkCount) {
        int end = Math.min(chunkCount, start + batchChunkCount);
        var request = AppendChunksRequest.newBuilder().setPartNumber(1).setAttemptId(1);
        writeChunks(file, start, end, getWriteEpoch(), content, hash)
            .forEach(write -> request.addChunks(Rpcs.await(write)));
        if (end == chunkCount) {
          FileInfo info = finishFile(file, hash);
          request
              .getCompletedPartBuilder()
              .setPartNumber(1)
              .setSize(info.getSize())
              .setEtag(info.getEtag());
          completion.setInfo(info).addParts(request.getCompletedPart());
        }
        appends.add(request);
        if (!deferred || end == chunkCount) {
          appends.forEach(append -> appendChunks(upload, append));
          appends.clear();
        }
      }
      callShard(
          NamespaceServiceGrpc.getCompleteUploadMethod(),
          completion.setUpload(upload.setHeader(ClusterAccess.createHeader(subscriber))).build());
    }

    private void appendChunks(UploadRequest.Builder upload, AppendChunksRequest.Builder request) {
      List<NewChunk> chunks = placeholders.addPlaceholders(request.getChunksList());
      callShard(
          NamespaceServiceGrpc.getAppendChunksMethod(),
          request
              .setUpload(upload.setHeader(ClusterAccess.createHeader(subscriber)))
              .clearChunks()
              .addAllChunks(chunks)
              .build());
    }

    private FileInfo finishFile(PlannedFile file, ContentHash hash) {
      var stored =
          new StoredFile(
              subscriber,
              file.key(),
              (long) file.chunkHealths().size() * chunkBytes - file.omittedBytes(),
              hash.finishHash());
      storedFiles.add(stored);
      return FileInfo.newBuilder()
          .setKey(file.key())
          .setSize(stored.sizeBytes())
          .setEtag(stored.contentHash())
          .setModifiedAtMs(System.currentTimeMillis())
          .build();
    }

    private List<CompletableFuture<NewChunk>> writeChunks(
        PlannedFile file,
        int start,
        int end,
        long epoch,
        RandomGenerator content,
        ContentHash hash) {
      var writes = new ArrayList<CompletableFuture<NewChunk>>();
      ByteString healths = file.chunkHealths();
      for (int index = start; index < end; index++) {
        byte[] plaintext =
            new byte[chunkBytes - (index == healths.size() - 1 ? file.omittedBytes() : 0)];
        content.nextBytes(plaintext);
        hash.addBytes(plaintext);
        writes.add(
            writeChunk(
                plaintext, healths.byteAt(index), file.chunkLosses().byteAt(index), epoch, 1));
      }
      return writes;
    }

    private CompletableFuture<NewChunk> writeChunk(
        byte[] plaintext, int health, int lostCount, long epoch, int attemptNumber) {
      CompletableFuture<NewChunk> write =
          store
              .storeChunk(subscriber.getShardId(), epoch, plaintext, Math.max(1, health), lostCount)
              .thenApply(chunk -> health == 0 ? chunk.toBuilder().clearPieces().build() : chunk);
      return attemptNumber == MAX_WRITE_ATTEMPTS
          ? write
          : write.exceptionallyCompose(_ ->
              CompletableFuture.runAsync(
                      () -> {}, CompletableFuture.delayedExecutor(attemptNumber, TimeUnit.SECONDS))
                  .thenCompose(
                      _ -> writeChunk(plaintext, health, lostCount, epoch, attemptNumber + 1)));
    }

    private long getWriteEpoch() {
      return callShard(
              NamespaceServiceGrpc.getGetWriteEpochMethod(),
              ClusterAccess.createShardRequest(subscriber.getShardId()))
          .getEpoch();
    }

    private <Q, R> R callShard(MethodDescriptor<Q, R> method, Q request) {
      return client.callShard(subscriber.getShardId(), method, request);
    }
  }
}
