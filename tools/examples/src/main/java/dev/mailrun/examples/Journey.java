package dev.mailrun.examples;

import dev.mailrun.sdk.workflow.TerminalException;
import java.util.List;
import java.util.stream.Stream;

/**
 * The running totals of a {@link JourneyWorkflow}.
 *
 * @param digest the sum of {@link Scan#computeDigest} over the scans
 * @param timings one for each scan whose sender measures its latency
 */
public record Journey(
    long scanCount, long weightGrams, long digest, boolean ended, List<Timing> timings) {
  public static final Journey EMPTY = new Journey(0, 0, 0, false, List.of());

  /** When a scan was sent, and the worker's wall-clock time when its step began. */
  public record Timing(long sentAtMicros, long handledAtMicros) {}

  Journey addScan(long sequence, Scan scan, long handledAtMicros) {
    if (sequence != scanCount + 1) {
      throw new TerminalException("Event " + sequence + " followed scan " + scanCount);
    }
    var timing = new Timing(scan.sentAtMicros(), handledAtMicros);
    return new Journey(
        sequence,
        weightGrams + scan.sumWeightGrams(),
        digest + scan.computeDigest(sequence),
        scan.delivered(),
        scan.sentAtMicros() == 0
            ? timings
            : Stream.concat(timings.stream(), Stream.of(timing)).toList());
  }

  Journey markEnded() {
    return new Journey(scanCount, weightGrams, digest, true, timings);
  }
}
