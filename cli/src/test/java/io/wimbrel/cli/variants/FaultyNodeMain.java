package io.wimbrel.cli.variants;

import static java.util.Objects.requireNonNull;

import io.wimbrel.admin.RoleLauncher;
import io.wimbrel.testkit.cluster.NodeMain;
import java.nio.file.Path;

/** Runs a node with the variant after which the scenario's output directory is named. */
public final class FaultyNodeMain {
  private FaultyNodeMain() {}

  public static void main(String[] arguments) {
    Path outputDirectory = requireNonNull(Path.of(arguments[0]).getParent());
    FaultyVariant variant = FaultyVariant.valueOf(outputDirectory.getFileName().toString());
    NodeMain.runNode(arguments, context -> RoleLauncher.startNode(variant.injectDefect(context)));
  }
}
