package io.wimbrel.testkit.cluster;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.wimbrel.protocol.config.ClusterConfig;
import io.wimbrel.protocol.config.ConfigFiles;
import io.wimbrel.protocol.config.Json;
import io.wimbrel.protocol.node.Role;
import io.wimbrel.protocol.security.CredentialBundles;
import io.wimbrel.protocol.security.Credentials;
import io.wimbrel.protocol.security.SecretFiles;
import io.wimbrel.protocol.v1.Subscriber;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;

/** Writes the configuration, credentials and client environment of a local cluster. */
final class ClusterFiles {
  private ClusterFiles() {}

  static void createCluster(ClusterLayout layout, ClusterOptions options, int basePort) {
    for (Path path : layout.listDataPaths()) {
      if (Files.exists(path)) {
        throw new IllegalArgumentException(
            "cannot create a cluster in " + layout.directory() + ": " + path + " already exists");
      }
    }
    Topology topology = Topology.createTopology(options, basePort);
    for (int port = basePort; port < topology.firstHostPort(); port++) {
      if (!PortRange.isFree(port)) {
        throw new IllegalArgumentException(
            "base port was " + basePort + ", but port " + port + " is in use");
      }
    }
    var values = new HashMap<>(options.getConfigOverrides());
    if (values.containsKey("metadata_nodes")) {
      throw new IllegalArgumentException(
          "a local cluster assigns metadata_nodes, but it was set to "
              + values.get("metadata_nodes"));
    }
    values.put(
        "metadata_nodes",
        topology.listNodes(Role.METADATA).stream().map(NodeSpec::toEndpoint).toList());
    SiteLayout sites = options.getSites();
    if (sites.count() > 1) {
      values.put("metadata_sites", sites.nameSites(topology.listNodes(Role.METADATA)));
    }
    ClusterConfig config = ConfigFiles.createConfig(values);
    if (!config.s3CertificateFile().isEmpty()) {
      throw new IllegalArgumentException(
          "a local cluster serves S3 over HTTP, but s3_certificate_file was set to "
              + config.s3CertificateFile());
    }
    Path credentialsDirectory = layout.directory().resolve(config.credentialsDirectory());
    Credentials.createCredentials(credentialsDirectory, List.of());
    var bundles = new CredentialBundles(credentialsDirectory);
    for (NodeSpec node : topology.nodes()) {
      if (node.role() != Role.HOST) {
        bundles.issueBundle(
            node.name(), node.role(), List.of(), layout.getBundleDirectory(node.name()));
      }
      new NetworkTable(layout.getPartitionFile(node.name()))
          .setSite(sites.getSiteIndex(node), sites.getLatency());
    }
    ConfigFiles.writeConfig(layout.getConfigFile(), config);
    SecretFiles.writeSecretFile(
        layout.getTopologyFile(),
        Json.MAPPER.writerWithDefaultPrettyPrinter().writeValueAsBytes(topology));
  }

  static void writeEnvironment(ClusterLayout layout, List<URI> gateways, Subscriber subscriber) {
    var variables = new LinkedHashMap<String, String>();
    gateways.stream()
        .findFirst()
        .ifPresent(uri -> variables.put("AWS_ENDPOINT_URL", uri.toString()));
    variables.put("AWS_ACCESS_KEY_ID", subscriber.getAccessKeyId());
    variables.put("AWS_SECRET_ACCESS_KEY", subscriber.getSecretAccessKey());
    variables.put("AWS_REGION", BucketClient.REGION);
    variables.put("AWS_DEFAULT_REGION", BucketClient.REGION);
    variables.put("WIMBREL_BUCKET", subscriber.getName());
    variables.put("WIMBREL_CONFIG", layout.getConfigFile().toString());
    var script = new StringBuilder();
    variables.forEach((name, value) ->
        script.append("export %s='%s'\n".formatted(name, value.replace("'", "'\\''"))));
    SecretFiles.writeSecretFile(layout.getEnvironmentFile(), script.toString().getBytes(UTF_8));
  }
}
