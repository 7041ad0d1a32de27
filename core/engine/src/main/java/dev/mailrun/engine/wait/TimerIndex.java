package dev.mailrun.engine.wait;

import static java.util.Objects.requireNonNull;

import dev.mailrun.engine.cache.RunHandle;
import dev.mailrun.engine.index.IndexEntries;
import dev.mailrun.engine.index.RunIndex;
import dev.mailrun.engine.item.RecordCodec;
import dev.mailrun.engine.item.RunKeys;
import dev.mailrun.engine.record.Run;
import dev.mailrun.engine.store.KeyValueReader;
import dev.mailrun.engine.store.Table;

/**
 * The runs with an open wait or an event name that is to close, by the time of their {@link
 * TimerEntry}.
 */
public final class TimerIndex implements RunIndex.ByDueTime {
  @Override
  public Table getTable() {
    return Table.TIMERS;
  }

  @Override
  public long deriveDueTime(Run run) {
    return TimerEntry.getDueTime(run);
  }

  @Override
  public boolean hasGroups() {
    return true;
  }

  @Override
  public int deriveGroup(Run run) {
    return TimerEntry.getGroup(run);
  }

  /** Returns the group of the entry of a loaded run, also if none is stored. */
  public static int getGroup(RunHandle handle) {
    int group = handle.getIndexEntries().getGroup(Table.TIMERS);
    return group == NO_GROUP && handle.getDueTime(Table.TIMERS) != IndexEntries.ABSENT
        ? TimerEntry.computeGroup(requireNonNull(handle.getRun()).record)
        : Math.max(group, 0);
  }

  /** Computes from its run's record the group of a TIMERS entry that has no value. It blocks. */
  public static int readGroup(KeyValueReader store, String runId) {
    byte[] record = store.get(Table.RUNS, RunKeys.encodeRunKey(runId));
    return record == null ? 0 : TimerEntry.computeGroup(RecordCodec.decodeRecord(record));
  }
}
