package dev.mailrun.cli.common;

/** A failure that is reported as one line and an {@link ExitCode}. */
public class CommandException extends RuntimeException {
  private static final long serialVersionUID = 1;

  private final int exitCode;

  public CommandException(String message) {
    this(ExitCode.FAILED, message);
  }

  public CommandException(int exitCode, String message) {
    super(message);
    this.exitCode = exitCode;
  }

  public int getExitCode() {
    return exitCode;
  }
}
