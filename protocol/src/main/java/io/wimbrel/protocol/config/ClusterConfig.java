package io.wimbrel.protocol.config;

import static io.wimbrel.protocol.config.Ranges.checkRange;

import io.wimbrel.codec.ErasureScheme;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import tools.jackson.databind.node.ObjectNode;

/**
 * The configuration file that every trusted process shares. {@link ConfigFiles} supplies defaults;
 * docs/configuration.md describes each key.
 */
public record ClusterConfig(
    int formatVersion,
    List<Endpoint> metadataNodes,
    Sites metadataSites,
    int metadataReplicas,
    int metadataReplacementDelayS,
    String credentialsDirectory,
    int shardCount,
    int dataPieces,
    int totalPieces,
    ErasureCodeName erasureCode,
    int minUploadPieces,
    int pieceBytes,
    int repairThreshold,
    int maxPiecesPerProvider,
    boolean spreadOverSubnets,
    int workerMemoryMib,
    int gatewayMemoryMib,
    int gatewayDrainS,
    String s3Domain,
    String s3CertificateFile,
    String s3PrivateKeyFile,
    boolean maintenanceEnabled,
    int hostReturnTimeoutS,
    int hostExpiryS,
    int gcIntervalS,
    int trashRetentionS,
    int lifecycleDayS,
    String backupDirectory,
    String backupS3Endpoint,
    String backupS3Region,
    int backupLagS,
    int backupIntervalS,
    int backupRetentionCount) {

  /** Starts a backup_directory that names a bucket. */
  public static final String S3_SCHEME = "s3://";

  /** Limits the initial shardCount, and the shards that are added later. */
  public static final int MAX_SHARD_COUNT = 1024;

  public ClusterConfig {
    metadataNodes = List.copyOf(metadataNodes);
    checkRange("format_version", formatVersion, 1, 1);
    if (metadataNodes.isEmpty() || Set.copyOf(metadataNodes).size() != metadataNodes.size()) {
      throw new IllegalArgumentException(
          "metadata_nodes must list distinct addresses, but was " + metadataNodes);
    }
    Set<Endpoint> nodesWithSite = metadataSites.namesByNode().keySet();
    if (!nodesWithSite.isEmpty() && !nodesWithSite.equals(Set.copyOf(metadataNodes))) {
      throw new IllegalArgumentException(
          "metadata_sites must have a site for each of metadata_nodes %s, but had them for %s"
              .formatted(metadataNodes, nodesWithSite));
    }
    if (metadataReplicas != 3 && metadataReplicas != 5) {
      throw new IllegalArgumentException(
          "metadata_replicas must be 3 or 5, but was " + metadataReplicas);
    }
    checkRange("metadata_replacement_delay_s", metadataReplacementDelayS, 1, Integer.MAX_VALUE);
    checkRange("shard_count", shardCount, 1, MAX_SHARD_COUNT);
    checkRange("total_pieces", totalPieces, 2, ErasureScheme.MAX_TOTAL_PIECES);
    checkRange("data_pieces", dataPieces, 1, totalPieces - 1);
    checkRange("min_upload_pieces", minUploadPieces, dataPieces, totalPieces);
    checkRange("piece_bytes", pieceBytes, 64, 8 << 20);
    checkRange("repair_threshold", repairThreshold, dataPieces, totalPieces - 1);
    checkRange("max_pieces_per_provider", maxPiecesPerProvider, 1, ErasureScheme.MAX_TOTAL_PIECES);
    checkRange("worker_memory_mib", workerMemoryMib, 1, 1 << 20);
    checkRange("gateway_memory_mib", gatewayMemoryMib, 0, 1 << 20);
    checkRange("gateway_drain_s", gatewayDrainS, 0, 3600);
    if (!s3Domain.matches("[a-z0-9]([a-z0-9.-]*[a-z0-9])?")) {
      throw new IllegalArgumentException(
          "s3_domain must be a lower-case host name without a port, but was '" + s3Domain + "'");
    }
    if (s3CertificateFile.isEmpty() != s3PrivateKeyFile.isEmpty()) {
      throw new IllegalArgumentException(
          "s3_certificate_file and s3_private_key_file must be set together, but were '%s' and '%s'"
              .formatted(s3CertificateFile, s3PrivateKeyFile));
    }
    checkRange("host_return_timeout_s", hostReturnTimeoutS, 0, Integer.MAX_VALUE);
    checkRange("host_expiry_s", hostExpiryS, 10, Integer.MAX_VALUE);
    checkRange("gc_interval_s", gcIntervalS, 1, Integer.MAX_VALUE);
    checkRange("lifecycle_day_s", lifecycleDayS, 1, 86_400);
    if (backupDirectory.startsWith(S3_SCHEME)) {
      checkS3Location(backupDirectory, backupS3Endpoint);
    }
    checkRange("backup_lag_s", backupLagS, 1, 3600);
    checkRange("backup_interval_s", backupIntervalS, 1, Integer.MAX_VALUE);
    checkRange("backup_retention_count", backupRetentionCount, 1, 10_000);
    // Trash must outlast the oldest backup, whose records may refer to collected pieces.
    checkRange(
        "trash_retention_s",
        trashRetentionS,
        (backupRetentionCount + 1L) * backupIntervalS,
        Integer.MAX_VALUE);
  }

  /** No endpoint is a default, so that backups go only where the operator sends them. */
  public static void checkS3Location(String location, String endpoint) {
    if (!location.matches(S3_SCHEME + "[\\w.-]+(/.*)?")) {
      throw new IllegalArgumentException(
          "an S3 location must be s3://BUCKET or s3://BUCKET/PREFIX, but was '" + location + "'");
    }
    if (!endpoint.matches("https?://[\\w.:\\[\\]-]+/?")) {
      throw new IllegalArgumentException(
          "%s needs a backup_s3_endpoint such as https://HOST:PORT, but it was '%s'"
              .formatted(location, endpoint));
    }
  }

  public ClusterConfig withCredentialsDirectory(Path directory) {
    ObjectNode values = Json.MAPPER.valueToTree(this);
    return Json.MAPPER.treeToValue(
        values.put("credentials_directory", directory.toString()), ClusterConfig.class);
  }

  public ErasureScheme toErasureScheme() {
    return new ErasureScheme(dataPieces, totalPieces);
  }
}
