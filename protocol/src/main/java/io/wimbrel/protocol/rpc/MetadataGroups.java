package io.wimbrel.protocol.rpc;

/** The indexes and names of the metadata Raft groups. Stored data depends on both. */
public final class MetadataGroups {
  public static final int CLUSTER_GROUP_INDEX = 0;

  private MetadataGroups() {}

  public static int countGroups(int shardCount) {
    return shardCount + 1;
  }

  public static int countShards(int groupCount) {
    return groupCount - 1;
  }

  public static int getGroupIndex(int shardId) {
    return shardId + 1;
  }

  public static int getShardId(int groupIndex) {
    return groupIndex - 1;
  }

  public static String getGroupName(int groupIndex) {
    return groupIndex == CLUSTER_GROUP_INDEX ? "cluster" : "shard-" + getShardId(groupIndex);
  }
}
