package dev.mailrun.server.environment;

import dev.mailrun.cluster.time.MachineClocks;
import dev.mailrun.storage.archive.ArchiveStore;
import dev.mailrun.storage.directory.DataDirectory;
import dev.mailrun.storage.directory.StateDirectory;
import dev.mailrun.transport.EventLoop;
import dev.mailrun.transport.Network;
import io.micrometer.core.instrument.MeterRegistry;
import java.util.SplittableRandom;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;

/**
 * Everything through which a {@link Node} reaches the outside. Production and the simulator differ
 * only in what they put here.
 *
 * @param secretRandom cannot be predicted from the values of {@code random}, which clients see
 * @param onFatalError stops the node; it may be called from any thread
 */
public record NodeEnvironment(
    EventLoop loop,
    MachineClocks clocks,
    RandomGenerator random,
    RandomGenerator secretRandom,
    Networks networks,
    Storage storage,
    MeterRegistry meterRegistry,
    Consumer<Throwable> onFatalError) {

  /** Creates the environment of a node that serves no user, and so may have constant secrets. */
  public NodeEnvironment(
      EventLoop loop,
      MachineClocks clocks,
      RandomGenerator random,
      Networks networks,
      Storage storage,
      MeterRegistry meterRegistry,
      Consumer<Throwable> onFatalError) {
    this(
        loop,
        clocks,
        random,
        new SplittableRandom(0),
        networks,
        storage,
        meterRegistry,
        onFatalError);
  }

  /**
   * The node's ports.
   *
   * @param authorizer checks the tokens on the client port
   * @param nodeToken the token that this node presents on the client ports of others
   */
  public record Networks(Network peer, Network client, Authorizer authorizer, String nodeToken) {
    @Override
    public String toString() {
      return "Networks";
    }
  }

  /**
   * The node's data, and the executors that block on it. Each executor runs its tasks in order, and
   * treats an exception as fatal.
   *
   * @param fileWriter prepares log segments and writes small files
   * @param prefetcher reads the run records that commands wait for
   * @param scanner reads indexes and old log entries
   * @param searcher reads the pages of listings, in any order
   * @param copier reads snapshots and writes their files, in any order
   */
  public record Storage(
      DataDirectory directory,
      StateDirectory stateDirectory,
      ArchiveStore store,
      Executor walWriter,
      Executor stateFileSyncer,
      Executor storeWriter,
      Executor storeFlusher,
      Executor fileWriter,
      Executor prefetcher,
      Executor scanner,
      Executor searcher,
      Executor copier) {}
}
