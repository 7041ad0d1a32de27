package dev.mailrun.testkit;

import java.util.concurrent.CompletableFuture;

/**
 * Runs a step that is parallel or has a timeout. As on a worker, the step does not see the
 * handler's thread locals. The handler's thread waits for it, so execution stays sequential.
 */
final class AttemptThread extends Thread {
  private AttemptThread(Runnable attempt) {
    super(null, attempt, "mailrun-test-step", 0, /* inheritInheritableThreadLocals= */ false);
    setContextClassLoader(Thread.currentThread().getContextClassLoader());
  }

  static void runAndJoin(Runnable attempt) {
    CompletableFuture.runAsync(attempt, task -> new AttemptThread(task).start()).join();
  }
}
