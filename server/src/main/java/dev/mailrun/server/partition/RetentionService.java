package dev.mailrun.server.partition;

import dev.mailrun.engine.RunHandle;
import dev.mailrun.engine.store.Table;
import dev.mailrun.protocol.Command;
import dev.mailrun.protocol.PurgeRun;

/** Deletes the data of closed runs after their retention, more slowly than timeouts are written. */
final class RetentionService extends DueIndexService {
  private static final Pace PACE = new Pace(16, 48);

  RetentionService(Leadership leadership) {
    super(leadership, Table.RETENTION, PACE);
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
