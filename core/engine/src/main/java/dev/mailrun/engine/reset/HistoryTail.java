package dev.mailrun.engine.reset;

import dev.mailrun.engine.block.BlockGroups;
import dev.mailrun.engine.history.BackwardReader;
import dev.mailrun.engine.history.History;
import dev.mailrun.protocol.HistoryEntry;
import java.util.ArrayList;
import java.util.List;

/** The end of a history without an open entry, which is read as far back as a reset needs it. */
final class HistoryTail {
  /** These limits bound the time for which a reset occupies its partition. */
  static final int MAX_ITEM_COUNT = 10_000;

  private static final int MAX_BYTES = 16 << 20;

  private final BackwardReader reader;
  private final int length;

  /** By descending position. */
  private final List<HistoryEntry> entries = new ArrayList<>();

  private long itemCount;
  private long sizeBytes;

  HistoryTail(History history) {
    this.reader = new BackwardReader(history);
    this.length = history.getLength();
  }

  int getLength() {
    return length;
  }

  /** Returns the entry with its payloads, or an empty one outside the history. */
  HistoryEntry getEntry(int position) throws Refusal {
    if (position < 0 || position >= length) {
      return HistoryEntry.getDefaultInstance();
    }
    while (entries.size() < length - position) {
      if (itemCount > MAX_ITEM_COUNT || sizeBytes > MAX_BYTES) {
        throw new Refusal(
            "A reset reads at most %d entries and events, and %d bytes, which end at position %d"
                .formatted(MAX_ITEM_COUNT, MAX_BYTES, length - entries.size()));
      }
      HistoryEntry entry = reader.getEntry(length - 1 - entries.size());
      entries.add(entry);
      itemCount += Math.max(BlockGroups.getEvents(entry).size(), 1);
      sizeBytes += entry.getSerializedSize();
    }
    return entries.get(length - 1 - position);
  }

  List<HistoryEntry> listEntriesFrom(int position) throws Refusal {
    getEntry(position);
    return List.copyOf(entries.subList(0, length - position).reversed());
  }
}
