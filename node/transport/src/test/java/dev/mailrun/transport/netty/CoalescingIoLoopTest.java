package dev.mailrun.transport.netty;

import static java.util.concurrent.TimeUnit.HOURS;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

class CoalescingIoLoopTest {
  private static final long TIMEOUT_SECONDS = 30;

  private final NettyEventLoop loop = new NettyEventLoop("test", Throwable::printStackTrace);

  @AfterEach
  void closeLoop() {
    loop.close();
  }

  @Test
  void runsScheduledTasksWithinThePollInterval() throws Exception {
    var finished = new CompletableFuture<Boolean>();
    Runnable lastTask =
        () -> {
          loop.setPollIntervalNanos(0);
          finished.complete(true);
        };
    loop.execute(
        () -> {
          loop.setPollIntervalNanos(HOURS.toNanos(1));
          loop.schedule(MILLISECONDS.toNanos(20), () -> loop.execute(lastTask));
        });
    assertThat(finished.get(TIMEOUT_SECONDS, SECONDS)).isTrue();
  }

  @Test
  void runsTheTaskOfAnotherThreadThatArrivesWhileItIsParked() throws Exception {
    var loopThread = new CompletableFuture<Thread>();
    loop.execute(
        () -> {
          loop.setPollIntervalNanos(MILLISECONDS.toNanos(200));
          loopThread.complete(Thread.currentThread());
        });
    Thread thread = loopThread.get(TIMEOUT_SECONDS, SECONDS);
    // A loop that blocks in its selector is RUNNABLE. Each task makes it start another interval.
    long deadlineNanos = System.nanoTime() + SECONDS.toNanos(TIMEOUT_SECONDS);
    while (thread.getState() != Thread.State.TIMED_WAITING) {
      assertThat(System.nanoTime() - deadlineNanos).as("time past the deadline").isNegative();
      loop.execute(() -> {});
      Thread.sleep(1);
    }
    var finished = new CompletableFuture<Boolean>();
    loop.execute(() -> finished.complete(true));
    assertThat(finished.get(TIMEOUT_SECONDS, SECONDS)).isTrue();
  }
}
