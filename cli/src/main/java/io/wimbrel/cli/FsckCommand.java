package io.wimbrel.cli;

import io.wimbrel.admin.query.FsckQuery;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;

@Command(
    name = "fsck",
    description = "Compare cached health and the host index with the chunk table.")
final class FsckCommand extends ClientCommand implements Callable<Integer> {
  @Override
  public Integer call() {
    output.printProgress("Recounting all shards...");
    FsckQuery.Result result = cluster.runQuery(FsckQuery::checkCluster);
    output.printResult(
        result,
        _ ->
            "%,d chunks, %,d files, %,d directories: %,d mismatches%n%s"
                .formatted(
                    result.chunks(),
                    result.files(),
                    result.directories(),
                    result.mismatchCount(),
                    TextFormat.formatTable(
                        List.of("MISMATCH"), result.mismatchSamples(), List::of)));
    return result.mismatchCount() == 0 ? 0 : 1;
  }
}
