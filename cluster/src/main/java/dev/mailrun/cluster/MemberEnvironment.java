package dev.mailrun.cluster;

import dev.mailrun.storage.DataDirectory;
import dev.mailrun.transport.EventLoop;
import dev.mailrun.transport.Network;
import dev.mailrun.transport.TurnScheduler;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.random.RandomGenerator;

/**
 * The time, randomness and I/O of a cluster member, which a simulator replaces.
 *
 * @param network the network of the peer port
 * @param fileWriter runs blocking writes to {@code directory}
 * @param onFatalError stops the node; it may be called from any thread
 */
public record MemberEnvironment(
    EventLoop loop,
    TurnScheduler turns,
    Network network,
    RandomGenerator random,
    LongSupplier wallClockMillis,
    DataDirectory directory,
    Executor fileWriter,
    Consumer<Throwable> onFatalError) {}
