package dev.mailrun.cli.common;

/** The exit statuses of the commands. */
public final class ExitCode {
  public static final int OK = 0;

  /** The request was refused, or the command failed. */
  public static final int FAILED = 1;

  public static final int USAGE = 2;

  /** The request had no effect, and may succeed later. */
  public static final int UNAVAILABLE = 3;

  /** The request may or may not have taken effect. */
  public static final int OUTCOME_UNKNOWN = 4;

  private ExitCode() {}
}
