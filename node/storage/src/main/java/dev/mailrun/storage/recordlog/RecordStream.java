package dev.mailrun.storage.recordlog;

import dev.mailrun.engine.store.Table;

/**
 * The kinds of records that get segments of their own. The records of a segment then become
 * obsolete at about the same rate, and the page cache keeps or drops them together. No file depends
 * on the stream of a record.
 */
enum RecordStream {
  /** Runs that this node has changed. It reads each once, for the next change. */
  LED_RUNS,
  /** Runs that a follower stores. It reads them only if it becomes the leader. */
  FOLLOWED_RUNS,
  /** Runs that have outlived a segment. */
  IDLE_RUNS,
  /** Items, which outlive many versions of their run. */
  ITEMS;

  /** Returns {@code runStream} for a record of RUNS, and otherwise {@link #ITEMS}. */
  static RecordStream forTable(Table table, RecordStream runStream) {
    return table == Table.RUNS ? runStream : ITEMS;
  }
}
