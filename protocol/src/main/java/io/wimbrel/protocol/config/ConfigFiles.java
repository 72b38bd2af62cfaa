package io.wimbrel.protocol.config;

import io.wimbrel.protocol.security.SecretFiles;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.node.ObjectNode;

/** Reads and writes the configuration file, and supplies its defaults. */
public final class ConfigFiles {
  private static final String DEFAULTS =
      """
      {
        "format_version": 1,
        "metadata_nodes": [],
        "metadata_sites": {},
        "metadata_replicas": 5,
        "metadata_replacement_delay_s": 120,
        "credentials_directory": "credentials",
        "shard_count": 3,
        "data_pieces": 10,
        "total_pieces": 30,
        "erasure_code": "product_matrix",
        "min_upload_pieces": 20,
        "piece_bytes": 786432,
        "repair_threshold": 27,
        "max_pieces_per_provider": 5,
        "spread_over_subnets": true,
        "worker_memory_mib": 1024,
        "gateway_memory_mib": 0,
        "gateway_drain_s": 10,
        "s3_domain": "localhost",
        "s3_certificate_file": "",
        "s3_private_key_file": "",
        "maintenance_enabled": true,
        "host_return_timeout_s": 21600,
        "host_expiry_s": 604800,
        "gc_interval_s": 3600,
        "trash_retention_s": 604800,
        "lifecycle_day_s": 86400,
        "backup_directory": "backups",
        "backup_s3_endpoint": "",
        "backup_s3_region": "us-east-1",
        "backup_lag_s": 10,
        "backup_interval_s": 21600,
        "backup_retention_count": 8
      }
      """;

  private ConfigFiles() {}

  /** Reads file. Relative paths in it are resolved against the file's directory. */
  public static ClusterConfig readConfig(Path file) {
    ObjectNode values = mergeDefaults(Json.readFile(file, ObjectNode.class));
    for (String key :
        List.of(
            "credentials_directory",
            "backup_directory",
            "s3_certificate_file",
            "s3_private_key_file")) {
      if (values.get(key).isString()
          && !(key.endsWith("_file") && values.get(key).asString().isEmpty())) {
        String path = values.get(key).asString();
        // A leading space would make an absolute path relative.
        if (!path.equals(path.strip())) {
          throw new IllegalArgumentException(
              "%s: %s must not start or end with white space, but was '%s'"
                  .formatted(file, key, path));
        }
        if (!path.startsWith(ClusterConfig.S3_SCHEME)) {
          values.put(key, file.toAbsolutePath().resolveSibling(path).toString());
        }
      }
    }
    return convertValues(values, file + ": ");
  }

  /** Returns the defaults with overrides, whose keys are those of the file. */
  public static ClusterConfig createConfig(Map<String, ?> overrides) {
    return convertValues(mergeDefaults(Json.MAPPER.valueToTree(overrides)), "");
  }

  /** As {@link #createConfig}, for code that connects to no metadata node. */
  public static ClusterConfig createStandaloneConfig(Map<String, ?> overrides) {
    var values = new HashMap<String, Object>(overrides);
    values.put("metadata_nodes", List.of("127.0.0.1:1"));
    return createConfig(values);
  }

  /** Returns mutable overrides of the four piece counts, which constrain each other. */
  public static Map<String, Object> createErasureOverrides(
      int dataPieces, int totalPieces, int minUploadPieces, int repairThreshold) {
    var overrides = new HashMap<String, Object>();
    overrides.put("data_pieces", dataPieces);
    overrides.put("total_pieces", totalPieces);
    overrides.put("min_upload_pieces", minUploadPieces);
    overrides.put("repair_threshold", repairThreshold);
    return overrides;
  }

  public static void writeConfig(Path file, ClusterConfig config) {
    SecretFiles.writeSecretFile(
        file, Json.MAPPER.writerWithDefaultPrettyPrinter().writeValueAsBytes(config));
  }

  private static ObjectNode mergeDefaults(ObjectNode overrides) {
    var values = (ObjectNode) Json.MAPPER.readTree(DEFAULTS);
    int maxThreshold = overrides.path("total_pieces").asInt(Integer.MAX_VALUE) - 1;
    values.put("repair_threshold", Math.min(values.get("repair_threshold").asInt(), maxThreshold));
    return values.setAll(overrides);
  }

  private static ClusterConfig convertValues(ObjectNode values, String errorPrefix) {
    values.forEachEntry((key, value) -> {
      if (value.isNull()) {
        throw new IllegalArgumentException(errorPrefix + key + " must not be null");
      }
    });
    try {
      return Json.MAPPER.treeToValue(values, ClusterConfig.class);
    } catch (JacksonException e) {
      throw new IllegalArgumentException(errorPrefix + Json.describeError(e), e);
    }
  }
}
