package dev.mailrun.engine.query;

import dev.mailrun.engine.index.DueIndex;
import dev.mailrun.engine.store.KeyValueReader;
import dev.mailrun.protocol.ListRuns;
import dev.mailrun.protocol.Slots;
import org.jspecify.annotations.Nullable;

/** One page of the runs whose wait for an event or a child is open after its deadline. */
record OverdueListing(ListRuns filter, ScanBudget budget, RunPage page) {
  /** Returns the start key of the next page, or null at the end of the TIMERS {@code keys}. */
  byte @Nullable [] fillPage(KeyValueReader.Cursor keys, byte[] startKey) {
    boolean valid = keys.seek(startKey);
    while (valid && !page.isFull()) {
      DueIndex.Entry entry = DueIndex.decodeKey(keys.getKey());
      if (entry.dueTime() <= filter.getOverdueAt()) {
        page.addIfMatching(entry.runId());
        valid = keys.next();
      } else {
        budget.chargeSeek();
        valid = keys.seek(Slots.encodeKeyPrefix(entry.slot() + 1));
      }
    }
    return valid ? keys.getKey() : null;
  }
}
