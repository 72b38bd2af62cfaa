package io.wimbrel.cli;

import io.grpc.CallOptions;
import io.wimbrel.admin.control.ActionLog;
import io.wimbrel.admin.query.ClusterAccess;
import io.wimbrel.cli.option.ConfigOption;
import io.wimbrel.cli.option.OutputOption;
import io.wimbrel.metadata.backup.KeyBackup;
import io.wimbrel.metadata.backup.MetadataRestore;
import io.wimbrel.metadata.cluster.FeatureLevelSurvey;
import io.wimbrel.metadata.placement.MembershipClient;
import io.wimbrel.protocol.config.Endpoint;
import io.wimbrel.protocol.config.Sites;
import io.wimbrel.protocol.context.NodeContext;
import io.wimbrel.protocol.rpc.MetadataGroups;
import io.wimbrel.raft.GroupRecovery;
import io.wimbrel.raft.GroupRecovery.Outcome;
import io.wimbrel.raft.ReplicaListing;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "metadata",
    subcommands = {
      AddShardsCommand.class,
      MetadataBackupCommand.class,
      MetadataRestoreCommand.class
    },
    description =
        "Add shards; add or retire metadata nodes; inspect, back up, restore or recover their groups.")
final class MetadataCommand {
  private static final Duration ELECTION_TIMEOUT = Duration.ofSeconds(10);

  record StatusResult(
      List<ReplicaListing.Row> replicas,
      List<Endpoint> unreachableNodes,
      Sites sites,
      List<String> siteDependentGroups,
      int featureLevel,
      Map<String, Integer> supportedFeatureLevels) {}

  @Command(
      name = "status",
      description = "List the replicas on every metadata node, and the feature level.")
  int listReplicas(
      @Mixin ConfigOption cluster,
      @Mixin OutputOption output,
      @Option(
              names = "--wait-s",
              paramLabel = "SECONDS",
              description =
                  "Wait until every replica is an active voter and has caught up; exit with status 1 on timeout.")
          @Nullable Integer waitS)
      throws InterruptedException {
    if (waitS != null && waitS < 0) {
      throw new IllegalArgumentException("--wait-s must be at least 0, but was " + waitS);
    }
    try (var context = cluster.openClient()) {
      long startNanos = System.nanoTime();
      ReplicaListing first = ReplicaListing.queryReplicas(context);
      ReplicaListing latest = first;
      while (waitS != null
          && !latest.hasCaughtUp(first)
          && System.nanoTime() - startNanos < TimeUnit.SECONDS.toNanos(waitS)) {
        Thread.sleep(100);
        latest = ReplicaListing.queryReplicas(context);
        first = first.hasLeaders() ? first : latest;
      }
      var levels =
          FeatureLevelSurvey.queryNodes(
              context.transport(), context.metadata().getPlacement().nodes(), CallOptions.DEFAULT);
      output.printResult(
          new StatusResult(
              latest.replicas(),
              latest.unreachableNodes(),
              latest.sites(),
              latest.siteDependentGroups(),
              levels.committedLevel(),
              levels.supportedLevels()),
          MetadataCommand::formatStatus);
      return waitS == null || latest.hasCaughtUp(first) ? 0 : 1;
    }
  }

  @Command(
      name = "add",
      description =
          "Add running metadata nodes, or change the sites of members, and wait until replicas have moved.")
  void addNodes(
      @Mixin ConfigOption cluster,
      @Mixin OutputOption output,
      @Option(
              names = "--replace",
              split = ",",
              paramLabel = "HOST:PORT",
              description = "Members to retire in the same change, such as those of a lost site.")
          @Nullable List<Endpoint> replacedNodes,
      @Parameters(
              paramLabel = MetadataNodes.LABEL,
              arity = "1..*",
              description = "The nodes to add.")
          List<String> arguments)
      throws InterruptedException {
    var nodes = MetadataNodes.parse(arguments);
    try (var context = cluster.openClient()) {
      changeMembers(
          context,
          output,
          nodes.addresses(),
          Objects.requireNonNullElse(replacedNodes, List.of()),
          nodes.sites());
    }
  }

  @Command(
      name = "retire",
      description =
          "Move all replicas off metadata nodes, running or not, and wait until they can be stopped.")
  void retireNodes(
      @Mixin ConfigOption cluster,
      @Mixin OutputOption output,
      @Parameters(paramLabel = "HOST:PORT", arity = "1..*", description = "The nodes to retire.")
          List<Endpoint> nodes)
      throws InterruptedException {
    try (var context = cluster.openClient()) {
      changeMembers(context, output, List.of(), nodes, Sites.NONE);
    }
  }

  private static void changeMembers(
      NodeContext context,
      OutputOption output,
      List<Endpoint> addedNodes,
      List<Endpoint> retiredNodes,
      Sites sites)
      throws InterruptedException {
    List<Endpoint> previousMembers =
        context.metadata().getPlacementCache().refreshPlacement().nodes();
    if (!previousMembers.containsAll(retiredNodes)
        || !Collections.disjoint(addedNodes, retiredNodes)) {
      throw new IllegalArgumentException(
          "the nodes to retire must be among %s and not be added, but were %s"
              .formatted(previousMembers, retiredNodes));
    }
    var membership = new MembershipClient(context);
    membership.changeMembers(addedNodes, retiredNodes, sites);
    ActionLog.recordAction(
        new ClusterAccess(context),
        addedNodes.isEmpty()
            ? "metadata retire " + retiredNodes
            : "metadata add "
                + addedNodes
                + (retiredNodes.isEmpty() ? "" : " --replace " + retiredNodes));
    output.printProgress("The change is committed, and continues if this command is interrupted.");
    List<Endpoint> members = membership.awaitBalance(output::printProgress).nodes();
    if (!members.containsAll(addedNodes) || !Collections.disjoint(members, retiredNodes)) {
      throw new IllegalStateException(
          "another change reversed this one, and the metadata nodes are now %s; stop none of them"
              .formatted(members));
    }
    output.printResult(
        Map.of("metadata_nodes", members),
        _ ->
            "The metadata nodes are now %s. Update metadata_nodes and any metadata_sites; no restart is needed."
                .formatted(members));
  }

