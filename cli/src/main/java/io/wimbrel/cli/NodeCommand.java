package io.wimbrel.cli;

import io.wimbrel.admin.control.NodeControl;
import io.wimbrel.admin.query.NodeQuery;
import io.wimbrel.cli.option.ConfigOption;
import io.wimbrel.cli.option.OutputOption;
import io.wimbrel.protocol.node.Role;
import io.wimbrel.protocol.security.CertificateAuthority;
import io.wimbrel.protocol.security.CredentialBundles;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(name = "node", description = "Issue, list and revoke the certificates of trusted nodes.")
final class NodeCommand {
  @Command(
      name = "issue",
      description =
          "Write the credentials of one node: a new certificate, and the secrets that its role needs.")
  void issueBundle(
      @Mixin ConfigOption cluster,
      @Mixin OutputOption output,
      @Parameters(paramLabel = "NAME", description = "A name that was never issued.") String name,
      @Option(
              names = "--role",
              required = true,
              description = "metadata, scheduler, worker, gateway or admin.")
          Role role,
      @Option(
              names = "--public-names",
              split = ",",
              paramLabel = "NAME",
              description =
                  "Names and IP addresses under which clients reach its S3 or admin API. A gateway's default: those given to init.")
          @Nullable List<String> publicNames,
      @Option(
              names = "--output-dir",
              paramLabel = "DIR",
              description = "An empty or new directory. Default: NAME.")
          @Nullable Path outputDirectory) {
    Path bundleDirectory = Objects.requireNonNullElse(outputDirectory, Path.of(name));
    new CredentialBundles(getCredentialsDirectory(cluster))
        .issueBundle(
            name, role, Objects.requireNonNullElse(publicNames, List.of()), bundleDirectory);
    output.printMessage(
        "Wrote the credentials of %s '%s' to %s. Keep them only on that node's machine."
            .formatted(role, name, bundleDirectory));
  }

  @Command(name = "list", description = "List the issued, connected and revoked certificates.")
  void listNodes(@Mixin ConfigOption cluster, @Mixin OutputOption output) {
    try (var context = cluster.openClient()) {
      NodeQuery.Result result = NodeQuery.listNodes(context);
      if (!result.unreachableMetadataNodes().isEmpty()) {
        output.printProgress(
            "Warning: the metadata nodes %s did not answer."
                .formatted(result.unreachableMetadataNodes()));
      }
      output.printResult(
          result,
          _ ->
              TextFormat.formatTable(
                  List.of("NAME", "ROLE", "STATE", "HOSTS", "EXPIRES"),
                  result.nodes(),
                  node ->
                      List.of(
                          node.name(),
                          node.role(),
                          node.state(),
                          String.join(",", node.hosts()),
                          TextFormat.formatTime(node.expiresAt()))));
    }
  }

  @Command(
      name = "revoke",
      description = "Reject the certificates of nodes for good, and close their connections.")
  void revokeNodes(
      @Mixin ConfigOption cluster,
      @Mixin OutputOption output,
      @Option(
              names = "--force",
              description =
                  "Revoke even an unknown name, a shared certificate in use, or a node that a quorum needs.")
          boolean force,
      @Parameters(
              paramLabel = "NAME",
              arity = "1..*",
              description = "The nodes, or 'shared' for the certificate of an earlier release.")
          List<String> names) {
    try (var context = cluster.openClient()) {
      NodeControl.revokeNodes(context, names, force);
    }
    output.printMessage(
        "Revoked %s. Retire any metadata node among them, and rotate the secrets that they knew; see docs/security.md."
            .formatted(String.join(", ", names)));
  }

  @Command(
      name = "create-authority",
      description =
          "Add a certificate authority to credentials of an earlier release, which kept no key for its own.")
  void createAuthority(@Mixin ConfigOption cluster, @Mixin OutputOption output) {
    Path directory = getCredentialsDirectory(cluster);
    CertificateAuthority.createAuthority(directory);
    output.printMessage(
        "Created %s; save it, and keep it off the nodes. Copy %s to every node and restart it, before any node gets its own certificate."
            .formatted(
                directory.resolve(CertificateAuthority.KEY_FILE),
                directory.resolve(CertificateAuthority.CERTIFICATE_FILE)));
  }

  private static Path getCredentialsDirectory(ConfigOption cluster) {
    return Path.of(cluster.readConfig().credentialsDirectory());
  }
}
