package dev.mailrun.storage;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/** A JVM that runs a test class on a directory, and is killed with SIGKILL on close. */
public record ChildProcess(Process process) implements AutoCloseable {
  private static final String READY_LINE = "ready";

  /** Returns once the child has called {@link #signalReady}. */
  public static ChildProcess start(Class<?> mainClass, Path directory, String... jvmOptions)
      throws IOException {
    List<String> command = new ArrayList<>();
    command.add(Path.of(System.getProperty("java.home"), "bin", "java").toString());
    command.addAll(List.of(jvmOptions));
    command.addAll(
        List.of(
            "--enable-native-access=ALL-UNNAMED",
            "-cp",
            System.getProperty("java.class.path"),
            mainClass.getName(),
            directory.toString()));
    Process process =
        new ProcessBuilder(command).redirectError(ProcessBuilder.Redirect.INHERIT).start();
    if (process.inputReader().lines().noneMatch(READY_LINE::equals)) {
      throw new IllegalStateException(mainClass.getName() + " exited before it was ready");
    }
    return new ChildProcess(process);
  }

  public static void signalReady() {
    System.out.println(READY_LINE);
  }

  public static void waitForParentExit() throws IOException {
    System.in.readAllBytes();
  }

  @Override
  public void close() {
    process.destroyForcibly().onExit().join();
  }
}
