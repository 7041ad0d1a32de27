package dev.mailrun.examples;

import dev.mailrun.sdk.workflow.Received;
import org.jspecify.annotations.Nullable;

/**
 * What the step after one wait of a shipment saw.
 *
 * @param name the event name of the wait
 * @param sequence 0 after a timeout
 * @param referenceId null after a timeout
 * @param payloadChecksum the CRC-32C of the payload; 0 after a timeout
 * @param handledAtMicros the worker's wall-clock time when the step began
 */
public record Milestone(
    String name,
    boolean timedOut,
    long sequence,
    @Nullable String referenceId,
    long payloadChecksum,
    long handledAtMicros) {

  static Milestone ofEvent(Received<byte[]> event) {
    long nowMicros = Measurements.getWallClockMicros();
    return new Milestone(
        event.name(),
        false,
        event.sequence(),
        event.referenceId().value(),
        Measurements.computeChecksum(event.payload()),
        nowMicros);
  }

  static Milestone ofTimeout(String name) {
    return new Milestone(name, true, 0, null, 0, Measurements.getWallClockMicros());
  }
}
