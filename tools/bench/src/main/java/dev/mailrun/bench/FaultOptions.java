package dev.mailrun.bench;

import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options of one fault during the measured phase, such as the loss and return of a zone. */
final class FaultOptions {
  /** The time from the start of the fault that the report shows separately. */
  private static final Duration FAILOVER_DURATION = Duration.ofSeconds(10);

  @Option(
      names = "--fault-at",
      paramLabel = "TIME",
      description =
          "The start of a fault, from the start of the measured phase. The report then has the"
              + " rows beforeFault, failover, duringFault and afterFault.")
  @Nullable Duration startOffset;

  @Option(
      names = "--fault-duration",
      paramLabel = "TIME",
      description = "How long it lasts; over 10s (default: 60s).")
  Duration duration = Duration.ofSeconds(60);

  @Option(
      names = "--fault-command",
      paramLabel = "COMMAND",
      description = "A shell command that starts the fault (default: none).")
  @Nullable String startCommand;

  @Option(
      names = "--recovery-command",
      paramLabel = "COMMAND",
      description = "A shell command that ends it (default: none).")
  @Nullable String endCommand;

  void validate(Duration measuredDuration) {
    if (startOffset == null) {
      if (startCommand != null || endCommand != null) {
        throw new IllegalArgumentException(
            "--fault-command and --recovery-command require --fault-at");
      }
      return;
    }
    long measuredSeconds = measuredDuration.toSeconds();
    LoadOptions.requireRange("--fault-at in seconds", startOffset.toSeconds(), 1, measuredSeconds);
    if (duration.toSeconds() <= FAILOVER_DURATION.toSeconds()
        || duration.toSeconds() >= measuredSeconds - startOffset.toSeconds()) {
      throw new IllegalArgumentException(
          "--fault-duration is %d s; it must exceed %d s, and end before --duration of %d s"
              .formatted(duration.toSeconds(), FAILOVER_DURATION.toSeconds(), measuredSeconds));
    }
  }

  /** Returns the ends of all parts but the last, or an empty list if there is no fault. */
  List<Duration> listSplitOffsets() {
    return startOffset == null
        ? List.of()
        : List.of(startOffset, startOffset.plus(FAILOVER_DURATION), startOffset.plus(duration));
  }

  /** Returns the command that is due at {@code second} of the measured phase, if there is one. */
  @Nullable String findCommand(int second) {
    if (startOffset == null) {
      return null;
    }
    if (second == startOffset.toSeconds()) {
      return startCommand;
    }
    return second == startOffset.plus(duration).toSeconds() ? endCommand : null;
  }
}
