package io.wimbrel.worker;

import io.wimbrel.codec.CodecWarmup;
import io.wimbrel.protocol.config.ConfigFiles;
import io.wimbrel.protocol.rpc.RpcTransport;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Initializes a worker's libraries in parallel, so that a worker launched during an outage repairs
 * sooner. See journal/start-up.md.
 */
public final class WorkerPreloader {
  private WorkerPreloader() {}

  /** Call it first in main. A failure recurs, and is reported, when the node uses the library. */
  public static void startPreloading() {
    CodecWarmup.startWarmup();
    var json = CompletableFuture.runAsync(() -> ConfigFiles.createStandaloneConfig(Map.of()));
    // Netty must not request its loggers while SLF4J initializes.
    Logger logger = LoggerFactory.getLogger(WorkerPreloader.class);
    var _ =
        CompletableFuture.allOf(json, CompletableFuture.runAsync(RpcTransport::loadLibraries))
            .whenComplete((_, failure) -> logger.debug("Preloading ended", failure));
  }
}
