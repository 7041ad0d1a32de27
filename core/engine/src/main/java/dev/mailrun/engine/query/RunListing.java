package dev.mailrun.engine.query;

import dev.mailrun.engine.command.LogContext;
import dev.mailrun.engine.index.DueIndex;
import dev.mailrun.engine.index.ListingIndex;
import dev.mailrun.engine.item.RunKeys;
import dev.mailrun.engine.record.Run;
import dev.mailrun.engine.store.KeyValueReader;
import dev.mailrun.engine.time.TimeAdjustment;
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
 *
 * <p>Release 0.1.0 lists a slot in key order, and any of its nodes may get or return a cursor at
 * state machine version 1. So that order applies at version 1, and after it until the end of the
 * slot of such a cursor. A partition that has skipped version 2 marks its own cursors by their
 * status. A cursor in key order has a suffix, by which version 2 recognizes it too.
 */
final class RunListing {
  private static final int MERGED_CURSOR_STATUS = 0;

  /** A key ends with its run ID, and UTF-8 does not use this byte. */
  private static final byte KEY_ORDER_SUFFIX = (byte) 0xff;

  private final KeyValueReader store;
  private final ListRuns filter;
  private final TimeAdjustment times;
  private final LogContext context;
  private final QueryResult.Builder page;

  private long pageBytes;
  private int seekCount;

  RunListing(
      KeyValueReader store, ListRuns filter, TimeAdjustment times, QueryResult.Builder page) {
    this.store = store;
    this.filter = filter;
    this.times = times;
    this.context = times.getContext();
    this.page = page;
  }

  /** Returns the start key of the next page, or null at the end of {@code keys}. */
  byte @Nullable [] fillPage(KeyValueReader.Cursor keys, byte[] startKey) {
    byte[] position = startKey;
    while (!isPageFull()) {
      int slot = RunKeys.decodeSlot(position);
      boolean isMerged = !usesKeyOrder(position);
      // Holds the next key of each status in the slot.
      var heads =
          new PriorityQueue<byte[]>(
              isMerged ? ListingIndex::compareAfterStatus : Arrays::compareUnsigned);
      findHeads(keys, position, isMerged, heads);
      while (!heads.isEmpty()) {
        byte[] key = heads.remove();
        if (isPageFull()) {
          return isMerged ? createMergedCursor(key) : createKeyOrderCursor(keys, key);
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

  private byte[] createMergedCursor(byte[] key) {
    return context.skippedVersion2()
        ? ListingIndex.insertStatus(ListingIndex.removeStatus(key), MERGED_CURSOR_STATUS)
        : key;
  }

  /**
   * Returns a cursor from which a seek, also one of release 0.1.0, finds no key below {@code key}.
   */
  private static byte[] createKeyOrderCursor(KeyValueReader.Cursor keys, byte[] key) {
    int length = key.length;
    // The loop ends at the latest at the status, which is not 0.
    while (key[length - 1] == 0) {
      length--;
    }
    byte[] cursor = Arrays.copyOf(key, length + 1);
    cursor[length - 1]--;
    cursor[length] = KEY_ORDER_SUFFIX;
    // No byte string lies between two keys that differ only by a trailing 0.
    return keys.seek(cursor) && Arrays.equals(keys.getKey(), key) ? cursor : key;
  }

  private boolean usesKeyOrder(byte[] position) {
    return !context.isVersionAtLeast(2)
        || (getCursorStatus(position) != MERGED_CURSOR_STATUS
            && (context.skippedVersion2() || position[position.length - 1] == KEY_ORDER_SUFFIX));
  }

  private static int getCursorStatus(byte[] position) {
    return position.length == RunKeys.SLOT_BYTES
        ? MERGED_CURSOR_STATUS
        : ListingIndex.decodeStatus(position);
  }

  private boolean isPageFull() {
    return page.getRunsCount() == RunQueries.getPageSize(filter.getLimit())
        || pageBytes >= Limits.PAGE_BYTES
        || seekCount >= Listings.MAX_STORE_OPERATIONS;
  }

  /** Adds the first key at or after {@code position} in its slot, for each status of the filter. */
  private void findHeads(
      KeyValueReader.Cursor keys, byte[] position, boolean isMerged, PriorityQueue<byte[]> heads) {
    byte[] dueKey = ListingIndex.removeStatus(position);
    byte[] slotKey = Arrays.copyOf(position, RunKeys.SLOT_BYTES);
    int firstStatus = isMerged ? 0 : getCursorStatus(position);
    int status = Math.max(Math.max(filter.getStatusValue(), 1), firstStatus);
    int lastStatus = filter.getStatusValue() == 0 ? Byte.MAX_VALUE : filter.getStatusValue();
    while (status <= lastStatus
        && seekInSlot(
            keys,
            ListingIndex.insertStatus(
                isMerged || status == firstStatus ? dueKey : slotKey, status))) {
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
    Run run = Listings.readRun(store, RunKeys.encodeRunKey(entry.runId()));
    times.adjustCopy(run.record);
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
      seekTime = LogContext.addSaturated(filter.getStartedAfter(), 1);
    } else if (filter.hasStartedBefore() && entry.dueTime() >= filter.getStartedBefore()) {
      seekTime = Long.MAX_VALUE;
    } else {
      return null;
    }
    return ListingIndex.insertStatus(
        DueIndex.encodeSeekKey(slot, entry.workflow(), seekTime), status);
  }
}
