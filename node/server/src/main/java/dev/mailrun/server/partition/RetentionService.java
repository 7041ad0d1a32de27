package dev.mailrun.server.partition;

import dev.mailrun.engine.PartitionEngine;
import dev.mailrun.engine.cache.ItemPrefetch;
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
  private static final int DEFERRED_GROUP = 3;

  /** A purge deletes about this many events or entries in the time of a short command. */
  private static final int ITEMS_PER_TOKEN = 16;

  private final ItemRead.Loader archivingLoader;

  RetentionService(Leadership leadership) {
    super(
        leadership,
        Table.RETENTION,
        Scheduler.WorkClass.MAINTENANCE,
        limitTokens(leadership, MAX_TOKENS_IN_FLIGHT));
    PartitionContext context = leadership.getContext();
    archivingLoader =
        new ItemRead.Loader(
            context.readBudget().getShare(ReadBudget.Purpose.PACED_WORK),
            context::readItemsInBackground,
            leadership::isActive);
  }

  @Override
  int getGroup(RunHandle run) {
    return run.hasReadSearch() ? READ_SEARCH_GROUP : 0;
  }

  @Override
  boolean hasRoom(int group) {
    return !(group == DEFERRED_GROUP && isArchivingDeferred()) && super.hasRoom(group);
  }

  private boolean isArchivingDeferred() {
    return leadership.getScheduler().getDeferrals().isDeferring();
  }

  @Override
  void handle(RunHandle run, Job job) {
    if (isArchivingDeferred() && leadership.getEngine().isArchivingDue(run)) {
      job.deferToGroup(run, DEFERRED_GROUP);
      return;
    }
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
    Command purge =
        Command.newBuilder()
            .setRunId(run.getRunId())
            .setPurge(PurgeRun.getDefaultInstance())
            .build();
    PartitionEngine engine = leadership.getEngine();
    ItemPrefetch prefetch =
        engine.isArchivingDue(run) ? engine.createCommandPrefetch(run, purge) : null;
    if (prefetch == null) {
      leadership.submit(purge, result -> job.complete(run, !Results.isRetryable(result)));
    } else {
      submitAfterReads(run, purge, prefetch, extraTokenCount > 0, job);
    }
  }

  /**
   * Archiving reads every item of a run. If it did so after its proposal, all later commands of the
   * partition and all reads of records on the node would wait for that. So a long run whose items
   * are not yet in the store waits for its checkpoint.
   */
  private void submitAfterReads(
      RunHandle run, Command purge, ItemPrefetch prefetch, boolean isLongRun, Job job) {
    archivingLoader.loadItems(
        prefetch,
        reservation -> {
          if (isLongRun && prefetch.hasMissedUnstoredItems()) {
            reservation.releaseBytes();
            job.complete(run, false);
            return;
          }
          run.setCompletedPrefetch(purge, prefetch);
          leadership.submit(
              purge,
              result -> {
                run.setCompletedPrefetch(purge, null);
                reservation.releaseBytes();
                job.complete(run, !Results.isRetryable(result));
              });
        });
  }
}
