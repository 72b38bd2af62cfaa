package io.wimbrel.protocol.keys;

import io.grpc.Status;
import io.wimbrel.codec.MasterKey;
import io.wimbrel.protocol.config.ClusterConfig;
import io.wimbrel.protocol.config.Endpoint;
import io.wimbrel.protocol.context.NodeContext;
import io.wimbrel.protocol.node.Role;
import io.wimbrel.protocol.rpc.RevocationPoller;
import io.wimbrel.protocol.security.MasterKeyFiles;
import io.wimbrel.protocol.v1.ChunkRecordOrBuilder;
import io.wimbrel.protocol.v1.Empty;
import io.wimbrel.protocol.v1.MasterKeyList;
import io.wimbrel.protocol.v1.MasterKeyServiceGrpc;
import io.wimbrel.protocol.v1.MasterKeyState;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentNavigableMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The versions of the master key that a process has: those in its credentials directory, and those
 * that it has fetched from the metadata nodes. No version is ever removed or replaced.
 */
public final class MasterKeyRing {
  private static final Logger LOGGER = LoggerFactory.getLogger(MasterKeyRing.class);

  private final ConcurrentNavigableMap<Integer, MasterKey> keys = new ConcurrentSkipListMap<>();
  private final Map<Integer, CompletableFuture<Void>> fetches = new ConcurrentHashMap<>();
  private final @Nullable NodeContext context;
  private final Supplier<MasterKeyState> stateSource;

  private MasterKeyRing(
      Collection<MasterKey> initialKeys,
      @Nullable NodeContext context,
      Supplier<MasterKeyState> stateSource) {
    this.context = context;
    this.stateSource = stateSource;
    initialKeys.forEach(key -> keys.put(key.getVersion(), key));
  }

  /** Returns a ring that fetches nothing, and whose active version is the first. */
  public static MasterKeyRing fromKeys(Collection<MasterKey> keys) {
    return new MasterKeyRing(keys, null, MasterKeyState::getDefaultInstance);
  }

  /** Returns a ring with a key of zero bytes, for chunks that are never stored. */
  public static MasterKeyRing createInsecureRing() {
    return fromKeys(List.of(new MasterKey(MasterKey.FIRST_VERSION, new byte[MasterKey.KEY_BYTES])));
  }

  /** Returns the keys in credentials_directory, as {@link #fromKeys}. */
  public static MasterKeyRing readRing(ClusterConfig config) {
    return fromKeys(readKeys(config));
  }

  /**
   * Returns a ring that fetches the versions that it lacks. A metadata node writes them to its
   * credentials directory, and other processes keep them only in memory.
   */
  public static MasterKeyRing open(NodeContext context, Supplier<MasterKeyState> stateSource) {
    return new MasterKeyRing(readKeys(context.config()), context, stateSource);
  }

  private static Collection<MasterKey> readKeys(ClusterConfig config) {
    return MasterKeyFiles.readKeys(Path.of(config.credentialsDirectory())).values();
  }

  /** Returns the keys that this process has now, by version. */
  public NavigableMap<Integer, MasterKey> getKeys() {
    return Collections.unmodifiableNavigableMap(keys);
  }

  /** Throws IllegalArgumentException if this process lacks version. */
  public MasterKey getKey(int version) {
    MasterKey key = keys.get(version);
    if (key == null) {
      throw new IllegalArgumentException(
          "master key version %d (%s) is missing; the known versions are %s"
              .formatted(version, MasterKeyFiles.getFileName(version), keys.keySet()));
    }
    return key;
  }

  /**
   * Returns the plaintext key of a chunk. Throws IllegalArgumentException if that is impossible.
   */
  public byte[] getChunkKey(ChunkRecordOrBuilder record) {
    MasterKey masterKey = getKey(getKeyVersion(record));
    return record.getWrappedKey().isEmpty()
        ? masterKey.deriveChunkKey(record.getSalt().toByteArray())
        : masterKey.unwrapKey(record.getChunkId(), record.getWrappedKey().toByteArray());
  }