  @Command(
      name = "recover",
      description =
          "Rebuild each group that has no leader from its most advanced reachable replica. It refuses while a node is unreachable or its replica has failed.")
  int recoverGroups(
      @Mixin ConfigOption cluster,
      @Mixin OutputOption output,
      @Option(names = "--dry-run", description = "Show the plan and change nothing.")
          boolean dryRun,
      @Option(
              names = "--accept-data-loss",
              description =
                  "Rebuild without unreachable nodes and failed replicas. Writes that only they hold are lost.")
          boolean acceptDataLoss,
      @Option(
              names = "--allow-revoked-keys",
              description =
                  "Rebuild although the backup target is lost. Keys whose revocation the survivor missed become valid again.")
          boolean allowRevokedKeys) {
    try (var context = cluster.openClient()) {
      var recovery =
          new GroupRecovery(
              context,
              ELECTION_TIMEOUT,
              acceptDataLoss,
              MetadataRestore.readIssuedLogIndex(context));
      Outcome plan = recovery.recoverGroup(MetadataGroups.CLUSTER_GROUP_INDEX, true).outcome();
      if (allowRevokedKeys && !dryRun && plan != Outcome.HAS_LEADER) {
        KeyBackup.waiveVerification(context);
      } else if (!allowRevokedKeys && plan == Outcome.NEEDS_REBUILD) {
        // The rebuild repeats this check, but only after the group has been fenced.
        KeyBackup.requireReadableRecords(context);
      }
      List<GroupRecovery.Result> results =
          IntStream.range(0, context.metadata().countGroups(context.metadata().getPlacement()))
              .mapToObj(groupIndex -> recovery.recoverGroup(groupIndex, dryRun))
              .toList();
      output.printResult(
          Map.of("groups", results),
          _ ->
              results.stream()
                  .map(MetadataCommand::formatRecovery)
                  .collect(Collectors.joining("\n")));
      Set<Outcome> failures =
          Set.of(
              Outcome.NO_SURVIVOR,
              Outcome.REPLICA_STARTING,
              Outcome.DATA_LOSS_NOT_ACCEPTED,
              Outcome.SURVIVOR_CORRUPT);
      return results.stream().map(GroupRecovery.Result::outcome).anyMatch(failures::contains)
          ? 1
          : 0;
    }
  }

  private static String formatRecovery(GroupRecovery.Result result) {
    String source =
        "from %s, without the voters %s".formatted(result.replicaId(), result.lostVoterIds());
    return "Group %d: %s."
        .formatted(
            result.groupIndex(),
            switch (result.outcome()) {
              case HAS_LEADER -> "unchanged, because " + result.replicaId() + " leads it";
              case NEEDS_REBUILD -> "would be rebuilt " + source;
              case REBUILT -> "rebuilt " + source;
              case REPLICA_STARTING -> "a replica is still starting; run the command again later";
              case DATA_LOSS_NOT_ACCEPTED ->
                  "unchanged, because the nodes %s are unreachable or have a failed replica, and may hold writes that %s lacks; start or repair them, or pass --accept-data-loss to discard those writes"
                      .formatted(result.unreadableNodes(), result.replicaId());
              case SURVIVOR_CORRUPT ->
                  "unchanged, because %s has a damaged file, and the intact replicas lack its last log entries; stop its node to discard those entries, or their nodes to discard the damaged records, and pass --accept-data-loss"
                      .formatted(result.replicaId());
              case NO_SURVIVOR -> "no reachable replica has data; start one, or restore a backup";
            });
  }

  private static String formatStatus(StatusResult listing) {
    var text =
        new StringBuilder(
            TextFormat.formatTable(
                List.of("GROUP", "NODE", "PHASE", "ROLE", "TERM", "APPLIED INDEX", "SITE"),
                listing.replicas(),
                row ->
                    List.of(
                        row.group(),
                        row.node(),
                        row.phase(),
                        row.role(),
                        row.term(),
                        row.appliedIndex(),
                        listing.sites().namesByNode().getOrDefault(row.node(), "-"))));
    listing
        .unreachableNodes()
        .forEach(node -> text.append("No answer from ").append(node).append(".\n"));
    if (!listing.siteDependentGroups().isEmpty()) {
      text.append(
          "The loss of one site would stop %s.\n"
              .formatted(String.join(", ", listing.siteDependentGroups())));
    }
    return text + formatFeatureLevels(listing.featureLevel(), listing.supportedFeatureLevels());
  }

  private static String formatFeatureLevels(
      int committedLevel, Map<String, Integer> supportedLevels) {
    if (supportedLevels.isEmpty()) {
      return "The feature level is unknown.";
    }
    String summary = "The feature level is " + committedLevel + ".\n";
    return Collections.max(supportedLevels.values()) == committedLevel
        ? summary
        : summary
            + "It rises once every metadata node answers and every process supports a higher one.\n"
            + TextFormat.formatTable(
                List.of("PROCESS", "SUPPORTED LEVEL"),
                List.copyOf(supportedLevels.entrySet()),
                entry -> List.of(entry.getKey(), entry.getValue()));
  }
}
