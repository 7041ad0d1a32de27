package dev.mailrun.verification;

import dev.mailrun.verification.check.HistoryChecker;
import dev.mailrun.verification.trace.Fault;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** {@code mailrun verify check}. */
@Command(
    name = "check",
    sortOptions = false,
    description = "Check a recorded trace against every promise. Exits with 1 on a violation.")
final class CheckCommand implements Callable<Integer> {
  @Spec private CommandSpec spec = CommandSpec.create();
  @Mixin private OutputDirectory directory = new OutputDirectory();

  @Option(
      names = "--fault-log",
      paramLabel = "FILE",
      description = "Enforce the time limits, given these faults. The file may be empty.")
  private @Nullable Path faultLog;

  @Option(
      names = "--clock-tolerance",
      paramLabel = "DURATION",
      description = "The largest offset between the recorder's and the nodes' clocks. Default: 0.")
  private Duration clockTolerance = Duration.ZERO;

  @Option(names = "--run", paramLabel = "RUN_ID", description = "Only print this run's records.")
  private @Nullable String runId;

  @Override
  public Integer call() throws IOException {
    PrintWriter output = spec.commandLine().getOut();
    Path trace = directory.getTraceDirectory();
    if (runId != null) {
      HistoryChecker.printRun(trace, runId, output);
      return 0;
    }
    List<Fault> faults = faultLog == null ? List.of() : Fault.readLog(faultLog);
    var settings = new HistoryChecker.Settings(clockTolerance, faults, faultLog != null);
    return HistoryChecker.checkTrace(trace, settings, output).hasViolations() ? 1 : 0;
  }
}
