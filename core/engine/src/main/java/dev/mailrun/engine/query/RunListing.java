package dev.mailrun.engine.query;

import dev.mailrun.engine.index.DueIndex;
import dev.mailrun.engine.index.ListingIndex;
import dev.mailrun.engine.item.RunKeys;
import dev.mailrun.engine.record.Run;
import dev.mailrun.engine.store.KeyValueReader;
import dev.mailrun.engine.time.Millis;
import dev.mailrun.engine.time.PartitionClock;
import dev.mailrun.protocol.Limits;
import dev.mailrun.protocol.ListRuns;
import dev.mailrun.protocol.QueryResult;
import dev.mailrun.protocol.RunDescription;
import dev.mailrun.protocol.Slots;
import java.util.Arrays;
import java.util.PriorityQueue;
import org.jspecify.annotations.Nullable;

/**
 * One page of runs, ordered by slot, workflow, start time and run ID. LISTING groups a slot's keys
 * by status, which changes between pages, so the groups are merged: a run keeps its position, and
 * is neither repeated nor omitted. Each key range that the filter excludes is skipped with a seek.
 */
final class RunListing {
  /** Replaces the status in a cursor, which tells it from one in an obsolete order. */
  private static final int CURSOR_STATUS = 0;

  private final KeyValueReader store;
  private final ListRuns filter;
  private final PartitionClock clock;
  private final QueryResult.Builder page;

  private long pageBytes;
  private int seekCount;

  RunListing(
      KeyValueReader store, ListRuns filter, PartitionClock clock, QueryResult.Builder page) {
    this.store = store;
    this.filter = filter;
    this.clock = clock;

    this.page = page;
  }

  /** Returns the start key of the next page, or null at the end of {@code keys}. */
  byte @Nullable [] fillPage(KeyValueReader.Cursor keys, byte[] startKey) {
    byte[] position = startKey;
    while (!isPageFull()) {
      int slot = RunKeys.decodeSlot(position);

      // Holds the next key of each status in the slot.
      var heads = new PriorityQueue<byte[]>(ListingIndex::compareAfterStatus);
      findHeads(keys, position, heads);
      while (!heads.isEmpty()) {
        byte[] key = heads.remove();
        if (isPageFull()) {
          return ListingIndex.insertStatus(ListingIndex.removeStatus(key), CURSOR_STATUS);
        }
        if (seekInSlot(keys, visitKey(key))
            && ListingIndex.decodeStatus(keys.getKey()) == ListingIndex.decodeStatus(key)) {
          heads.add(keys.getKey());
        }
      }
      if (!keys.seek(Slots.encodeKeyPrefix(slot + 1))) {
        return null;
      }
      position = Slots.encodeKeyPrefix(RunKeys.decodeSlot(keys.getKey()));
    }
    return position;
  }

  private boolean isPageFull() {
    return page.getRunsCount() == RunQueries.getPageSize(filter.getLimit())
        || pageBytes >= Limits.PAGE_BYTES
        || seekCount >= ListingHandler.MAX_STORE_OPERATIONS;
  }

  /** Adds the first key at or after {@code position} in its slot, for each status of the filter. */
  private void findHeads(KeyValueReader.Cursor keys, byte[] position, PriorityQueue<byte[]> heads) {
    byte[] dueKey = ListingIndex.removeStatus(position);
    int status = Math.max(filter.getStatusValue(), 1);
    int lastStatus = filter.getStatusValue() == 0 ? Byte.MAX_VALUE : filter.getStatusValue();
    while (status <= lastStatus && seekInSlot(keys, ListingIndex.insertStatus(dueKey, status))) {
      byte[] key = keys.getKey();
      if (ListingIndex.decodeStatus(key) == status) {
        heads.add(key);
      }
      status = Math.max(status + 1, ListingIndex.decodeStatus(key));
    }
  }

  private boolean seekInSlot(KeyValueReader.Cursor keys, byte[] seekKey) {
    seekCount++;
    return keys.seek(seekKey) && RunKeys.decodeSlot(keys.getKey()) == RunKeys.decodeSlot(seekKey);
  }

  /** Lists the run of {@code key} if it matches, and returns a greater key that skips no match. */
  private byte[] visitKey(byte[] key) {
    DueIndex.Entry entry = DueIndex.decodeKey(ListingIndex.removeStatus(key));
    byte[] seekKey = findNextCandidate(key, entry);
    if (seekKey != null) {
      return seekKey;
    }
    Run run = ListingHandler.readRun(store, RunKeys.encodeRunKey(entry.runId()));
    clock.adjustCopy(run.record);
    RunDescription description = RunQueries.describeRun(run, false).build();
    page.addRuns(description);
    pageBytes += description.getSerializedSize();
    return Arrays.copyOf(key, key.length + 1);
  }

  /** Returns null if {@code key} matches, and otherwise a greater key that skips no match. */
  private byte @Nullable [] findNextCandidate(byte[] key, DueIndex.Entry entry) {
    int slot = entry.slot();
    int status = ListingIndex.decodeStatus(key);
    if (!filter.getWorkflow().isEmpty() && !entry.workflow().equals(filter.getWorkflow())) {
      byte[] prefix =
          ListingIndex.insertStatus(DueIndex.encodePrefix(slot, filter.getWorkflow()), status);
      return Arrays.compareUnsigned(key, prefix) < 0
          ? prefix
          : ListingIndex.insertStatus(Slots.encodeKeyPrefix(slot), status + 1);
    }
    long seekTime;
    if (filter.hasStartedAfter() && entry.dueTime() <= filter.getStartedAfter()) {
      seekTime = Millis.addSaturated(filter.getStartedAfter(), 1);
    } else if (filter.hasStartedBefore() && entry.dueTime() >= filter.getStartedBefore()) {
      seekTime = Long.MAX_VALUE;
    } else {
      return null;
    }
    return ListingIndex.insertStatus(
        DueIndex.encodeSeekKey(slot, entry.workflow(), seekTime), status);
  }
}
