package dev.mailrun.replication.log;

import java.util.Arrays;

/** Maps runs of consecutive log indexes to one value each, in 16 bytes per run. */
final class IndexRuns {
  private static final int MIN_CAPACITY = 8;

  private long[] firstIndexes = new long[MIN_CAPACITY];
  private long[] values = new long[MIN_CAPACITY];
  private int runCount;

  int getRunCount() {
    return runCount;
  }

  long getFirstIndex(int run) {
    return firstIndexes[run];
  }

  long getValue(int run) {
    return values[run];
  }

  /** Returns the run that contains {@code index}, or -1 if all runs start after it. */
  int findRun(long index) {
    if (runCount == 0 || firstIndexes[runCount - 1] <= index) {
      return runCount - 1;
    }
    int found = Arrays.binarySearch(firstIndexes, 0, runCount, index);
    return found >= 0 ? found : -found - 2;
  }

  /** Returns the first run whose value is at least {@code value}. The values must increase. */
  int findRunByValue(long value) {
    int found = Arrays.binarySearch(values, 0, runCount, value);
    return found >= 0 ? found : -found - 1;
  }

  /** Maps all indexes from {@code firstIndex} on to {@code value}. */
  void put(long firstIndex, long value) {
    removeFrom(firstIndex);
    if (runCount > 0 && values[runCount - 1] == value) {
      return;
    }
    if (runCount == values.length) {
      resize(0, 2 * runCount);
    }
    firstIndexes[runCount] = firstIndex;
    values[runCount++] = value;
  }

  /** Removes the runs that start at or after {@code index}. */
  void removeFrom(long index) {
    runCount = findRun(index - 1) + 1;
  }

  /** Removes the runs before the one that contains {@code index}. */
  void removeBefore(long index) {
    int firstRun = findRun(index);
    if (firstRun > 0) {
      runCount -= firstRun;
      resize(firstRun, Math.max(MIN_CAPACITY, 2 * runCount));
    }
  }

  void clear() {
    runCount = 0;
    resize(0, MIN_CAPACITY);
  }

  private void resize(int firstRun, int capacity) {
    firstIndexes = Arrays.copyOfRange(firstIndexes, firstRun, firstRun + capacity);
    values = Arrays.copyOfRange(values, firstRun, firstRun + capacity);
  }
}
