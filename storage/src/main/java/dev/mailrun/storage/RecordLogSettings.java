package dev.mailrun.storage;

/**
 * The limits of a {@link RecordLogStore}. A record that exceeds one goes to the ordered store.
 *
 * @param enabled if false, an existing log is drained into the ordered store, and then removed
 * @param segmentBytes the size at which a segment is sealed
 * @param maxSegmentCount the file descriptors that the log may use
 * @param maxRecordCount limits the index, which takes 32 to 64 bytes for each record as it grows
 */
public record RecordLogSettings(
    boolean enabled, int segmentBytes, int maxSegmentCount, int maxRecordCount) {
  public static RecordLogSettings createDefault(boolean enabled, int maxSegmentCount) {
    return new RecordLogSettings(enabled, 32 << 20, maxSegmentCount, 24_000_000);
  }
}
