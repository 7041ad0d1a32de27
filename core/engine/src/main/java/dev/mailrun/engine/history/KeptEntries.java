package dev.mailrun.engine.history;

import com.google.protobuf.ByteString;
import dev.mailrun.engine.block.BlockGroups;
import dev.mailrun.engine.format.RunRecord;
import dev.mailrun.engine.format.SealedState;
import dev.mailrun.engine.format.SealedStateOrBuilder;
import dev.mailrun.engine.item.SealLimits;
import dev.mailrun.protocol.SkippedRanges;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/**
 * Copies, in the record, of the few sealed entries that tasks keep between skipped ranges: those
 * before a loop, and its latest state. With them, the task of a loop reads no block. A missing copy
 * only costs that read.
 */
public final class KeptEntries {
  private final RunRecord.Builder record;
  private final int maxBytes;

  KeptEntries(RunRecord.Builder record, SealLimits limits) {
    this.record = record;
    this.maxBytes = 3 * limits.blockBytes();
  }

  @Nullable ByteString findEntry(int position) {
    SealedStateOrBuilder state = record.getSealedOrBuilder();
    int index = Collections.binarySearch(state.getKeptPositionsList(), position);
    return index < 0 ? null : state.getKeptEntries(index);
  }

  /** Returns whether every kept entry of a closed group, from {@code position} on, has a copy. */
  public boolean hasAllFrom(int position, SkippedRanges skipped) {
    int closedCount = BlockGroups.countClosedEntries(record);
    int searchResult =
        Collections.binarySearch(record.getSealedOrBuilder().getKeptPositionsList(), closedCount);
    int copyCount = searchResult < 0 ? -searchResult - 1 : searchResult;
    return position >= closedCount || skipped.countKeptBefore(closedCount) == copyCount;
  }

  /** Copies the kept {@code entries} of the next block, if all fit and the block has others. */
  public void copyFromBlock(List<EncodedEntry> entries, SkippedRanges skipped) {
    SealedState.Builder state = record.getSealedBuilder();
    int firstPosition = state.getEntryCount();
    List<Integer> positions = new ArrayList<>();
    long sizeBytes = 0;
    for (int index = 0; index < state.getKeptEntriesCount(); index++) {
      sizeBytes += state.getKeptEntries(index).size();
    }
    for (int index = 0; index < entries.size(); index++) {
      if (!skipped.contains(firstPosition + index)) {
        positions.add(firstPosition + index);
        sizeBytes += entries.get(index).getSize();
      }
    }
    if (positions.size() < entries.size() && sizeBytes <= maxBytes) {
      for (int position : positions) {
        state
            .addKeptPositions(position)
            .addKeptEntries(entries.get(position - firstPosition).toByteString());
      }
    }
  }

  /** Removes the copies that have become skipped, which are always the last. */
  public void removeSkipped(SkippedRanges skipped) {
    removeLastWhile(skipped::contains);
  }

  void removeFrom(int firstPosition) {
    removeLastWhile(position -> position >= firstPosition);
  }

  private void removeLastWhile(IntPredicate isRemoved) {
    List<Integer> positions = record.getSealedOrBuilder().getKeptPositionsList();
    int keptCount = positions.size();
    while (keptCount > 0 && isRemoved.test(positions.get(keptCount - 1))) {
      keptCount--;
    }
    if (keptCount < positions.size()) {
      SealedState.Builder state = record.getSealedBuilder();
      List<ByteString> entries = state.getKeptEntriesList();
      state.clearKeptPositions().addAllKeptPositions(positions.subList(0, keptCount));
      state.clearKeptEntries().addAllKeptEntries(entries.subList(0, keptCount));
    }
  }
}
