package io.wimbrel.cli;

import io.wimbrel.cli.option.OutputOption;
import io.wimbrel.protocol.config.ClusterConfig;
import io.wimbrel.protocol.config.ConfigFiles;
import io.wimbrel.protocol.config.Endpoint;
import io.wimbrel.protocol.file.DurableFiles;
import io.wimbrel.protocol.security.CertificateAuthority;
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
    description =
        "Generate the configuration, keys and certificates of a cluster. Saved credentials in DIR/credentials are kept.")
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
      paramLabel = MetadataNodes.LABEL,
      description = "The metadata nodes; three or more sites tolerate the loss of one.")
  private List<String> metadataNodes = new ArrayList<>();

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
    var nodes = MetadataNodes.parse(metadataNodes);
    values.put("metadata_nodes", nodes.addresses());
    values.put("metadata_sites", nodes.sites());
    ClusterConfig config = ConfigFiles.createConfig(values);
    if (nodes.countMachines() > 1 && !overrides.containsKey("backup_directory")) {
      throw new IllegalArgumentException(
          "metadata nodes on %d machines need a backup target that all of them share; pass --set backup_directory=DIR or s3://BUCKET/PREFIX"
              .formatted(nodes.countMachines()));
    }
    Path configFile = outputDirectory.resolve("wimbrel.json");
    if (DurableFiles.exists(configFile)) {
      throw new IllegalArgumentException(
          configFile + " already exists; init never overwrites a cluster's files");
    }
    Path credentialsDirectory = outputDirectory.resolve(config.credentialsDirectory());
    List<String> hostNames =
        Stream.concat(publicNames.stream(), nodes.addresses().stream().map(Endpoint::host))
            .toList();
    String nextStep = prepareCredentials(credentialsDirectory, hostNames);
    ConfigFiles.writeConfig(configFile, config);
    output.printMessage(
        """
        Created %s. %s
        Keep it off the nodes. Give each metadata node, scheduler, worker and gateway a copy of %s, and its own credentials from 'wimbrel node issue'.
        """
            .formatted(configFile, nextStep, configFile.getFileName()));
  }

  /** Returns what the operator must know about the credentials. */
  private String prepareCredentials(Path directory, List<String> hostNames) {
    String saveRequest =
        "Copy %s to a safe location outside the cluster now: without its %s no file and no metadata backup can be read."
            .formatted(directory, Credentials.MASTER_KEY_FILE);
    if (!DurableFiles.exists(directory.resolve(Credentials.MASTER_KEY_FILE))) {
      Credentials.createCredentials(directory, hostNames);
      return saveRequest;
    }
    Path authorityFile = directory.resolve(CertificateAuthority.CERTIFICATE_FILE);
    boolean authoritySaved = DurableFiles.exists(authorityFile);
    Credentials.completeSavedCredentials(directory, hostNames, publicNames);
    return authoritySaved
        ? "It keeps the master key and the certificate authority in %s.".formatted(directory)
        : "It keeps the master key, but the certificate authority is new: every client needs %s.%n%s"
            .formatted(authorityFile, saveRequest);
  }
}
