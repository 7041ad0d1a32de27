package dev.mailrun.cli;

import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.TimeoutException;
import java.util.stream.Stream;

/** Ends the processes of a test, together with their descendants. */
public final class TestProcesses {
  private static final Duration EXIT_TIMEOUT = Duration.ofMinutes(4);

  private TestProcesses() {}

  /** Returns the exit code of {@code process}, which is killed if it does not exit in time. */
  public static int waitForExit(Process process)
      throws IOException, InterruptedException, TimeoutException {
    return waitForExit(process, EXIT_TIMEOUT);
  }

  static int waitForExit(Process process, Duration timeout)
      throws IOException, InterruptedException, TimeoutException {
    try {
      if (!process.waitFor(timeout)) {
        throw new TimeoutException(process.info() + " did not exit within " + timeout);
      }
      return process.exitValue();
    } finally {
      killTrees(List.of(process.toHandle()));
    }
  }

  /** Sends SIGKILL to {@code roots} and their descendants, and waits until all have exited. */
  static void killTrees(List<ProcessHandle> roots) throws IOException, InterruptedException {
    // An orphan is no longer a descendant, so the list precedes the first signal.
    List<ProcessHandle> processes =
        roots.stream()
            .filter(ProcessHandle::isAlive)
            .flatMap(root -> Stream.concat(Stream.of(root), root.descendants()))
            .toList();
    processes.forEach(ProcessHandle::destroyForcibly);
    waitUntilEnded(processes);
  }

  static void waitUntilEnded(List<ProcessHandle> processes)
      throws IOException, InterruptedException {
    TestCluster.waitUntil(
        "the processes " + processes + " end",
        () -> processes.stream().noneMatch(TestProcesses::isRunning));
  }

  /** An orphan that has ended counts as alive until init reaps it, but has no executable. */
  static boolean isRunning(ProcessHandle process) {
    return process.isAlive() && process.info().command().isPresent();
  }
}
