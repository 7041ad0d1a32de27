package dev.mailrun.cli.process;

import dev.mailrun.cli.common.ExitCode;
import dev.mailrun.storage.directory.DataDirectory;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** {@code mailrun confirm-disk}. */
@Command(
    description = "Confirm that a stopped node's rebooted or copied directory is its latest state.",
    footer =
        "%nThe node then counts toward a majority from its next start. Never confirm a backup or a"
            + " volume snapshot after which the node has run: acknowledged sends would be lost.")
public final class ConfirmDiskCommand implements Callable<Integer> {
  @Spec private CommandSpec spec = CommandSpec.create();

  @Option(
      names = "--data-dir",
      required = true,
      paramLabel = "DIR",
      description = "The node must be stopped.")
  private Path dataDirectory = Path.of("");

  @Override
  public Integer call() {
    StoppedDirectory.editDirectory(dataDirectory, DataDirectory::confirmIntact);
    spec.commandLine()
        .getOut()
        .printf("%s counts as current at the node's next start.%n", dataDirectory)
        .flush();
    return ExitCode.OK;
  }
}
