package dev.mailrun.verification.workload;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/**
 * Creates processes of the {@code mailrun} command.
 *
 * @param executable the path of {@code bin/mailrun}
 * @param logDirectory gets one log file per process name
 */
public record Launcher(Path executable, Path logDirectory) {
  /** Returns a process that has not been started. */
  public ManagedProcess createProcess(String name, List<String> arguments) {
    var command = new ArrayList<>(List.of(executable.toString()));
    command.addAll(arguments);
    return new ManagedProcess(name, command, logDirectory.resolve(name + ".log"));
  }
}
