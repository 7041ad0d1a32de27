package dev.mailrun.server.partition;

import dev.mailrun.engine.cache.RunHandle;
import dev.mailrun.engine.store.Table;
import dev.mailrun.protocol.Command;
import dev.mailrun.protocol.PurgeRun;
import dev.mailrun.protocol.Results;

/** Deletes the data of closed runs after their retention, and seals what open runs have spilled. */
final class RetentionService extends DueIndexService {
  private static final int MAX_TOKENS_IN_FLIGHT = 512;
  private static final int LONG_RUN_GROUP = 1;
  private static final int READ_SEARCH_GROUP = 2;

  /** A purge deletes about this many events or entries in the time of a short command. */
  private static final int ITEMS_PER_TOKEN = 16;

  RetentionService(Leadership leadership) {
    super(
        leadership,
        Table.RETENTION,
        Scheduler.WorkClass.MAINTENANCE,
        limitTokens(leadership, MAX_TOKENS_IN_FLIGHT));
  }

  @Override
  int getGroup(RunHandle run) {
    return run.hasReadSearch() ? READ_SEARCH_GROUP : 0;
  }

  @Override
  void handle(RunHandle run, Job job) {
    int extraTokenCount =
        leadership.getEngine().estimateSealingReadCount(run)
            + leadership.getEngine().estimatePurgedItemCount(run) / ITEMS_PER_TOKEN;
    if (extraTokenCount > 0) {
      // Many jobs start before their runs are loaded, which reveals their cost.
      int group = run.hasReadSearch() ? READ_SEARCH_GROUP : LONG_RUN_GROUP;
      job.holdTokens(group, 0);
      if (!hasRoom(group)) {
        job.deferToGroup(run, group);
        return;
      }
      job.holdTokens(group, 1 + extraTokenCount);
      queue.chargeItems(extraTokenCount);
    }
    leadership.submit(
        Command.newBuilder()
            .setRunId(run.getRunId())
            .setPurge(PurgeRun.getDefaultInstance())
            .build(),
        result -> job.complete(run, !Results.isRetryable(result)));
  }
}
