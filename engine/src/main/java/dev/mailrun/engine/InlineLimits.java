package dev.mailrun.engine;

/**
 * How much of a run lives in its record. The values affect only the layout of new data. See
 * journal/run-record.md for the measurements behind the defaults.
 *
 * @param valueBytes the largest payload or history entry that is not stored in PAYLOADS
 * @param listBytes the total size of the inline events, and of the inline history entries
 * @param nameCount the number of inline name queues
 */
record InlineLimits(int valueBytes, int listBytes, int nameCount) {
  static final InlineLimits DEFAULT = new InlineLimits(512, 3072, 8);
}
