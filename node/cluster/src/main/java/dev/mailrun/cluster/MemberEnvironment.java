package dev.mailrun.cluster;

import dev.mailrun.cluster.time.MachineClocks;
import dev.mailrun.storage.directory.DataDirectory;
import dev.mailrun.transport.EventLoop;
import dev.mailrun.transport.Network;
import dev.mailrun.transport.TurnScheduler;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;

/**
 * The time, randomness and I/O of a cluster member, which a simulator replaces.
 *
 * @param network the network of the peer port
 * @param secretRandom cannot be predicted from the values of {@code random}, which clients see
 * @param fileWriter runs blocking work: writes to {@code directory}, and the controller's planning
 * @param onFatalError stops the node; it may be called from any thread
 */
public record MemberEnvironment(
    EventLoop loop,
    TurnScheduler turns,
    Network network,
    RandomGenerator random,
    RandomGenerator secretRandom,
    MachineClocks clocks,
    DataDirectory directory,
    Executor fileWriter,
    Consumer<Throwable> onFatalError) {

  /** Runs {@code work} on {@code fileWriter}, and then {@code onResult} on the loop. */
  public <T> void runBlocking(Supplier<T> work, Consumer<T> onResult) {
    fileWriter.execute(
        () -> {
          try {
            T result = work.get();
            loop.execute(() -> onResult.accept(result));
          } catch (RuntimeException e) {
            onFatalError.accept(e);
          }
        });
  }

  /** The same, for work without a result. */
  public void runBlocking(Runnable work, Runnable onDone) {
    runBlocking(
        () -> {
          work.run();
          return true;
        },
        _ -> onDone.run());
  }
}
