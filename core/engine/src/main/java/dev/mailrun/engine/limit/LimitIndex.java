package dev.mailrun.engine.limit;

import dev.mailrun.engine.index.RunIndex;
import dev.mailrun.engine.record.Run;
import dev.mailrun.engine.store.Table;
import dev.mailrun.protocol.StepLimit;
import dev.mailrun.protocol.StepLimits;

/**
 * The runs that have requested a permit, by their first limit and workflow, and then in the order
 * of arrival. A run keeps its entry until it records its step, so a lost permit costs it no rank.
 */
public final class LimitIndex implements RunIndex.ByDueTime {
  public static String formatQueueName(StepLimit limit, String workflow) {
    return StepLimits.formatId(limit) + workflow;
  }

  @Override
  public Table getTable() {
    return Table.LIMITED;
  }

  @Override
  public long deriveDueTime(Run run) {
    return run.record.hasPermitRequest() && run.hasHandlerWork()
        ? run.record.getDispatchAt()
        : Long.MAX_VALUE;
  }

  @Override
  public String deriveQueueName(Run run) {
    return formatQueueName(run.record.getPermitRequest().getLimits(0), run.record.getWorkflow());
  }
}
