package io.wimbrel.cli;

import io.wimbrel.cli.option.ConfigOption;
import io.wimbrel.cli.option.OutputOption;
import picocli.CommandLine.Mixin;

/** A command that talks to a running cluster and prints a result. */
abstract class ClientCommand {
  @Mixin final ConfigOption cluster = new ConfigOption();
  @Mixin final OutputOption output = new OutputOption();
}
