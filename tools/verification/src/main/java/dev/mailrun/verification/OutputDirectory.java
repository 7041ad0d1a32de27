package dev.mailrun.verification;

import dev.mailrun.verification.workload.Launcher;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import picocli.CommandLine.Option;

/** The directory of one verification: its trace, logs and, for a local cluster, data. */
final class OutputDirectory {
  @Option(
      names = "--output-dir",
      required = true,
      paramLabel = "DIR",
      description = "Holds the trace and the logs of one verification.")
  private Path directory = Path.of("");

  Path getPath() {
    return directory.toAbsolutePath();
  }

  OutputDirectory resolve(String name) {
    var subdirectory = new OutputDirectory();
    subdirectory.directory = directory.resolve(name);
    return subdirectory;
  }

  Path getTraceDirectory() {
    return getPath().resolve("trace");
  }

  /** Refuses a used directory, because the checker would mix two workloads. */
  Launcher createLauncher() throws IOException {
    String executable = System.getProperty("mailrun.launcher");
    if (executable == null) {
      throw new IllegalArgumentException("This command must be started through bin/mailrun");
    }
    if (Files.exists(getTraceDirectory())) {
      throw new IllegalArgumentException("--output-dir " + directory + " already holds a trace");
    }
    Files.createDirectories(getTraceDirectory());
    return new Launcher(Path.of(executable), Files.createDirectories(getPath().resolve("logs")));
  }
}
