package dev.mailrun.server.partition;

import dev.mailrun.protocol.SlotRange;
import dev.mailrun.server.partition.DueIndexScan.SlotPosition;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The earliest position in a due index for each slot of a range. A node has several instances per
 * workflow name and partition, so slots without a position take no memory.
 */
final class SlotPositions {
  static final long NEVER = Long.MAX_VALUE;

  private static final int PAGE_SLOTS = 64;
  private static final @Nullable Page[] NO_PAGES = {};

  private static final class Page {
    final long[] dueTimes = new long[PAGE_SLOTS];
    final byte[] @Nullable [] resumeKeys = new byte[PAGE_SLOTS][];

    Page() {
      Arrays.fill(dueTimes, NEVER);
    }
  }

  private final SlotRange slots;
  private @Nullable Page[] pages = NO_PAGES;
  private long earliestDueTime = NEVER;

  SlotPositions(SlotRange slots) {
    this.slots = slots;
  }

  boolean isEmpty() {
    return earliestDueTime == NEVER;
  }

  /** Returns the earliest due time of any slot, or {@link #NEVER}. */
  long getEarliestDueTime() {
    return earliestDueTime;
  }

  /** Moves the position of {@code slot} to {@code dueTime}, unless it is already earlier. */
  void lowerPosition(int slot, long dueTime, byte @Nullable [] resumeKey) {
    int offset = slot - slots.firstSlot();
    Page page = getOrCreatePage(offset / PAGE_SLOTS);
    int index = offset % PAGE_SLOTS;
    if (dueTime <= page.dueTimes[index]) {
      // Among entries with one due time, only a seek to that time is sure to find them all.
      page.resumeKeys[index] = dueTime < page.dueTimes[index] ? resumeKey : null;
      page.dueTimes[index] = dueTime;
      earliestDueTime = Math.min(earliestDueTime, dueTime);
    }
  }

  private Page getOrCreatePage(int pageIndex) {
    if (pages.length == 0) {
      pages = new Page[Math.ceilDiv(slots.size(), PAGE_SLOTS)];
    }
    Page page = pages[pageIndex];
    if (page == null) {
      page = new Page();
      pages[pageIndex] = page;
    }
    return page;
  }

  /** Removes the positions up to {@code horizon}, which is below {@link #NEVER}, in slot order. */
  List<SlotPosition> removeUpTo(long horizon) {
    List<SlotPosition> removed = new ArrayList<>();
    earliestDueTime = NEVER;
    for (int pageIndex = 0; pageIndex < pages.length; pageIndex++) {
      Page page = pages[pageIndex];
      long earliestInPage = NEVER;
      for (int index = 0; page != null && index < PAGE_SLOTS; index++) {
        if (page.dueTimes[index] <= horizon) {
          int slot = slots.firstSlot() + pageIndex * PAGE_SLOTS + index;
          removed.add(new SlotPosition(slot, page.dueTimes[index], page.resumeKeys[index]));
          page.dueTimes[index] = NEVER;
          page.resumeKeys[index] = null;
        }
        earliestInPage = Math.min(earliestInPage, page.dueTimes[index]);
      }
      if (earliestInPage == NEVER) {
        pages[pageIndex] = null;
      }
      earliestDueTime = Math.min(earliestDueTime, earliestInPage);
    }
    if (isEmpty()) {
      pages = NO_PAGES;
    }
    return removed;
  }

  void moveAllTo(SlotPositions target) {
    if (!isEmpty()) {
      for (SlotPosition position : removeUpTo(NEVER - 1)) {
        target.lowerPosition(position.slot(), position.dueTime(), position.key());
      }
    }
  }
}
