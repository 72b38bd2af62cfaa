package io.wimbrel.gateway;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.HashBasedTable;
import com.google.common.collect.Table;
import io.grpc.MethodDescriptor;
import io.grpc.Status;
import io.wimbrel.gateway.storage.ShardCaller;
import io.wimbrel.protocol.v1.AppendChunksRequest;
import io.wimbrel.protocol.v1.BeginUploadRequest;
import io.wimbrel.protocol.v1.ChunkRecord;
import io.wimbrel.protocol.v1.CompleteUploadRequest;
import io.wimbrel.protocol.v1.DeleteFilesRequest;
import io.wimbrel.protocol.v1.DeleteFilesResponse;
import io.wimbrel.protocol.v1.Empty;
import io.wimbrel.protocol.v1.FileChunk;
import io.wimbrel.protocol.v1.FileInfo;
import io.wimbrel.protocol.v1.GetFileRequest;
import io.wimbrel.protocol.v1.GetFileResponse;
import io.wimbrel.protocol.v1.ListFilesRequest;
import io.wimbrel.protocol.v1.ListFilesResponse;
import io.wimbrel.protocol.v1.ListUploadsRequest;
import io.wimbrel.protocol.v1.ListUploadsResponse;
import io.wimbrel.protocol.v1.NewChunk;
import io.wimbrel.protocol.v1.NewFile;
import io.wimbrel.protocol.v1.PartInfo;
import io.wimbrel.protocol.v1.PutFilesRequest;
import io.wimbrel.protocol.v1.PutFilesResponse;
import io.wimbrel.protocol.v1.RequestHeader;
import io.wimbrel.protocol.v1.ShardRequest;
import io.wimbrel.protocol.v1.StoredBytes;
import io.wimbrel.protocol.v1.StoredBytesRequest;
import io.wimbrel.protocol.v1.UpdateAttributesRequest;
import io.wimbrel.protocol.v1.UpdateAttributesResponse;
import io.wimbrel.protocol.v1.UploadInfo;
import io.wimbrel.protocol.v1.UploadRequest;
import io.wimbrel.protocol.v1.WriteEpoch;
import io.wimbrel.protocol.v1.WriteTicket;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/** A single-replica model of NamespaceService. */
final class InMemoryNamespace implements ShardCaller {
  private static final Comparator<String> UTF8_ORDER =
      Comparator.comparing(key -> key.getBytes(UTF_8), Arrays::compareUnsigned);

  private record AppliedWrite(long ticketSequence, boolean conditional) {}

  private enum WriteOrder {
    APPLY,
    SUPERSEDED,
    CONFLICT
  }

  private record Part(PartInfo info, List<NewChunk> chunks) {}

  private record Upload(
      int subscriberId,
      UploadInfo info,
      Map<Long, List<NewChunk>> attempts,
      Map<Integer, Part> parts) {}

  private final Map<Integer, NavigableMap<String, NewFile>> filesBySubscriber = new HashMap<>();
  private final Map<String, Upload> uploads = new TreeMap<>();
  private final List<String> calledMethods = new ArrayList<>();
  private final Table<Integer, String, AppliedWrite> lastWrites = HashBasedTable.create();
  private long ticketCount;
  private long lastVersion;
  private int returnedChunkCount;
  private int remainingFailureCount;
  volatile int livePieceCount;

  /** The modification time that commits report, or 0 as below feature level 3. */
  volatile long reportedTimeMs;

  /** What every subscriber is reported to store. */
  volatile long storedBytes;

  volatile Consumer<Object> requestInterceptor = _ -> {};

  synchronized void failNextCalls(int count) {
    remainingFailureCount = count;
  }

  synchronized int getReturnedChunkCount() {
    return returnedChunkCount;
  }

  synchronized List<String> getCalledMethods() {
    return List.copyOf(calledMethods);
  }

  synchronized boolean hasFiles(int subscriberId) {
    return !getFiles(RequestHeader.newBuilder().setSubscriberId(subscriberId).build()).isEmpty();
  }

  synchronized int getOpenUploadCount() {
    return uploads.size();
  }

  @Override
  @SuppressWarnings("unchecked")
  public <Q, R> CompletableFuture<R> startCall(
      int shardId, MethodDescriptor<Q, R> method, Q message) {
    return CompletableFuture.runAsync(
            () -> requestInterceptor.accept(message), Thread::startVirtualThread)
        .thenApply(_ -> (R) answerCall(method.getBareMethodName(), message));
  }

  @Override
  @SuppressWarnings("unchecked")
  public <Q, R> R callShard(int shardId, MethodDescriptor<Q, R> method, Q message) {
    requestInterceptor.accept(message);
    return (R) answerCall(method.getBareMethodName(), message);
  }

  private synchronized Object answerCall(String methodName, Object message) {
    calledMethods.add(methodName);
    if (remainingFailureCount > 0) {
      remainingFailureCount--;
      throw Status.UNAVAILABLE.withDescription("no leader").asRuntimeException();
    }
    return handleRequest(methodName, message);
  }

