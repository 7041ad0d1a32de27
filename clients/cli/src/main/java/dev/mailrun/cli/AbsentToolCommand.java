package dev.mailrun.cli;

import dev.mailrun.cli.common.CommandException;
import picocli.CommandLine.Command;
import picocli.CommandLine.Unmatched;

/** Stands in for a test tool that the distribution archive omits. */
@Command(hidden = true)
final class AbsentToolCommand implements Runnable {
  @Unmatched
  @SuppressWarnings("UnusedVariable") // Accepts the tool's options.
  private String[] arguments = {};

  @Override
  public void run() {
    throw new CommandException(
        "The distribution archive omits this test tool. Run 'make build' in a source checkout, and use its bin/mailrun");
  }
}
