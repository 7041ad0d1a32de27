package dev.mailrun.engine.query;

import static dev.mailrun.engine.command.Checks.check;

import dev.mailrun.protocol.ChangeRange;
import dev.mailrun.protocol.Limits;
import dev.mailrun.protocol.Query;
import dev.mailrun.protocol.ReadChanges;
import dev.mailrun.protocol.Slots;

/**
 * Validates a read of the change feed, which the leader answers from its partition's log of
 * changes.
 */
public final class ReadChangesHandler implements QueryHandler {
  @Override
  public void validateQuery(Query query) {
    ReadChanges read = query.getReadChanges();
    ChangeRange range = read.getRange();
    check(read.getSlot() >= 0 && read.getSlot() < Slots.COUNT, "slot is not that of a partition");
    check(
        range.getStart().getFeedTime() >= 0 && range.getStart().getSequence() >= 0,
        "The cursor is not from the change feed");
    check(
        !read.hasRange()
            || (range.getMaxCount() > 0
                && range.getMaxBytes() > 0
                && range.getMaxBytes() <= Limits.PAGE_BYTES),
        "maxCount must be positive, and maxBytes must be 1 to " + Limits.PAGE_BYTES);
  }
}
