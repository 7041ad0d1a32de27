package dev.mailrun.verification.workload;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A child process that can be killed, paused and started again. It ends with this JVM. */
public final class ManagedProcess {
  private final String name;
  private final ProcessBuilder builder;
  private volatile @Nullable Process process;

  ManagedProcess(String name, List<String> command, Path logFile) {
    this.name = name;
    builder =
        new ProcessBuilder(command)
            .redirectErrorStream(true)
            .redirectOutput(ProcessBuilder.Redirect.appendTo(logFile.toFile()));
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

  /** Sends SIGKILL, and waits until the process has exited. */
  public void kill() {
    Process running = process;
    if (running != null) {
      process = null;
      running.destroyForcibly().onExit().join();
    }
  }

  /** Returns whether the process ended although {@link #kill} was not called. */
  public boolean hasCrashed() {
    Process running = process;
    return running != null && !running.isAlive();
  }

  public boolean hasPid(long pid) {
    Process running = process;
    return running != null && running.pid() == pid;
  }

  public void pause() throws IOException, InterruptedException {
    sendSignal("STOP");
  }

  public void resume() throws IOException, InterruptedException {
    sendSignal("CONT");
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
