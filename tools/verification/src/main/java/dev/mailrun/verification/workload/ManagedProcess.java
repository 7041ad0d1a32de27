package dev.mailrun.verification.workload;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A child process that can be killed, paused and started again. It ends with this JVM. */
public final class ManagedProcess {
  private static final Duration STOP_TIMEOUT = Duration.ofMinutes(1);

  private final String name;
  private final ProcessBuilder builder;
  private volatile @Nullable Process process;

  ManagedProcess(String name, List<String> command, Path logFile) {
    this.name = name;
    builder =
        new ProcessBuilder(command)
            .redirectErrorStream(true)
            .redirectOutput(ProcessBuilder.Redirect.appendTo(logFile.toFile()));
    // A node's state file stays with the other files of the test, and out of the home directory.
    builder
        .environment()
        .put("XDG_STATE_HOME", logFile.resolveSibling("state").toAbsolutePath().toString());
    // The arguments name these files. The cluster of `verify faults` has neither.
    builder.environment().keySet().removeAll(List.of("MAILRUN_CA_FILE", "MAILRUN_TOKEN_FILE"));
    // SIGKILL skips the shutdown hook, but closes the pipe of the child's standard input.
    builder.environment().put("MAILRUN_STOP_ON_INPUT_END", "true");
    Runtime.getRuntime().addShutdownHook(new Thread(this::kill));
  }

  public String getName() {
    return name;
  }

  /** Kills the process if it is running, and starts it. */
  public void restart() throws IOException {
    kill();
    process = builder.start();
  }

  /** Starts the process, and returns its exit status. */
  public int runUntilExit() throws IOException, InterruptedException {
    restart();
    return requireNonNull(process).waitFor();
  }

  /** Sends SIGKILL, and waits until the process has exited. */
  public void kill() {
    Process running = process;
    if (running != null) {
      process = null;
      running.destroyForcibly().onExit().join();
    }
  }

  /** Sends SIGTERM, and waits until the process has exited. */
  public void stop() throws IOException, InterruptedException {
    sendSignal("TERM");
    boolean exited = requireNonNull(process).waitFor(STOP_TIMEOUT);
    kill();
    if (!exited) {
      throw new IOException(name + " did not exit within " + STOP_TIMEOUT + " after SIGTERM");
    }
  }

  /** Returns whether the process ended although it was neither killed nor stopped. */
  public boolean hasCrashed() {
    Process running = process;
    return running != null && !running.isAlive();
  }

  /** Returns -1 before the start, and after a kill or a stop. */
  public long getPid() {
    Process running = process;
    return running == null ? -1 : running.pid();
  }

  /** Freezes {@code processes} for {@code duration}. */
  public static void pauseAll(List<ManagedProcess> processes, Duration duration)
      throws IOException, InterruptedException {
    for (ManagedProcess paused : processes) {
      paused.sendSignal("STOP");
    }
    Thread.sleep(duration);
    for (ManagedProcess paused : processes) {
      paused.sendSignal("CONT");
    }
  }

  private void sendSignal(String signal) throws IOException, InterruptedException {
    Process running = process;
    if (running == null
        || new ProcessBuilder("sh", "-c", "kill -s " + signal + " " + running.pid())
                .start()
                .waitFor()
            != 0) {
      throw new IOException("Cannot send SIG" + signal + " to " + name + "; it is not running");
    }
  }
}
