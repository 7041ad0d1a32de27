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

  /** The guaranteed quota lets purges keep up with the runs that live traffic starts. */
  @Override
  public void poll() {
    Pacer pacer = leadership.getPacer();
    int quota = Math.max(pacer.getSpareCapacity().getQuota(), pacer.getGuaranteedQuota());
    int runCount = Math.ceilDiv(leadership.limitByDirtyBytes(quota), 2);
    if (mainSource.startRuns(runCount, TURNS_IN_FLIGHT * runCount)) {
      pacer.getSpareCapacity().markBacklog(true);
    }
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
