package dev.mailrun.cli.process;

import dev.mailrun.sidecar.Sidecar;
import picocli.CommandLine.Command;

/** {@code mailrun sidecar}. */
@Command(
    description = "Run the worker of a process in another language.",
    footer =
        "%nThat process starts this command, and configures it through the standard streams."
            + " See docs/reference/sidecar-protocol.md.")
public final class SidecarCommand implements Runnable {
  @Override
  @SuppressWarnings("SystemConsoleNull") // JDK 25 returns null again without a terminal.
  public void run() {
    if (System.console() != null && System.console().isTerminal()) {
      throw new IllegalArgumentException(
          "A sidecar is started by its worker process, such as mailrun.Worker in Python");
    }
    Sidecar.main();
  }
}
