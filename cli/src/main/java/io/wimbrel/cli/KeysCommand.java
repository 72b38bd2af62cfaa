package io.wimbrel.cli;

import com.google.common.base.Joiner;
import com.google.common.collect.Iterables;
import io.wimbrel.admin.control.KeyControl;
import io.wimbrel.admin.query.Quantities;
import io.wimbrel.cli.option.ConfigOption;
import io.wimbrel.cli.option.OutputOption;
import io.wimbrel.protocol.context.NodeContext;
import io.wimbrel.protocol.piece.HostListFile;
import io.wimbrel.protocol.v1.HostRecord;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(name = "keys", description = "Rotate the master key and the hosts' secrets.")
final class KeysCommand {
  private static final int MAX_LISTED_HOSTS = 20;

  @Command(
      name = "rotate",
      description =
          "Write the next master key to the saved credentials. With --confirm-saved, activate it and replace the hosts' secrets.")
  void rotateKeys(
      @Mixin ConfigOption cluster,
      @Mixin OutputOption output,
      @Option(
              names = "--saved-credentials",
              paramLabel = "DIR",
              required = true,
              description =
                  "The copy of the credentials, outside the cluster, from which you would restore.")
          Path savedDirectory,
      @Option(
              names = "--confirm-saved",
              paramLabel = "VERSION",
              description =
                  "Confirm that this version is saved. No later backup can be restored without it.")
          @Nullable Integer version) {
    try (NodeContext context = cluster.openClient()) {
      var control = new KeyControl(context);
      if (version == null) {
        output.printResult(
            control.prepareKey(savedDirectory),
            key ->
                "Master key version %d is in %s, and not yet in use.%nAdd it to every saved copy, then repeat this command with --confirm-saved %d."
                    .formatted(key.version(), key.file(), key.version()));
      } else {
        output.printResult(control.activateKey(savedDirectory, version), KeysCommand::formatStatus);
      }
    }
  }

  @Command(
      name = "status",
      description = "Show the active version, and the nodes and hosts that lack it.")
  void printStatus(@Mixin ConfigOption cluster, @Mixin OutputOption output) {
    try (NodeContext context = cluster.openClient()) {
      output.printResult(new KeyControl(context).fetchStatus(), KeysCommand::formatStatus);
    }
  }

  @Command(
      name = "reset-hosts",
      description =
          "Contact hosts that have lost their rotated secret with the one in their host list, and rotate that.")
  void resetHosts(
      @Mixin ConfigOption cluster,
      @Mixin OutputOption output,
      @Parameters(paramLabel = "FILE", arity = "1..*") List<Path> files) {
    List<HostRecord> hosts =
        files.stream().flatMap(file -> HostListFile.readHosts(file).stream()).toList();
    try (NodeContext context = cluster.openClient()) {
      new KeyControl(context).resetHostSecrets(hosts);
    }
    output.printMessage(
        "Reset the secrets of " + Quantities.formatCount(hosts.size(), "host") + ".");
  }

  private static String formatStatus(KeyControl.KeyStatus status) {
    List<String> lines = new ArrayList<>();
    lines.add("Master key version " + status.activeVersion() + " is active.");
    if (!status.nodesWithoutKey().isEmpty()) {
      lines.add(
          "Metadata nodes that lack it or do not answer: "
              + String.join(", ", status.nodesWithoutKey()));
    }
    if (!status.outdatedOnlineHosts().isEmpty()) {
      lines.add(
          formatHosts(
              status.outdatedOnlineHosts(), "online", "upgrade any that run an earlier release"));
    }
    if (!status.outdatedOfflineHosts().isEmpty()) {
      lines.add(
          formatHosts(status.outdatedOfflineHosts(), "offline", "it is replaced on their return"));
    }
    if (status.outdatedOnlineHosts().isEmpty() && status.outdatedOfflineHosts().isEmpty()) {
      lines.add("No host accepts an earlier secret.");
    }
    return String.join(System.lineSeparator(), lines);
  }

  private static String formatHosts(List<Integer> hostIds, String state, String advice) {
    return "An earlier secret is still valid on %s (%s%s); %s."
        .formatted(
            Quantities.formatCount(hostIds.size(), state + " host"),
            Joiner.on(", ").join(Iterables.limit(hostIds, MAX_LISTED_HOSTS)),
            hostIds.size() > MAX_LISTED_HOSTS ? ", ..." : "",
            advice);
  }
}
