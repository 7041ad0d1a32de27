package dev.mailrun.engine;

import dev.mailrun.engine.store.KeyValueReader;
import dev.mailrun.protocol.Limits;
import dev.mailrun.protocol.ListRuns;
import dev.mailrun.protocol.QueryResult;
import dev.mailrun.protocol.RunDescription;
import dev.mailrun.protocol.Slots;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** One page of runs. It seeks past each key range of LISTING that the filter excludes. */
final class RunListing {
  private final KeyValueReader store;
  private final ListRuns filter;
  private final QueryResult.Builder page;

  RunListing(KeyValueReader store, ListRuns filter, QueryResult.Builder page) {
    this.store = store;
    this.filter = filter;
    this.page = page;
  }

  /** Returns the start key of the next page, or null at the end of {@code keys}. */
  byte @Nullable [] fillPage(KeyValueReader.Cursor keys, byte[] startKey) {
    int pageSize = RunQueries.getPageSize(filter.getLimit());
    long pageBytes = 0;
    boolean valid = keys.seek(startKey);
    for (int operationCount = 0; valid; operationCount++) {
      byte[] key = keys.getKey();
      if (page.getRunsCount() == pageSize
          || pageBytes >= Limits.PAGE_BYTES
          || operationCount == Listings.MAX_STORE_OPERATIONS) {
        return key;
      }
      DueIndex.Entry entry = ListingIndex.decodeEntry(key);
      byte[] seekKey = findNextCandidate(key, entry);
      if (seekKey == null) {
        Run run = Listings.readRun(store, RunKeys.encodeRunKey(entry.runId()));
        RunDescription description = RunQueries.describeRun(run, false).build();
        page.addRuns(description);
        pageBytes += description.getSerializedSize();
      }
      valid = seekKey == null ? keys.next() : keys.seek(seekKey);
    }
    return null;
  }

  /** Returns null if {@code key} matches, and otherwise a greater key that skips no match. */
  private byte @Nullable [] findNextCandidate(byte[] key, DueIndex.Entry entry) {
    int slot = entry.slot();
    int status = ListingIndex.decodeStatus(key);
    int expectedStatus = filter.getStatusValue();
    if (expectedStatus != 0 && status != expectedStatus) {
      return ListingIndex.insertStatus(
          Slots.encodeKeyPrefix(status < expectedStatus ? slot : slot + 1), expectedStatus);
    }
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
