package dev.mailrun.cli.common;

import java.time.Duration;
import picocli.CommandLine;

/** Configures the parsers of the command line and of configuration files alike. */
public final class Parsers {
  private Parsers() {}

  /** Applies the value syntax that all commands share. */
  public static CommandLine configureParser(CommandLine commandLine) {
    return commandLine
        .setExpandAtFiles(false)
        .setUsageHelpWidth(100)
        .registerConverter(Duration.class, Units::parseDuration);
  }
}
