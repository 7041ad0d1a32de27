package dev.mailrun.raft;

import java.util.List;

/**
 * A replica's log, supplied by the host. Writes are visible at once and become durable in order,
 * together with those of {@link RaftHost#saveHardState}. The host may discard a prefix of applied
 * entries at any time between calls into the {@link RaftNode}.
 */
public interface RaftLog {
  /** Returns the index that precedes the first retained entry; 0 for an empty replica. */
  long getBaseIndex();

  /** Returns the index of the last entry, or the base index if no entry is retained. */
  long getLastIndex();

  /** Returns the term at an index from the base index to the last index, without I/O. */
  long getTerm(long index);

  /**
   * Returns consecutive entries from {@code fromIndex}, of at most {@code maxBytes} unless the
   * first alone is larger. The list must not change later. It is empty if the first entry is not in
   * memory; the host then loads it and calls {@link RaftNode#flush} again.
   */
  List<Entry> getEntries(long fromIndex, int maxBytes);

  /** Appends the entry that follows the last index. */
  void append(Entry entry);

  /** Removes the entries from {@code fromIndex} on. An append at that index always follows. */
  void truncate(long fromIndex);
}
