package io.wimbrel.protocol.keys;

import com.google.common.collect.ImmutableMap;
import com.google.common.collect.Maps;
import com.google.protobuf.ByteString;
import io.wimbrel.codec.MasterKey;
import io.wimbrel.protocol.config.Endpoint;
import io.wimbrel.protocol.context.NodeContext;
import io.wimbrel.protocol.rpc.NodeResponses;
import io.wimbrel.protocol.v1.Empty;
import io.wimbrel.protocol.v1.MasterKeyList;
import io.wimbrel.protocol.v1.MasterKeyServiceGrpc;
import java.time.Duration;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/** Converts master keys to and from their message, and lists those of the metadata nodes. */
public final class MasterKeyLists {
  static final Duration FETCH_TIMEOUT = Duration.ofSeconds(5);

  private MasterKeyLists() {}

  /** Returns the keys of each metadata node that answers, by version. */
  public static Map<Endpoint, NavigableMap<Integer, MasterKey>> fetchKeys(
      NodeContext context, List<Endpoint> nodes) {
    NodeResponses<MasterKeyList> answers =
        NodeResponses.callNodes(
            context.transport(),
            nodes,
            MasterKeyServiceGrpc.getGetMasterKeysMethod(),
            Empty.getDefaultInstance(),
            FETCH_TIMEOUT);
    return ImmutableMap.copyOf(
        Maps.transformValues(answers.responses(), MasterKeyLists::parseKeys));
  }

  public static MasterKeyList encodeKeys(Collection<MasterKey> keys) {
    var list = MasterKeyList.newBuilder();
    keys.forEach(key -> list.putKeys(key.getVersion(), ByteString.copyFrom(key.getBytes())));
    return list.build();
  }

  public static NavigableMap<Integer, MasterKey> parseKeys(MasterKeyList list) {
    NavigableMap<Integer, MasterKey> keys = new TreeMap<>();
    list.getKeysMap()
        .forEach(
            (version, bytes) -> keys.put(version, new MasterKey(version, bytes.toByteArray())));
    return keys;
  }
}
