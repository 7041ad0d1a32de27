package dev.mailrun.engine.retention;

import dev.mailrun.engine.index.RunIndex;
import dev.mailrun.engine.record.Run;
import dev.mailrun.engine.store.Table;

/** The runs with background work, by the time of their next purge. */
public final class RetentionIndex implements RunIndex.ByDueTime {
  @Override
  public Table getTable() {
    return Table.RETENTION;
  }

  @Override
  public long deriveDueTime(Run run) {
    return Retention.getPurgeTime(run);
  }
}
