package dev.mailrun.engine.query;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.protobuf.ByteString;
import dev.mailrun.engine.index.DueIndex;
import dev.mailrun.engine.index.ListingIndex;
import dev.mailrun.engine.item.RunKeys;
import dev.mailrun.engine.label.LabelIndex;
import dev.mailrun.engine.store.KeyValueReader;
import dev.mailrun.engine.store.Table;
import dev.mailrun.engine.time.Millis;
import dev.mailrun.protocol.ListRuns;
import dev.mailrun.protocol.Prefixes;
import dev.mailrun.protocol.RunStatus;
import dev.mailrun.protocol.Slots;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.PriorityQueue;
import org.jspecify.annotations.Nullable;

/**
 * One page of runs from LISTING or LABELS, ordered by slot and then by position: workflow, start
 * time and run ID. Both indexes group their keys by status, which changes between pages, so the
 * groups are merged: a run keeps its position, and is neither repeated nor omitted.
 *
 * <p>The labels of a filter are intersected by seeking each to the position of the previous one, so
 * the cost follows the rarest. Each key range that the filter excludes is skipped with a seek too.
 */
final class RunListing {
  /** Replaces the status in a cursor, which tells it from one in an obsolete order. */
  private static final int CURSOR_STATUS = 0;

  private static final byte[] FIRST_POSITION = {};

  private final ListRuns filter;
  private final KeyReader keys;
  private final ScanBudget budget;
  private final RunPage page;
  private final List<RunStatus> statuses;

  /** The first is the one that a slot has last lacked, and so probably the rarest. */
  private final List<ByteString> labels;

  RunListing(ListRuns filter, KeyValueReader.Cursor cursor, ScanBudget budget, RunPage page) {
    this.filter = filter;
    this.keys = new KeyReader(cursor, selectScopeTable(filter), budget);
    this.budget = budget;
    this.page = page;
    statuses = RunConditions.listStatuses(filter);
    labels = new ArrayList<>(filter.getLabelsList().asByteStringList());
  }

  private static @Nullable Table selectScopeTable(ListRuns filter) {
    if (filter.getLabelsCount() > 0) {
      return Table.ARCHIVED_LABELS;
    }
    return filter.getWorkflow().isEmpty() ? null : Table.ARCHIVED_COMPLETIONS;
  }

  /** Returns the start key of the next page, or null once it has reached {@code endSlot}. */
  byte @Nullable [] fillPage(byte[] startKey, int endSlot) {
    int slot = RunKeys.decodeSlot(startKey);
    byte[] position = removeSlot(ListingIndex.removeStatus(startKey));
    while (slot < endSlot && !statuses.isEmpty()) {
      if (budget.isExhausted()) {
        return encodeCursor(slot, position);
      }
      byte[] nextPosition = hasAllLabels(slot) ? scanSlot(slot, position) : null;
      if (nextPosition != null) {
        return encodeCursor(slot, nextPosition);
      }
      slot = labels.isEmpty() ? keys.findUsedSlot(slot + 1) : slot + 1;
      position = FIRST_POSITION;
    }
    return null;
  }

  private boolean hasAllLabels(int slot) {
    for (int index = 0; index < labels.size(); index++) {
      byte[] prefix = LabelIndex.encodePrefix(slot, labels.get(index));
      if (keys.seekInPrefix(prefix, FIRST_POSITION) == null) {
        Collections.rotate(labels.subList(0, index + 1), 1);
        return false;
      }
    }
    return true;
  }

  /** Returns the bytes before the status, for each key range that a run must be in. */
  private List<byte[]> listPrefixes(int slot) {
    return labels.isEmpty()
        ? List.of(Slots.encodeKeyPrefix(slot))
        : labels.stream().map(label -> LabelIndex.encodePrefix(slot, label)).toList();
  }

