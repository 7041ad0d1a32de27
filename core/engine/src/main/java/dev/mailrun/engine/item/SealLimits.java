package dev.mailrun.engine.item;

/**
 * When the older part of a run leaves its record. The values are part of the state machine version.
 * See journal/sealed-history.md for the measurements behind the defaults.
 *
 * @param blockBytes the size of the unsealed history, with its events, at which a block is due
 * @param minEntryCount the fewest entries for which a block is due
 * @param groupBytes the uncompressed size at which a group of blocks leaves the record
 * @param pageEventCount the number of events in a page
 * @param fingerprintCount the number of paged events whose reference IDs the record can rule out
 */
public record SealLimits(
    int blockBytes, int minEntryCount, int groupBytes, int pageEventCount, int fingerprintCount) {
  public static final SealLimits DEFAULT = new SealLimits(2048, 4, 18 << 10, 16, 1024);

  /** Returns the number of entries for which a block is due at any size. */
  public int getDueEntryCount() {
    return 8 * minEntryCount;
  }

  /** Returns the compressed size at which a group leaves a record of format 2. */
  public int getCompressedGroupBytes() {
    return groupBytes * 4 / 9;
  }

  /** Returns the number of paged events without a REFERENCE key. It must fit 16 bits. */
  public int getMaxFingerprintCount() {
    return 32 * fingerprintCount;
  }

  /** Returns the number of entries that ends a block. */
  public int getMaxEntryCount() {
    return 64 * minEntryCount;
  }

  /** Returns the size that ends a block. A larger payload is never copied into one. */
  public int getMaxBlockBytes() {
    return 24 * blockBytes;
  }

  /** Returns the number of events in a batch of a backlog. */
  public int getBatchEventCount() {
    return Math.min(4, pageEventCount);
  }

  /** Returns the size from which unread events are worth a batch. */
  public int getMinBacklogBytes() {
    return 2 * blockBytes;
  }

  /** Returns the number of events of a backlog that need no REFERENCE key. */
  public int getBacklogFingerprintCount() {
    return fingerprintCount / 4;
  }

  /** Returns the most events, and the most history entries, in a record of format 2. */
  public int getMaxInlineItemCount() {
    return getDueEntryCount() + 2 * pageEventCount;
  }
}
