package dev.mailrun.simulator.runtime;

import java.time.Duration;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.Semaphore;

/**
 * The threads of a process whose code blocks. One runs only while the simulation's thread waits for
 * it, and until it blocks through this class, so the execution stays a function of the seed.
 */
public final class CooperativeThreads implements Executor {
  private final SimulatedProcess process;
  private final Semaphore simulationPermit = new Semaphore(0);
  private final Set<Semaphore> threadPermits = new LinkedHashSet<>();
  private Semaphore currentPermit = simulationPermit;

  public CooperativeThreads(SimulatedProcess process) {
    this.process = process;
  }

  /** Starts a thread at once, ahead of the process's other events. Only the loop may call it. */
  @Override
  public void execute(Runnable job) {
    var permit = new Semaphore(0);
    threadPermits.add(permit);
    Thread.startVirtualThread(() -> runJob(job, permit));
    switchTo(permit);
  }

  /**
   * Blocks the calling thread, which is one of these, until {@code future} is done. The end of the
   * process completes it with null.
   */
  public void await(CompletableFuture<?> future) {
    Semaphore permit = currentPermit;
    if (process.isAlive()) {
      var _ = future.thenRun(() -> process.execute(() -> switchTo(permit)));
      simulationPermit.release();
      permit.acquireUninterruptibly();
    }
    future.complete(null);
  }

  public void sleep(Duration duration) {
    var elapsed = new CompletableFuture<Boolean>();
    process.schedule(duration.toNanos(), () -> elapsed.complete(true));
    await(elapsed);
    if (!process.isAlive()) {
      throw new Error("The process has ended");
    }
  }

  /** Kills the process, and unwinds its threads. */
  public void killProcess() {
    process.kill();
    List.copyOf(threadPermits).forEach(this::switchTo);
  }

  private void runJob(Runnable job, Semaphore permit) {
    permit.acquireUninterruptibly();
    try {
      job.run();
    } finally {
      threadPermits.remove(permit);
      simulationPermit.release();
    }
  }

  private void switchTo(Semaphore permit) {
    currentPermit = permit;
    permit.release();
    simulationPermit.acquireUninterruptibly();
  }
}
