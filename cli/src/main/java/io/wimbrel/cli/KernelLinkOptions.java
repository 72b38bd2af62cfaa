package io.wimbrel.cli;

import io.wimbrel.testkit.link.KernelLinks;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options of a local run whose links the kernel limits. */
final class KernelLinkOptions {
  @Option(
      names = "--kernel-links",
      required = true,
      description =
          "Limit the hosts' bandwidth with tc, without latency. Needs 'unshare --net' and iproute2.")
  private boolean enabled;

  @Option(
      names = "--mtu",
      paramLabel = "BYTES",
      defaultValue = "9000",
      description = "The packet size of the kernel links.")
  private int mtu;

  @Option(
      names = "--congestion-control",
      paramLabel = "NAME",
      description = "The TCP congestion control of the kernel links, such as cubic or bbr.")
  private @Nullable String congestionControl;

  @Nullable KernelLinks configureLinks() {
    return enabled ? KernelLinks.configureNamespace(mtu, congestionControl) : null;
  }
}
