package dev.mailrun.verification;

import picocli.CommandLine.Command;

/** {@code mailrun verify}. */
@Command(
    description = "Record what clients and handlers see under faults, and check every promise.",
    subcommands = {
      FaultsCommand.class,
      RecordCommand.class,
      CheckCommand.class,
      RecordingWorkerCommand.class
    })
public final class VerifyCommand {}
