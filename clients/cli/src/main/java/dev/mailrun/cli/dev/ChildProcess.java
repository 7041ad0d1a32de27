package dev.mailrun.cli.dev;

import dev.mailrun.cli.common.CommandException;
import dev.mailrun.cli.process.ProcessLifetime;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** One node or worker of a local cluster. It stops by itself if this process dies. */
public final class ChildProcess {
  private static final Duration KILL_TIMEOUT = Duration.ofSeconds(30);

  private final String name;
  private final List<String> command;
  private final Path logFile;
  private volatile Process process;

  /** Starts {@code command}, with its output appended to {@code logFile}. */
  public ChildProcess(String name, List<String> command, Path logFile) throws IOException {
    this.name = name;
    this.command = List.copyOf(command);
    this.logFile = logFile;
    this.process = launch(command, logFile);
  }

  public String getName() {
    return name;
  }

  public List<String> getCommand() {
    return command;
  }

  public Path getLogFile() {
    return logFile;
  }

  public long getPid() {
    return process.pid();
  }

  public boolean isAlive() {
    return process.isAlive();
  }

  /** Returns the exit status of the current process, when it has one. */
  public CompletableFuture<Integer> onExit() {
    return process.onExit().thenApply(Process::exitValue);
  }

  /** Runs the command again after the process has ended. */
  public void restart() throws IOException {
    if (isAlive()) {
      throw new IllegalStateException(name + " is still running");
    }
    process = launch(command, logFile);
  }

  /** Sends SIGKILL and waits for the process to end. */
  public void kill() throws InterruptedException {
    process.toHandle().destroyForcibly();
    if (!process.waitFor(KILL_TIMEOUT)) {
      throw new CommandException(name + " (pid " + getPid() + ") did not end after SIGKILL");
    }
  }

  /** Sends SIGTERM. */
  public void requestStop() {
    process.toHandle().destroy();
  }

  /** Waits for the process to end, and kills it after {@code timeout}. */
  public void awaitStop(Duration timeout) throws InterruptedException {
    if (!process.waitFor(timeout)) {
      kill();
    }
  }

  private static Process launch(List<String> command, Path logFile) throws IOException {
    var builder =
        new ProcessBuilder(command)
            .redirectErrorStream(true)
            .redirectOutput(ProcessBuilder.Redirect.appendTo(logFile.toFile()));
    builder.environment().put(ProcessLifetime.STOP_ON_INPUT_END, "true");
    return builder.start();
  }
}
