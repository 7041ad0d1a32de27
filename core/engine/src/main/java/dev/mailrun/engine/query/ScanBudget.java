package dev.mailrun.engine.query;

/**
 * Bounds the work of one page of runs, which delays the node's other scans. Its unit is a step to
 * the next index key, and the other costs are relative to that.
 */
final class ScanBudget {
  private static final int SEEK_COST = 16;

  /** Lets a page have its maximum size of 1,000 runs. */
  private static final int READ_COST = 32;

  private static final int BYTES_PER_UNIT = 256;

  private long remainingUnits = (long) ListingHandler.MAX_STORE_OPERATIONS * SEEK_COST;

  void chargeNext() {
    remainingUnits--;
  }

  void chargeSeek() {
    remainingUnits -= SEEK_COST;
  }

  /**
   * Takes the blocks that a cursor has read from the archive, each of which may wait for a disk.
   */
  void chargeBlockReads(long readCount) {
    remainingUnits -= READ_COST * readCount;
  }

  void chargeRead(int sizeBytes) {
    remainingUnits -= READ_COST + sizeBytes / BYTES_PER_UNIT;
  }

  boolean isExhausted() {
    return remainingUnits <= 0;
  }
}
