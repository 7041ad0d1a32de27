package dev.mailrun.storage.wal;

/**
 * Settings of the write-ahead log. They may change between restarts.
 *
 * @param segmentBytes the size of a segment file; a larger batch gets a segment of its own size
 * @param maxSpareSegments how many released segments are kept for reuse
 */
public record WalSettings(int segmentBytes, int maxSpareSegments) {
  public static final WalSettings DEFAULT = new WalSettings(32 << 20, 12);

  public WalSettings {
    if (segmentBytes <= WalSegment.HEADER_BYTES || maxSpareSegments < 1) {
      throw new IllegalArgumentException(
          "segmentBytes=%d must exceed %d and maxSpareSegments=%d must be positive"
              .formatted(segmentBytes, WalSegment.HEADER_BYTES, maxSpareSegments));
    }
  }
}
