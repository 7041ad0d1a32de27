package dev.mailrun.transport.netty;

import static dev.mailrun.transport.netty.JobThreads.MIN_SHARED_ITEMS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.mailrun.transport.Job;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.Phaser;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
class JobThreadsTest {
  @AutoClose private final JobThreads threads = new JobThreads("job", 2);

  @Test
  void runsJobsAtTheSameTime() {
    var barrier = new Phaser(3);
    var job = new Job(MIN_SHARED_ITEMS, barrier::arriveAndAwaitAdvance);
    assertThat(threads.tryRunJobs(Collections.nCopies(3, job))).isTrue();
    assertThat(barrier.getPhase()).isEqualTo(1);
  }

  @Test
  void runsEachJobOnceBeforeItReturns() {
    int[] runCounts = new int[7];
    List<Job> jobs =
        IntStream.range(0, runCounts.length)
            .mapToObj(index -> new Job(MIN_SHARED_ITEMS, () -> runCounts[index]++))
            .toList();
    for (int callCount = 1; callCount <= 2_000; callCount++) {
      threads.tryRunJobs(jobs);
      assertThat(runCounts).containsOnly(callCount);
    }
  }

  @Test
  void runsNoJobIfOneHasNearlyAllTheWork() {
    var runCount = new AtomicInteger();
    List<Job> jobs =
        List.of(
            new Job(MIN_SHARED_ITEMS - 1, runCount::incrementAndGet),
            new Job(1_000, runCount::incrementAndGet));
    assertThat(threads.tryRunJobs(jobs)).isFalse();
    assertThat(runCount).hasValue(0);
  }

  @Test
  void throwsTheFailureOfAJob() {
    var failure = new ArithmeticException();
    Runnable fail =
        () -> {
          throw failure;
        };
    List<Job> jobs = List.of(new Job(100, () -> {}), new Job(MIN_SHARED_ITEMS, fail));
    assertThatThrownBy(() -> threads.tryRunJobs(jobs)).cause().isSameAs(failure);
  }
}
