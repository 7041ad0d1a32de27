package dev.mailrun.engine.item;

/**
 * How much of a run lives in its record. Replicas must store equal rows, so the values are part of
 * the state machine version. See journal/run-record.md for the measurements behind the defaults.
 *
 * @param valueBytes the largest payload or history entry that is never stored in PAYLOADS
 * @param largePayloadBytes the total size of a run's larger payloads that are inline too. One
 *     payload may take half of it.
 * @param listBytes the total size of the inline events, without large payloads, and of the inline
 *     history entries
 * @param nameCount the number of inline name queues
 */
public record InlineLimits(
    int valueBytes, int largePayloadBytes, int listBytes, int nameCount, SealLimits seal) {
  public static final InlineLimits DEFAULT =
      new InlineLimits(512, 8192, 3072, 8, SealLimits.DEFAULT);

  /** Returns the size that the payloads, events and history entries in a record can reach. */
  public int getMaxItemBytes() {
    return largePayloadBytes
        + getSealedListBytes(RunItems.Kind.EVENT, true)
        + getSealedListBytes(RunItems.Kind.HISTORY_ENTRY, true);
  }

  /** Returns the size of the largest payload that can be inline. */
  int getMaxInlineValueBytes() {
    return Math.max(valueBytes, largePayloadBytes / 2);
  }

  /**
   * Returns what replaces {@code listBytes} in a sealed record, where all payloads count. In format
   * 3 events get more, because rewriting a backlog of a few dozen costs less than their three keys
   * each.
   */
  int getSealedListBytes(RunItems.Kind kind, boolean hasJoinedFormat) {
    int blockCount = kind == RunItems.Kind.EVENT && hasJoinedFormat ? 16 : 3;
    return listBytes + blockCount * seal.blockBytes() + getMaxInlineValueBytes();
  }
}
