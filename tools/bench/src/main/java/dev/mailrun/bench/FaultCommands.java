package dev.mailrun.bench;

import dev.mailrun.bench.model.Findings;
import java.io.IOException;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/** Executes the commands of {@link FaultOptions} beside the load, and checks that they succeed. */
final class FaultCommands {
  private static final int NO_EXIT_CODE = -1;

  private final FaultOptions options;
  private final Findings findings;
  private final Map<Process, String> commandsByProcess = new LinkedHashMap<>();

  FaultCommands(FaultOptions options, Findings findings) {
    this.options = options;
    this.findings = findings;
  }

  /** Starts the command of {@code second} of the measured phase, and does not wait for it. */
  void startDueCommand(int second) {
    String command = options.findCommand(second);
    if (command == null) {
      return;
    }
    try {
      // The standard output is the report's.
      Process process =
          new ProcessBuilder("sh", "-c", command)
              .redirectOutput(ProcessBuilder.Redirect.DISCARD)
              .redirectError(ProcessBuilder.Redirect.INHERIT)
              .start();
      commandsByProcess.put(process, command);
    } catch (IOException e) {
      findings.addIncompleteCheck("the fault", "'" + command + "' did not start: " + e);
    }
  }

  /** A failed command makes the benchmark incomplete, since its parts would be mislabelled. */
  void checkExitCodes(Duration timeout) {
    commandsByProcess.forEach(
        (process, command) -> {
          CompletableFuture<Integer> exit = process.onExit().thenApply(Process::exitValue);
          int exitCode =
              exit.completeOnTimeout(NO_EXIT_CODE, timeout.toMillis(), TimeUnit.MILLISECONDS)
                  .join();
          if (exitCode != 0) {
            List<ProcessHandle> descendants = process.descendants().toList();
            process.destroy();
            descendants.forEach(ProcessHandle::destroy);
            String outcome = exitCode == NO_EXIT_CODE ? "timed out" : "exited with " + exitCode;
            findings.addIncompleteCheck("the fault", "'" + command + "' " + outcome);
          }
        });
  }
}