  private Object handleRequest(String methodName, Object message) {
    return switch (message) {
      case ShardRequest _ ->
          WriteEpoch.newBuilder()
              .setEpoch(1)
              .setRequestCount(lastVersion)
              .setWriteTicket(WriteTicket.newBuilder().setSequence(++ticketCount))
              .build();
      case StoredBytesRequest request ->
          StoredBytes.newBuilder()
              .putBytesBySubscriberId(request.getSubscriberId(), storedBytes)
              .build();
      case DeleteFilesRequest request -> deleteFiles(request);
      case PutFilesRequest request ->
          PutFilesResponse.newBuilder()
              .addErrors(saveFile(request.getHeader(), request.getFiles(0)))
              .addModifiedAtMs(reportedTimeMs)
              .build();
      case UpdateAttributesRequest request -> {
        getFiles(request.getHeader())
            .computeIfPresent(
                request.getInfo().getKey(),
                (_, file) -> file.toBuilder().setInfo(request.getInfo()).build());
        yield UpdateAttributesResponse.newBuilder().setModifiedAtMs(reportedTimeMs).build();
      }
      case GetFileRequest request -> getFile(request);
      case ListFilesRequest request -> listFiles(request);
      case ListUploadsRequest request -> listUploads(request);
      case CompleteUploadRequest request -> completeUpload(request);
      case UploadRequest request when methodName.equals("GetUpload") -> {
        Upload upload = getUpload(request);
        yield upload.info().toBuilder()
            .addAllParts(
                upload.parts().values().stream()
                    .limit(request.getMaxParts() > 0 ? request.getMaxParts() : Long.MAX_VALUE)
                    .map(Part::info)
                    .toList())
            .build();
      }
      default -> applyUpdate(message);
    };
  }

  private Empty applyUpdate(Object message) {
    switch (message) {
      case BeginUploadRequest request ->
          uploads.put(
              request.getUpload().getUploadId(),
              new Upload(
                  request.getHeader().getSubscriberId(),
                  request.getUpload(),
                  new HashMap<>(),
                  new TreeMap<>()));
      case UploadRequest request -> uploads.remove(getUpload(request).info().getUploadId());
      case AppendChunksRequest request -> {
        Upload upload = getUpload(request.getUpload());
        List<NewChunk> chunks =
            upload.attempts().computeIfAbsent(request.getAttemptId(), _ -> new ArrayList<>());
        chunks.addAll(request.getChunksList());
        if (request.hasCompletedPart()) {
          upload.parts().put(request.getPartNumber(), new Part(request.getCompletedPart(), chunks));
        }
      }
      default -> throw new IllegalArgumentException("unexpected request " + message);
    }
    return Empty.getDefaultInstance();
  }

  private NavigableMap<String, NewFile> getFiles(RequestHeader header) {
    assertThat(header.hasObservedRequestCount()).isEqualTo(!header.getRequestId().isEmpty());
    return filesBySubscriber.computeIfAbsent(
        header.getSubscriberId(), _ -> new TreeMap<>(UTF8_ORDER));
  }

  private WriteOrder orderWrite(RequestHeader header, String key, boolean conditional) {
    assertThat(header.hasWriteTicket()).isTrue();
    long sequence = header.getWriteTicket().getSequence();
    AppliedWrite last = lastWrites.get(header.getSubscriberId(), key);
    if (last != null && last.ticketSequence() > sequence) {
      return conditional || last.conditional() ? WriteOrder.CONFLICT : WriteOrder.SUPERSEDED;
    }
    lastWrites.put(header.getSubscriberId(), key, new AppliedWrite(sequence, conditional));
    return WriteOrder.APPLY;
  }

  private DeleteFilesResponse deleteFiles(DeleteFilesRequest request) {
    int remainingCount = request.getKeysCount();
    for (String key : request.getKeysList()) {
      WriteOrder order = orderWrite(request.getHeader(), key, false);
      if (order == WriteOrder.CONFLICT) {
        break;
      }
      if (order == WriteOrder.APPLY) {
        getFiles(request.getHeader()).remove(key);
      }
      remainingCount--;
    }
    return DeleteFilesResponse.newBuilder().setRemainingKeyCount(remainingCount).build();
  }

