package dev.mailrun.cli.process;

import dev.mailrun.cli.client.Polling;
import dev.mailrun.cli.common.CommandException;
import dev.mailrun.cli.common.ExitCode;
import dev.mailrun.storage.directory.ConfirmationRequest;
import dev.mailrun.storage.directory.ConfirmationRequest.State;
import dev.mailrun.storage.directory.DataDirectory;
import dev.mailrun.storage.disk.Disk;
import dev.mailrun.storage.disk.LockFile;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** {@code mailrun confirm-disk}. */
@Command(
    description = "Confirm that a node's rebooted or copied directory is its latest state.",
    footer =
        "%nA running node then counts toward a majority at once, and a stopped one from its next"
            + " start. Never confirm a backup or a volume snapshot after which the node has run:"
            + " acknowledged sends would be lost.")
public final class ConfirmDiskCommand implements Callable<Integer> {
  private static final Duration ANSWER_TIMEOUT = Duration.ofSeconds(15);
  private static final Duration POLL_INTERVAL = Duration.ofMillis(50);

  @Spec private CommandSpec spec = CommandSpec.create();

  @Option(
      names = "--data-dir",
      required = true,
      paramLabel = "DIR",
      description = "The node may be running or stopped.")
  private Path dataDirectory = Path.of("");

  @Override
  public Integer call() throws IOException, InterruptedException {
    Disk disk = StoppedDirectory.openDisk(dataDirectory);
    boolean isRunning = LockFile.isLocked(disk);
    if (isRunning) {
      confirmRunningNode(new ConfirmationRequest(disk));
    } else {
      StoppedDirectory.editDirectory(dataDirectory, DataDirectory::confirmIntact);
    }
    spec.commandLine()
        .getOut()
        .printf(
            "%s counts as current %s.%n",
            dataDirectory, isRunning ? "from now on" : "at the node's next start")
        .flush();
    return ExitCode.OK;
  }

  private void confirmRunningNode(ConfirmationRequest request)
      throws IOException, InterruptedException {
    request.submit();
    try {
      if (!Polling.waitUntil(
          ANSWER_TIMEOUT,
          POLL_INTERVAL,
          () -> request.hasState(State.ACCEPTED) || request.hasState(State.REFUSED))) {
        throw new CommandException(
            ExitCode.UNAVAILABLE,
            "The process that has locked %s did not answer. Stop it, and repeat the command"
                .formatted(dataDirectory));
      }
      if (request.hasState(State.REFUSED)) {
        throw new CommandException(
            ExitCode.FAILED,
            "%s is known to have lost data; see 'mailrun cluster status'".formatted(dataDirectory));
      }
    } finally {
      request.delete();
    }
  }
}
