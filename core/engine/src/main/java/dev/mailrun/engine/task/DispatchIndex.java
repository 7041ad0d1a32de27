package dev.mailrun.engine.task;

import dev.mailrun.engine.index.RunIndex;
import dev.mailrun.engine.record.Run;
import dev.mailrun.engine.store.Table;
import java.util.List;

/** The runs that need a worker, by workflow and by the earliest time of their task. */
public final class DispatchIndex implements RunIndex.ByDueTime {
  public static final DispatchIndex RUNNABLE = new DispatchIndex(Table.RUNNABLE);
  public static final DispatchIndex PARKED = new DispatchIndex(Table.PARKED);

  static final List<Table> TABLES = List.of(Table.RUNNABLE, Table.PARKED, Table.LIMITED);

  private final Table table;

  private DispatchIndex(Table table) {
    this.table = table;
  }

  @Override
  public Table getTable() {
    return table;
  }

  @Override
  public long deriveDueTime(Run run) {
    return run.record.getParked() == (table == Table.PARKED)
            && run.hasHandlerWork()
            && !run.record.hasPermitRequest()
        ? run.record.getDispatchAt()
        : Long.MAX_VALUE;
  }

  @Override
  public boolean isKeyedByWorkflow() {
    return true;
  }
}
