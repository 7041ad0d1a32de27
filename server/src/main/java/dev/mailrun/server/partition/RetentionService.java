package dev.mailrun.server.partition;

import dev.mailrun.engine.RunHandle;
import dev.mailrun.engine.store.Table;
import dev.mailrun.protocol.Command;
import dev.mailrun.protocol.PurgeRun;
import dev.mailrun.protocol.Results;

/** Deletes the data of closed runs after their retention, more slowly than timeouts are written. */
final class RetentionService extends DueIndexService {
  RetentionService(Leadership leadership) {
    super(leadership, Table.RETENTION);
  }

  @Override
  int getRunsPerTurn() {
    return Math.ceilDiv(leadership.getBackgroundQuota(), 2);
  }

  @Override
  void handle(RunHandle run, Completion onDone) {
    leadership.submit(
        Command.newBuilder()
            .setRunId(run.getRunId())
            .setPurge(PurgeRun.getDefaultInstance())
            .build(),
        result -> onDone.complete(!Results.isRetryable(result)));
  }
}
