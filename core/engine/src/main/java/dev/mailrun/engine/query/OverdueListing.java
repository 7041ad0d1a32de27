package dev.mailrun.engine.query;

import dev.mailrun.engine.index.DueIndex;
import dev.mailrun.engine.item.RunKeys;
import dev.mailrun.engine.record.Run;
import dev.mailrun.engine.store.KeyValueReader;
import dev.mailrun.engine.time.PartitionClock;
import dev.mailrun.protocol.Limits;
import dev.mailrun.protocol.ListRuns;
import dev.mailrun.protocol.QueryResult;
import dev.mailrun.protocol.RunDescription;
import dev.mailrun.protocol.Slots;
import org.jspecify.annotations.Nullable;

/** One page of the runs whose wait for an event or a child is open after its deadline. */
final class OverdueListing {
  private final KeyValueReader store;
  private final ListRuns filter;
  private final PartitionClock clock;
  private final QueryResult.Builder page;
  private long pageBytes;

  OverdueListing(
      KeyValueReader store, ListRuns filter, PartitionClock clock, QueryResult.Builder page) {
    this.store = store;
    this.filter = filter;
    this.clock = clock;
    this.page = page;
  }

  /** Returns the start key of the next page, or null at the end of the TIMERS {@code keys}. */
  byte @Nullable [] fillPage(KeyValueReader.Cursor keys, byte[] startKey) {
    boolean valid = keys.seek(startKey);
    for (int keyCount = 0;
        valid && keyCount < ListingHandler.MAX_STORE_OPERATIONS && !isPageFull();
        keyCount++) {
      DueIndex.Entry entry = DueIndex.decodeKey(keys.getKey());
      if (entry.dueTime() <= filter.getOverdueAt()) {
        addIfMatching(ListingHandler.readRun(store, RunKeys.encodeRunKey(entry.runId())));
        valid = keys.next();
      } else {
        valid = keys.seek(Slots.encodeKeyPrefix(entry.slot() + 1));
      }
    }
    return valid ? keys.getKey() : null;
  }

  private boolean isPageFull() {
    return pageBytes >= Limits.PAGE_BYTES
        || page.getRunsCount() == RunQueries.getPageSize(filter.getLimit());
  }

  private void addIfMatching(Run run) {
    clock.adjustCopy(run.record);
    RunDescription description = RunQueries.describeRun(run, false).build();
    if (PartitionClock.toIndexTime(run.record, run.getDeadline()) <= filter.getOverdueAt()
        && description.getOpenWait().getNamesCount() > 0
        && (filter.getStatusValue() == 0 || description.getStatus() == filter.getStatus())
        && (filter.getWorkflow().isEmpty()
            || description.getWorkflow().equals(filter.getWorkflow()))
        && (!filter.hasStartedAfter() || description.getStartedAt() > filter.getStartedAfter())
        && (!filter.hasStartedBefore() || description.getStartedAt() < filter.getStartedBefore())) {
      page.addRuns(description);
      pageBytes += description.getSerializedSize();
    }
  }
}
