package dev.mailrun.storage.archive;

import dev.mailrun.protocol.SlotRange;
import java.util.BitSet;

/** A file as part of a store, which may since have deleted some of its slots. It is immutable. */
final class LiveFile {
  final ArchiveFile file;

  /** The file has the writes up to this number. Of two rows with one key, the later one counts. */
  final long sequence;

  /** Whether the file never merges with others. See {@link MergePolicy#isFinalShare}. */
  final boolean isFinal;

  private final BitSet deletedSlots;
  private final double keptRowBytes;

  /** It keeps {@code deletedSlots}, which nobody may change. */
  LiveFile(ArchiveFile file, long sequence, BitSet deletedSlots) {
    this(file, sequence, deletedSlots, false);
  }

  LiveFile(ArchiveFile file, long sequence, BitSet deletedSlots, boolean isFinal) {
    this.isFinal = isFinal;
    this.file = file;
    this.sequence = sequence;
    this.deletedSlots = deletedSlots;
    keptRowBytes = sumRowBytes(SlotRange.ALL);
  }

  byte[] encodeDeletedSlots() {
    return deletedSlots.toByteArray();
  }

  /** Returns this instance if it has no row in {@code slots}. */
  LiveFile withoutSlots(SlotRange slots) {
    if (sumRowBytes(slots) == 0) {
      return this;
    }
    var deleted = (BitSet) deletedSlots.clone();
    deleted.set(slots.firstSlot(), slots.endSlot());
    return new LiveFile(file, sequence, deleted, isFinal);
  }

  LiveFile withFile(ArchiveFile newFile) {
    return new LiveFile(newFile, sequence, deletedSlots, isFinal);
  }

  LiveFile withSequence(long newSequence) {
    return new LiveFile(file, newSequence, deletedSlots, isFinal);
  }

  ArchiveShare describeShare(SlotRange slots) {
    var deleted = new BitSet();
    deleted.set(slots.firstSlot(), slots.endSlot());
    deleted.and(deletedSlots);
    // A share also has the blocks of the deleted slots.
    double fraction = file.summary.sumRowBytes(slots) / file.summary.sumRowBytes(SlotRange.ALL);
    return new ArchiveShare(
        file.id,
        file.kind == FileKind.HISTORIES,
        Math.round(fraction * (double) file.sizeBytes),
        Math.round(fraction * (double) file.keyCount),
        deleted);
  }

  boolean hasOnlyLiveRows(Horizons horizons) {
    return deletedSlots.isEmpty() && file.summary.getMinTime() > horizons.getMaxTime();
  }

  boolean hasSlot(int slot) {
    return !deletedSlots.get(slot);
  }

  /**
   * Returns the first slot from {@code firstSlot} to before {@code endSlot} with an unexpired row,
   * or -1.
   */
  int findLiveSlot(int firstSlot, int endSlot, Horizons horizons) {
    SlotSummary summary = file.summary;
    int endIndex = summary.findCeiling(endSlot);
    for (int index = summary.findCeiling(firstSlot); index < endIndex; index++) {
      int slot = summary.getSlot(index);
      if (!deletedSlots.get(slot) && summary.getMaxTime(index) > horizons.getTime(slot)) {
        return slot;
      }
    }
    return -1;
  }

  /** Returns the share of the file, with its garbage, that {@code slots} take. */
  long estimateSizeBytes(SlotRange slots) {
    double share = slots.equals(SlotRange.ALL) ? 1 : sumRowBytes(slots) / Math.max(1, keptRowBytes);
    return Math.round(share * (double) file.sizeBytes);
  }

  /** Returns the size after a rewrite, if the times of each slot's rows are evenly spread. */
  long estimateLiveBytes(Horizons horizons) {
    SlotSummary summary = file.summary;
    if (hasOnlyLiveRows(horizons)) {
      return file.sizeBytes;
    }
    double rowBytes = 0;
    double liveRowBytes = 0;
    for (int index = 0; index < summary.getCount(); index++) {
      int slot = summary.getSlot(index);
      long maxTime = summary.getMaxTime(index);
      double liveFraction =
          (double) (maxTime - horizons.getTime(slot))
              / (double) (maxTime - summary.getMinTime(index) + 1);
      rowBytes += summary.getRowBytes(index);
      liveRowBytes +=
          deletedSlots.get(slot) ? 0 : Math.clamp(liveFraction, 0, 1) * summary.getRowBytes(index);
    }
    return Math.round(liveRowBytes / rowBytes * (double) file.sizeBytes);
  }

  private double sumRowBytes(SlotRange slots) {
    SlotSummary summary = file.summary;
    double rowBytes = 0;
    int endIndex = summary.findCeiling(slots.endSlot());
    for (int index = summary.findCeiling(slots.firstSlot()); index < endIndex; index++) {
      rowBytes += deletedSlots.get(summary.getSlot(index)) ? 0 : summary.getRowBytes(index);
    }
    return rowBytes;
  }
}
