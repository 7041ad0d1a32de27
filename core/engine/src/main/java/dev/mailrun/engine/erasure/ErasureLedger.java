package dev.mailrun.engine.erasure;

import dev.mailrun.engine.format.PartitionMetadata;
import dev.mailrun.engine.store.ErasureMark;
import dev.mailrun.engine.store.WriteBatch;
import dev.mailrun.protocol.SlotRange;

/**
 * Marks the checkpoints of a partition that have erasures, so that every replica scrubs its disk.
 */
public final class ErasureLedger {
  private long firstTime;
  private long requiredScrubNumber;

  /** The log time of the first erasure since the last checkpoint, or 0. */
  private long undrainedTime;

  public ErasureLedger(PartitionMetadata stored) {
    firstTime = stored.getFirstErasureTime();
    requiredScrubNumber = stored.getRequiredScrubNumber();
  }

  /** A positive {@code scrubNumber} asks the cluster map for that scrub of all partitions. */
  public void recordErasure(long logTime, long scrubNumber) {
    requiredScrubNumber = Math.max(requiredScrubNumber, scrubNumber);
    firstTime = firstTime == 0 ? logTime : firstTime;
    undrainedTime = undrainedTime == 0 ? logTime : undrainedTime;
  }

  /** Returns the log time of the first erasure, or 0. */
  public long getFirstTime() {
    return firstTime;
  }

  public long getRequiredScrubNumber() {
    return requiredScrubNumber;
  }

  public void drainWrites(WriteBatch batch, SlotRange slots) {
    if (undrainedTime != 0) {
      ErasureMark.addMark(batch, slots.firstSlot(), undrainedTime);
      undrainedTime = 0;
    }
  }
}
