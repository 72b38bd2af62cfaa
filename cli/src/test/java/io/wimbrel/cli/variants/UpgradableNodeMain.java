package io.wimbrel.cli.variants;

import io.wimbrel.protocol.config.FeatureLevels;
import io.wimbrel.testkit.cluster.NodeMain;
import java.nio.file.Files;
import java.nio.file.Path;

/** Runs a node as a build of the previous feature level, until its marker file exists. */
public final class UpgradableNodeMain {
  /** A constant, because a call would load the class before it is patched. */
  public static final int NEW_LEVEL = FeatureLevels.LEVEL_4;

  private UpgradableNodeMain() {}

  public static Path getMarkerFile(Path clusterDirectory, String nodeName) {
    return clusterDirectory.resolve(nodeName + ".upgraded");
  }

  public static void main(String[] arguments) {
    if (!Files.exists(getMarkerFile(Path.of(arguments[0]), arguments[1]))) {
      BytecodePatches.replaceConstant(
          "io.wimbrel.protocol.config.FeatureLevels",
          "getSupportedLevel",
          NEW_LEVEL,
          NEW_LEVEL - 1);
    }
    NodeMain.main(arguments);
  }
}
