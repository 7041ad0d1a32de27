package dev.mailrun.examples;

/**
 * The totals of {@link TrackingWorkflow}.
 *
 * @param lastSequence the sequence number of the last event that was read
 * @param checksum the sum of the CRC-32C values of the scans' payloads
 */
public record TrackingResult(long scanCount, long batchCount, long lastSequence, long checksum) {
  TrackingResult add(TrackingWorkflow.Batch batch) {
    return new TrackingResult(
        scanCount + batch.scanCount(),
        batchCount + 1,
        batch.lastSequence(),
        checksum + batch.checksum());
  }
}
