package dev.mailrun.sdk.internal.worker;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;

@EnabledOnOs(OS.LINUX)
final class StarvationGuardTest {
  private static final int MAX_RUNNABLE_COUNT = 2;

  /** In {@code /proc/PID/stat}, counted from the field after the name. */
  private static final int NICE_FIELD_INDEX = 16;

  private final StarvationGuard guard = new StarvationGuard(MAX_RUNNABLE_COUNT);
  private final CompletableFuture<Void> end = new CompletableFuture<>();

  private final class Job extends StarvationGuard.GuardedThread {
    final CompletableFuture<Integer> kernelThreadId = new CompletableFuture<>();
    volatile boolean isMarkedComputing;

    Job(boolean computes) {
      Thread.ofPlatform().daemon().start(() -> run(computes));
      kernelThreadId.join();
    }

    private void run(boolean computes) {
      guard.addCurrentThread(this);
      kernelThreadId.complete(LinuxThreads.getCurrentThreadId());
      while (computes && !end.isDone()) {
        Thread.onSpinWait();
      }
      end.join();
      guard.removeCurrentThread();
    }

    @Override
    boolean hasJob() {
      return true;
    }

    @Override
    void markComputing() {
      isMarkedComputing = true;
    }

    int readNiceValue() throws IOException {
      String status = Files.readString(Path.of("/proc/self/task/" + kernelThreadId.join(), "stat"));
      return Integer.parseInt(
          status.substring(status.lastIndexOf(')') + 2).split(" ", -1)[NICE_FIELD_INDEX]);
    }
  }

  @AfterEach
  void endJobs() {
    end.complete(null);
  }

  @Test
  void jobsThatMayStillWakeUpLoseTheirPriorityWithThoseThatCompute() throws IOException {
    var blocked = new Job(false);
    List<Job> computing = Stream.generate(() -> new Job(true)).limit(4).toList();
    LinuxThreads linux = LinuxThreads.link();
    assertThat(linux).isNotNull();

    // The kernel does not count a thread as runnable while it waits at a safepoint.
    while (!computing.stream().allMatch(job -> job.isMarkedComputing)) {
      guard.relieveProcessors(linux);
    }

    assertThat(blocked.hasLowPriority()).isTrue();
    assertThat(blocked.readNiceValue()).isEqualTo(19);
    assertThat(computing.getFirst().readNiceValue()).isEqualTo(19);
  }

  @Test
  void blockedJobsKeepTheirPriority() {
    List<Job> jobs = Stream.generate(this::startBlockedJob).limit(10).toList();

    guard.relieveProcessors(LinuxThreads.link());

    assertThat(jobs).noneMatch(Job::hasLowPriority);
  }

  private Job startBlockedJob() {
    var job = new Job(false);
    while (LinuxThreads.isRunnable(job.kernelThreadId.join())) {
      Thread.yield();
    }
    return job;
  }
}