  /** Returns the position at which the page became full, or null at the end of the slot. */
  private byte @Nullable [] scanSlot(int slot, byte[] startPosition) {
    var groups =
        new PriorityQueue<StatusGroup>(
            (left, right) -> Arrays.compareUnsigned(left.position, right.position));
    List<byte[]> prefixes = listPrefixes(slot);
    byte[] workflowStart = encodePosition(filter.getWorkflow(), 0);
    boolean precedesWorkflow =
        !filter.getWorkflow().isEmpty() && Arrays.compareUnsigned(startPosition, workflowStart) < 0;
    for (RunStatus status : statuses) {
      var group =
          new StatusGroup(prefixes, status, precedesWorkflow ? workflowStart : startPosition);
      if (group.seekRanges()) {
        groups.add(group);
      }
    }
    while (!groups.isEmpty()) {
      StatusGroup group = groups.remove();
      if (!filter.getPrefix().isEmpty() && skipOtherPrefix(slot, group)) {
        if (group.seekRanges()) {
          groups.add(group);
        }
      } else if (page.isFull()) {
        return group.position;
      } else if ((!group.isMatch || visitRun(slot, group)) && group.seekRanges()) {
        groups.add(group);
      }
    }
    return null;
  }

  /**
   * Advances {@code group} if its run is outside the filter's prefix, so that no cursor reveals
   * that run. Workflows are ordered by length first, so it takes one seek for each length.
   */
  private boolean skipOtherPrefix(int slot, StatusGroup group) {
    DueIndex.Entry entry = decodePosition(slot, group.position);
    if (Prefixes.matchesRun(filter.getPrefix(), entry.runId(), entry.workflow())) {
      return false;
    }
    if (entry.workflow().startsWith(filter.getPrefix())) {
      group.position = Arrays.copyOf(group.position, group.position.length + 1);
      return true;
    }
    int paddingBytes =
        Math.max(0, entry.workflow().getBytes(UTF_8).length - filter.getPrefixBytes().size());
    String first = filter.getPrefix() + "\0".repeat(paddingBytes);
    boolean isAhead = Arrays.compareUnsigned(encodePosition(first, 0), group.position) > 0;
    group.position = encodePosition(isAhead ? first : first + "\0", 0);
    return true;
  }

  private static DueIndex.Entry decodePosition(int slot, byte[] position) {
    return DueIndex.decodeKey(KeyReader.joinKey(Slots.encodeKeyPrefix(slot), position));
  }

  /** Moves {@code group} past its run and no other match. Returns false if none can follow. */
  private boolean visitRun(int slot, StatusGroup group) {
    DueIndex.Entry entry = decodePosition(slot, group.position);
    if (!filter.getWorkflow().isEmpty() && !entry.workflow().equals(filter.getWorkflow())) {
      return false;
    }
    if (filter.hasStartedAfter() && entry.dueTime() <= filter.getStartedAfter()) {
      group.position =
          encodePosition(entry.workflow(), Millis.addSaturated(filter.getStartedAfter(), 1));
    } else if (filter.hasStartedBefore() && entry.dueTime() >= filter.getStartedBefore()) {
      group.position = encodePosition(entry.workflow(), Long.MAX_VALUE);
    } else {
      page.addIndexedRun(entry.runId(), entry.workflow(), group.status);
      group.position = Arrays.copyOf(group.position, group.position.length + 1);
    }
    return true;
  }

  private static byte[] encodePosition(String workflow, long startedAt) {
    return removeSlot(DueIndex.encodeSeekKey(0, workflow, startedAt));
  }

  private static byte[] removeSlot(byte[] dueKey) {
    return Arrays.copyOfRange(dueKey, RunKeys.SLOT_BYTES, dueKey.length);
  }

  private static byte[] encodeCursor(int slot, byte[] position) {
    return ListingIndex.insertStatus(
        KeyReader.joinKey(Slots.encodeKeyPrefix(slot), position), CURSOR_STATUS);
  }

  /** The intersection of the key ranges of one slot and status. */
  private final class StatusGroup {
    private final List<KeyRange> ranges = new ArrayList<>();
    final RunStatus status;

    /** No match below it remains. */
    byte[] position;

    /** Every range has {@link #position}. */
    boolean isMatch;

    StatusGroup(List<byte[]> prefixes, RunStatus status, byte[] position) {
      this.position = position;
      this.status = status;
      byte[] statusByte = {(byte) status.getNumber()};
      for (byte[] prefix : prefixes) {
        ranges.add(new KeyRange(keys, KeyReader.joinKey(prefix, statusByte)));
      }
    }

    /** Seeks each range once, and returns false if one has ended. */
    boolean seekRanges() {
      isMatch = true;
      for (int index = 0; index < ranges.size(); index++) {
        byte[] found = ranges.get(index).findSuffix(position);
        if (found == null) {
          return false;
        }
        isMatch &= index == 0 || Arrays.equals(found, position);
        position = found;
      }
      return true;
    }
  }
}