  public static int getKeyVersion(ChunkRecordOrBuilder record) {
    return Math.max(MasterKey.FIRST_VERSION, record.getKeyVersion());
  }

  public static int getActiveVersion(MasterKeyState state) {
    return Math.max(MasterKey.FIRST_VERSION, state.getActiveVersion());
  }

  public int getActiveVersion() {
    return getActiveVersion(stateSource.get());
  }

  /** Returns the key for new chunks. */
  public CompletableFuture<MasterKey> fetchActiveKey() {
    int version = getActiveVersion();
    return fetchVersion(version).thenApply(_ -> getKey(version));
  }

  /**
   * Completes once this process has version, or knows that it was never active, because a majority
   * of the metadata nodes lacks it too. Otherwise it fails with UNAVAILABLE.
   */
  public CompletableFuture<Void> fetchVersion(int version) {
    return context == null || keys.containsKey(version)
        ? CompletableFuture.completedFuture(null)
        : fetches.compute(
            version,
            (_, running) ->
                running == null || running.isDone() ? startFetch(context, version) : running);
  }

  private CompletableFuture<Void> startFetch(NodeContext caller, int version) {
    var result = new CompletableFuture<Void>();
    List<Endpoint> nodes = caller.metadata().getPlacement().nodes();
    var answerCount = new AtomicInteger();
    var pendingCount = new AtomicInteger(nodes.size());
    for (Endpoint node : nodes) {
      var _ =
          RevocationPoller.callAndMergeRevocations(
                  caller.transport(),
                  node,
                  MasterKeyServiceGrpc.getGetMasterKeysMethod(),
                  Empty.getDefaultInstance(),
                  MasterKeyLists.FETCH_TIMEOUT)
              .thenAcceptAsync(answer -> addAnswer(node, answer), Thread::startVirtualThread)
              .whenCompleteAsync(
                  (_, failure) -> {
                    answerCount.addAndGet(failure == null ? 1 : 0);
                    boolean last = pendingCount.decrementAndGet() == 0;
                    if (keys.containsKey(version)
                        || (last
                            && 2 * answerCount.get() > nodes.size()
                            && version > getActiveVersion())) {
                      result.complete(null);
                    } else if (last) {
                      result.completeExceptionally(
                          Status.UNAVAILABLE
                              .withDescription(
                                  "cannot fetch master key version %d from %s"
                                      .formatted(version, nodes))
                              .asRuntimeException());
                    }
                  },
                  Thread::startVirtualThread);
    }
    return result;
  }

  private void addAnswer(Endpoint node, MasterKeyList answer) {
    try {
      addKeys("metadata node " + node, MasterKeyLists.parseKeys(answer).values());
    } catch (IllegalArgumentException | UncheckedIOException e) {
      LOGGER.error("Cannot add the master keys of {}: {}", node, e.getMessage());
      throw e;
    }
  }

  /** Throws IllegalArgumentException if this process has another key for one of the versions. */
  public void requireConsistentKeys(String source, Collection<MasterKey> otherKeys) {
    for (MasterKey key : otherKeys) {
      MasterKeyFiles.requireSameKey(source, key, keys.getOrDefault(key.getVersion(), key));
    }
  }

  /**
   * Adds consistent keys, in their order. On a metadata node each is durable before its first use.
   */
  public synchronized void addKeys(String source, Collection<MasterKey> newKeys) {
    requireConsistentKeys(source, newKeys);
    for (MasterKey key : newKeys) {
      if (!keys.containsKey(key.getVersion())) {
        if (context != null && context.role() == Role.METADATA) {
          MasterKeyFiles.writeKey(Path.of(context.config().credentialsDirectory()), key);
        }
        keys.put(key.getVersion(), key);
      }
    }
  }
}
