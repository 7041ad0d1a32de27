package dev.mailrun.replication.checkpoint;

import dev.mailrun.replication.HostEnvironment;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.function.Supplier;

/**
 * Runs blocking work off the loop and delivers its result on the loop. After a failure no further
 * work starts, so that the store never holds a write without its predecessors.
 */
public final class BlockingTasks {
  private final HostEnvironment environment;
  private volatile boolean failed;
  private int runningCount;

  public BlockingTasks(HostEnvironment environment) {
    this.environment = environment;
  }

  public boolean isIdle() {
    return runningCount == 0;
  }

  public void run(Executor executor, Runnable work, Runnable onDone) {
    call(
        executor,
        () -> {
          work.run();
          return true;
        },
        _ -> onDone.run());
  }

  public <T> void call(Executor executor, Supplier<T> work, Consumer<T> onResult) {
    runningCount++;
    executor.execute(
        () -> {
          if (!failed) {
            environment.loop().execute(runWork(work, onResult));
          }
        });
  }

  /** Returns the task that delivers the outcome. */
  private <T> Runnable runWork(Supplier<T> work, Consumer<T> onResult) {
    try {
      T result = work.get();
      return () -> {
        runningCount--;
        onResult.accept(result);
        environment.turns().requestTurn();
      };
    } catch (RuntimeException | Error e) {
      failed = true;
      return () -> environment.onFatalError().accept(e);
    }
  }
}
