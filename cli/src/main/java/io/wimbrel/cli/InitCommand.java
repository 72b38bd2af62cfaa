package io.wimbrel.cli;

import io.wimbrel.cli.option.OutputOption;
import io.wimbrel.protocol.config.ClusterConfig;
import io.wimbrel.protocol.config.ConfigFiles;
import io.wimbrel.protocol.config.Endpoint;
import io.wimbrel.protocol.file.DurableFiles;
import io.wimbrel.protocol.security.Credentials;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
    name = "init",
    description = "Generate the configuration, keys and certificates of a new cluster.")
final class InitCommand implements Runnable {
  @Mixin private final OutputOption output = new OutputOption();

  @Option(
      names = "--output-dir",
      paramLabel = "DIR",
      description = "Receives wimbrel.json and credentials/.")
  private Path outputDirectory = Path.of("wimbrel-config");

  @Option(
      names = "--metadata-nodes",
      required = true,
      split = ",",
      paramLabel = "HOST:PORT",
      description = "The metadata nodes; three or more tolerate a failure.")
  private List<Endpoint> metadataNodes = new ArrayList<>();

  @Option(
      names = "--public-names",
      split = ",",
      paramLabel = "NAME",
      description = "Names and IP addresses under which clients reach S3 and the admin API.")
  private List<String> publicNames = new ArrayList<>();

  @Option(names = "--set", paramLabel = "KEY=VALUE", description = "Any other configuration key.")
  private Map<String, String> overrides = new LinkedHashMap<>();

  @Override
  public void run() {
    Map<String, Object> values = new HashMap<>(overrides);
    values.put("metadata_nodes", metadataNodes);
    ClusterConfig config = ConfigFiles.createConfig(values);
    Path configFile = outputDirectory.resolve("wimbrel.json");
    if (DurableFiles.exists(configFile)) {
      throw new IllegalArgumentException(
          configFile + " already exists; init never overwrites a cluster's files");
    }
    Path credentialsDirectory = outputDirectory.resolve(config.credentialsDirectory());
    Credentials.createCredentials(
        credentialsDirectory,
        Stream.concat(publicNames.stream(), metadataNodes.stream().map(Endpoint::host)).toList());
    ConfigFiles.writeConfig(configFile, config);
    output.printMessage(
        """
        Created %s. Copy its directory to every metadata, scheduler, worker and gateway machine, and never to a host.
        Copy %s to a safe location outside the cluster now: without it no file and no metadata backup can be read.
        """
            .formatted(configFile, credentialsDirectory.resolve(Credentials.MASTER_KEY_FILE)));
  }
}
