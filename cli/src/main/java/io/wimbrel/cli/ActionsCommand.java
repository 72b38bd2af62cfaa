package io.wimbrel.cli;

import io.wimbrel.admin.query.HistoryQuery;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(name = "actions", description = "List recorded operator actions, newest first.")
final class ActionsCommand extends ClientCommand implements Runnable {
  @Option(names = "--limit", description = "The most actions to list.")
  private int limit = 100;

  @Override
  public void run() {
    output.printResult(
        cluster.runQuery(access -> HistoryQuery.listActions(access, limit)),
        actions ->
            actions.isEmpty()
                ? "No action is recorded."
                : TextFormat.formatTable(
                        List.of("TIME", "USER", "COMMAND"),
                        actions,
                        action ->
                            List.of(
                                TextFormat.formatTime(action.time()),
                                action.user(),
                                action.command()))
                    + TextFormat.formatLimitNote(actions.size(), limit));
  }
}
