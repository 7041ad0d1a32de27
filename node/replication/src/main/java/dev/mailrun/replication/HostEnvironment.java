package dev.mailrun.replication;

import dev.mailrun.storage.archive.ArchiveStore;
import dev.mailrun.storage.directory.DataDirectory;
import dev.mailrun.storage.directory.StateFile;
import dev.mailrun.transport.EventLoop;
import dev.mailrun.transport.TurnScheduler;
import dev.mailrun.transport.peer.PeerMessenger;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;

/**
 * The time, I/O and randomness of a {@code ReplicaHost}.
 *
 * @param random must produce a new sequence after each restart; used only on the loop
 * @param onFatalError receives a failure of blocking work on the loop, and must stop the node
 */
public record HostEnvironment(
    EventLoop loop,
    TurnScheduler turns,
    PeerMessenger messenger,
    DataDirectory directory,
    StateFile stateFile,
    ArchiveStore store,
    HostExecutors executors,
    RandomGenerator random,
    Consumer<Throwable> onFatalError) {}
