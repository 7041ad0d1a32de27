package dev.mailrun.engine.outbox;

import dev.mailrun.engine.index.RunIndex;
import dev.mailrun.engine.record.Run;
import dev.mailrun.engine.store.Table;

/** The runs with a message for another run, by the time of the first. */
public final class OutboxIndex implements RunIndex.ByDueTime {
  @Override
  public Table getTable() {
    return Table.OUTBOX;
  }

  @Override
  public long deriveDueTime(Run run) {
    return Outbox.hasMessage(run) ? run.record.getOutboxSince() : Long.MAX_VALUE;
  }
}
