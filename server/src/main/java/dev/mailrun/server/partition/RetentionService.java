package dev.mailrun.server.partition;

import dev.mailrun.engine.RunHandle;
import dev.mailrun.engine.store.Table;
import dev.mailrun.protocol.Command;
import dev.mailrun.protocol.PurgeRun;
import dev.mailrun.protocol.Results;

/** Deletes the data of closed runs after their retention, and seals what open runs have spilled. */
final class RetentionService extends DueIndexService {
  private static final int MAX_TOKENS_IN_FLIGHT = 512;

  RetentionService(Leadership leadership) {
    super(leadership, Table.RETENTION, Scheduler.WorkClass.MAINTENANCE, MAX_TOKENS_IN_FLIGHT);
  }

  @Override
  void handle(RunHandle run, Job job) {
    job.chargeItems(leadership.getEngine().estimateSealingReadCount(run));
    leadership.submit(
        Command.newBuilder()
            .setRunId(run.getRunId())
            .setPurge(PurgeRun.getDefaultInstance())
            .build(),
        result -> job.complete(run, !Results.isRetryable(result)));
  }
}
