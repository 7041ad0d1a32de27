package dev.mailrun.engine.query;

import dev.mailrun.engine.index.DueIndex;
import dev.mailrun.engine.item.RunKeys;
import dev.mailrun.engine.store.KeyValueReader;
import dev.mailrun.protocol.ListRuns;
import dev.mailrun.protocol.Slots;
import org.jspecify.annotations.Nullable;

/** One page of the runs whose wait for an event or a child is open after its deadline. */
record OverdueListing(ListRuns filter, ScanBudget budget, RunPage page) {
  /**
   * Returns the start key of the next page, or null at the end of the TIMERS {@code keys}. That key
   * never has the ID of a run outside the filter's prefix.
   */
  byte @Nullable [] fillPage(KeyValueReader.Cursor keys, byte[] startKey) {
    int slot = RunKeys.decodeSlot(startKey);
    boolean valid = keys.seek(startKey);
    while (valid) {
      DueIndex.Entry entry = DueIndex.decodeKey(keys.getKey());
      boolean hasPrefix = entry.runId().startsWith(filter.getPrefix());
      if (page.isFull() && (hasPrefix || entry.slot() > slot)) {
        return hasPrefix ? keys.getKey() : Slots.encodeKeyPrefix(entry.slot());
      }
      slot = entry.slot();
      if (entry.dueTime() > filter.getOverdueAt()) {
        budget.chargeSeek();
        valid = keys.seek(Slots.encodeKeyPrefix(slot + 1));
        continue;
      }
      if (hasPrefix) {
        page.addIfMatching(entry.runId());
      } else {
        budget.chargeNext();
      }
      valid = keys.next();
    }
    return null;
  }
}