  private String saveFile(RequestHeader header, NewFile file) {
    NewFile previous = getFiles(header).get(file.getInfo().getKey());
    String ifEtag = file.getCondition().getIfEtag();
    if (previous == null
        ? !ifEtag.isEmpty()
        : file.getCondition().getIfAbsent()
            || !(ifEtag.isEmpty() || ifEtag.equals(previous.getInfo().getEtag()))) {
      return "PreconditionFailed: condition does not hold";
    }
    if (file.getCondition().hasIfUnchanged()
        && !previous.getInfo().equals(file.getCondition().getIfUnchanged())) {
      return "ServiceUnavailable: the file changed";
    }
    assertThat(file.getChunksList().stream().mapToLong(NewChunk::getLength).sum())
        .isEqualTo(file.getInfo().getSize());
    WriteOrder order =
        orderWrite(header, file.getInfo().getKey(), file.getCondition().getSerializedSize() > 0);
    if (order != WriteOrder.APPLY) {
      return order == WriteOrder.SUPERSEDED ? "" : "OperationAborted: a later write was committed";
    }
    getFiles(header)
        .put(
            file.getInfo().getKey(),
            file.toBuilder().setInfo(file.getInfo().toBuilder().setVersion(++lastVersion)).build());
    return "";
  }

  private GetFileResponse getFile(GetFileRequest request) {
    NewFile file = getFiles(request.getHeader()).get(request.getKey());
    if (file == null) {
      return GetFileResponse.getDefaultInstance();
    }
    var response = GetFileResponse.newBuilder().setInfo(file.getInfo());
    long offset = 0;
    for (NewChunk chunk : file.getChunksList()) {
      if (offset + chunk.getLength() > request.getOffset()
          && response.getChunksCount() < request.getMaxChunks()) {
        response.addChunks(
            FileChunk.newBuilder()
                .setFileOffset(offset)
                .setLiveMask((1L << livePieceCount) - 1)
                .setRecord(
                    ChunkRecord.newBuilder()
                        .setChunkId(chunk.getChunkId())
                        .setLength(chunk.getLength())));
      }
      offset += chunk.getLength();
    }
    returnedChunkCount += response.getChunksCount();
    return response.build();
  }

  private ListFilesResponse listFiles(ListFilesRequest request) {
    var response = ListFilesResponse.newBuilder();
    String previousEntry = request.getStartAfter();
    for (NewFile file : getFiles(request.getHeader()).values()) {
      String key = file.getInfo().getKey();
      int index =
          request.getDelimiter().isEmpty()
              ? -1
              : key.indexOf(request.getDelimiter(), request.getPrefix().length());
      String entry = index < 0 ? key : key.substring(0, index + request.getDelimiter().length());
      if (!key.startsWith(request.getPrefix()) || UTF8_ORDER.compare(entry, previousEntry) <= 0) {
        continue;
      }
      if (response.getFilesCount() + response.getCommonPrefixesCount() == request.getMaxEntries()) {
        return response.setTruncated(true).build();
      }
      if (index < 0) {
        response.addFiles(file.getInfo());
      } else {
        response.addCommonPrefixes(entry);
      }
      previousEntry = entry;
    }
    return response.build();
  }

  private ListUploadsResponse listUploads(ListUploadsRequest request) {
    List<UploadInfo> matches =
        uploads.values().stream()
            .filter(upload -> upload.subscriberId() == request.getHeader().getSubscriberId())
            .map(Upload::info)
            .filter(upload ->
                upload.getMultipart()
                    && upload.getInfo().getKey().startsWith(request.getPrefix())
                    && isAfterMarkers(upload, request))
            .sorted(Comparator.comparing(upload -> upload.getInfo().getKey(), UTF8_ORDER))
            .toList();
    return ListUploadsResponse.newBuilder()
        .addAllUploads(matches.stream().limit(request.getMaxEntries()).toList())
        .setTruncated(matches.size() > request.getMaxEntries())
        .build();
  }

  private static boolean isAfterMarkers(UploadInfo upload, ListUploadsRequest request) {
    int order = UTF8_ORDER.compare(upload.getInfo().getKey(), request.getKeyMarker());
    return order > 0
        || (order == 0
            && !request.getUploadIdMarker().isEmpty()
            && upload.getUploadId().compareTo(request.getUploadIdMarker()) > 0);
  }

  private Upload getUpload(UploadRequest request) {
    Upload upload = uploads.get(request.getUploadId());
    if (upload == null
        || upload.subscriberId() != request.getHeader().getSubscriberId()
        || !upload.info().getInfo().getKey().equals(request.getKey())) {
      throw Status.FAILED_PRECONDITION
          .withDescription("NoSuchUpload: " + request.getUploadId())
          .asRuntimeException();
    }
    return upload;
  }

  private FileInfo completeUpload(CompleteUploadRequest request) {
    Upload upload = getUpload(request.getUpload());
    var file = NewFile.newBuilder().setInfo(request.getInfo()).setCondition(request.getCondition());
    request
        .getPartsList()
        .forEach(part -> file.addAllChunks(upload.parts().get(part.getPartNumber()).chunks()));
    String rejection = saveFile(request.getUpload().getHeader(), file.build());
    if (!rejection.isEmpty()) {
      throw Status.FAILED_PRECONDITION.withDescription(rejection).asRuntimeException();
    }
    uploads.remove(upload.info().getUploadId());
    return request.getInfo().toBuilder().setModifiedAtMs(reportedTimeMs).build();
  }
}
