package dev.mailrun.server.partition;

import dev.mailrun.engine.cache.RunHandle;
import dev.mailrun.engine.store.Table;
import dev.mailrun.engine.wait.TimerIndex;
import dev.mailrun.protocol.Command;
import dev.mailrun.protocol.ExpireWait;
import dev.mailrun.protocol.Results;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/**
 * Records timeouts. The first entry stamped at or after a deadline decides every wait with that
 * deadline; the commands proposed here only write the outcomes, and so can be paced. The queue has
 * a group for each workflow and magnitude of duration.
 *
 * <p>A held timeout is dropped from memory. The release of a run announces its entry again, and the
 * release of the cluster starts a new scan of the index.
 */
final class TimerService extends DueIndexService {
  /** Decision times are kept for the lateness metric at this resolution. */
  private static final long DECISION_RESOLUTION_MILLIS = 10;

  private static final int MAX_DECISION_TIMES = 4_096;

  /** Keeps up the rate of timeouts while a slow disk or network makes commits take a second. */
  private static final int MAX_TOKENS_IN_FLIGHT = 4_096;

  /** A timeout holds a further token for each multiple of this in its record: 16 MiB in all. */
  private static final int RECORD_BYTES_PER_TOKEN = 4 << 10;

  /** Only its load reveals the size of a record, so 512 of a group are loaded at a time. */
  private static final int LOADING_TOKEN_COUNT = 4;

  /** From log time to the latest bound of true time when this leader first applied it. */
  private final NavigableMap<Long, Long> decisionTimes = new TreeMap<>();

  private long lastSampledLogTime;

  /** Whether a run was dropped during the cluster's current or last hold, and awaits a scan. */
  private boolean hasDroppedRuns;

  private long releaseTime;

  TimerService(Leadership leadership) {
    super(leadership, Table.TIMERS, Scheduler.WorkClass.TIMEOUT, MAX_TOKENS_IN_FLIGHT);
  }

  static Command createExpiry(String runId) {
    return Command.newBuilder().setRunId(runId).setExpire(ExpireWait.getDefaultInstance()).build();
  }

  @Override
  public void poll() {
    if (hasDroppedRuns && !leadership.getEngine().getPolicy().getTimeoutsHeld()) {
      hasDroppedRuns = false;
      releaseTime = leadership.getClusterTime();
      queue.rescanIndex();
    }
    super.poll();
  }

  @Override
  int getGroup(RunHandle run) {
    return TimerIndex.getGroup(run);
  }

  @Override
  long getDueTime(RunHandle run) {
    long dueTime = super.getDueTime(run);
    if (dueTime > leadership.getTime() || !leadership.getEngine().isTimeoutHeld(run)) {
      return dueTime;
    }
    hasDroppedRuns |= leadership.getEngine().getPolicy().getTimeoutsHeld();
    return Long.MAX_VALUE;
  }

  @Override
  int getLoadingTokenCount() {
    return LOADING_TOKEN_COUNT;
  }

  @Override
  void handle(RunHandle run, Job job) {
    job.holdTokens(1 + run.getEncodedSize() / RECORD_BYTES_PER_TOKEN);
    leadership.getScheduler().chargeBytes(run.getEncodedSize());
    long deadline = Math.max(run.getDeadline(), releaseTime);
    boolean overdue = deadline <= leadership.getClusterTime();
    leadership.submit(
        createExpiry(run.getRunId()),
        result -> {
          boolean applied = !Results.isRetryable(result);
          if (applied && overdue) {
            recordLateness(deadline);
          }
          job.complete(run, applied);
        });
  }

  @Override
  public void onLogTime(long logTime) {
    if (logTime - lastSampledLogTime >= DECISION_RESOLUTION_MILLIS) {
      lastSampledLogTime = logTime;
      decisionTimes.put(logTime, leadership.getContext().time().getLatest());
      if (decisionTimes.size() > MAX_DECISION_TIMES) {
        decisionTimes.pollFirstEntry();
      }
    }
  }

  private void recordLateness(long deadline) {
    long now = leadership.getContext().time().getLatest();
    Map.Entry<Long, Long> decision = decisionTimes.ceilingEntry(deadline);
    long decidedAt = decision == null ? now : decision.getValue();
    leadership.getContext().metrics().recordTimeout(decidedAt - deadline, now - deadline);
  }
}
