package io.wimbrel.transfer;

import io.wimbrel.protocol.link.Priority;
import io.wimbrel.protocol.link.TaskTimer;
import io.wimbrel.transfer.fleet.EvidenceReporter;
import io.wimbrel.transfer.host.HostClient;
import java.util.concurrent.Executor;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;

/**
 * Everything outside the transfer logic. A simulation supplies its own.
 *
 * @param random supplies the calling thread's generator
 * @param codingExecutors supplies the executor for coding at a priority
 */
public record TransferEnvironment(
    HostClient client,
    EvidenceReporter reporter,
    TaskTimer timer,
    Supplier<RandomGenerator> random,
    Function<Priority, Executor> codingExecutors) {}
