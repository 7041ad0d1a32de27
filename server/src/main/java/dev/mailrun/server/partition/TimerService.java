package dev.mailrun.server.partition;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import dev.mailrun.engine.RunHandle;
import dev.mailrun.engine.store.Table;
import dev.mailrun.protocol.Command;
import dev.mailrun.protocol.ExpireWait;
import dev.mailrun.protocol.Results;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/**
 * Records timeouts. The first entry stamped at or after a deadline decides every wait with that
 * deadline; the commands proposed here only write the outcomes, and so can be paced.
 *
 * <p>A storm gets only spare capacity. Other timeouts overtake it, and have a guaranteed share.
 *
 * <p>A held timeout is dropped from memory. The release of a run records its timeout itself, and
 * the release of the cluster starts a new scan of the index.
 */
final class TimerService extends DueIndexService {
  /** Decision times are kept for the lateness metric at this resolution. */
  private static final long DECISION_RESOLUTION_MILLIS = 10;

  private static final int MAX_DECISION_TIMES = 4_096;
  private static final long TYPICAL_TURN_NANOS = MILLISECONDS.toNanos(4);
  private static final int MAX_DROPPED_RUNS_PER_TURN = 256;
  private static final int MAX_IN_FLIGHT = 2_048;

  /** From log time to the latest bound of true time when this leader first applied it. */
  private final NavigableMap<Long, Long> decisionTimes = new TreeMap<>();

  private final Source stormSource = addStormSource();
  private long lastSampledLogTime;

  /** The workflow of the last timeout, which during a storm is nearly always the storm's. */
  private String lastWorkflow = "";

  /** Whether a run was dropped during the cluster's current or last hold, and awaits a scan. */
  private boolean hasDroppedRuns;

  /** The held runs that were dropped since the last turn. */
  private int droppedRunCount;

  private long releaseTime;

  TimerService(Leadership leadership) {
    super(leadership, Table.TIMERS);
  }

  static Command createExpiry(String runId) {
    return Command.newBuilder().setRunId(runId).setExpire(ExpireWait.getDefaultInstance()).build();
  }

  /** A timeout that is recorded long before its task is sent costs another read and write. */
  @Override
  public void poll() {
    if (hasDroppedRuns && !leadership.getEngine().getPolicy().getTimeoutsHeld()) {
      hasDroppedRuns = false;
      releaseTime = leadership.getClusterTime();
      rescanIndex();
    }
    // A held run costs only a read, and sleeps may be queued behind many of them.
    int extraRunCount = Math.min(droppedRunCount, MAX_DROPPED_RUNS_PER_TURN);
    droppedRunCount = 0;
    int runCount =
        extraRunCount + (leadership.hasHandlerBacklog() ? 1 : leadership.getHandlerQuota());
    if (mainSource.startRuns(runCount, computeMaxInFlight(runCount))) {
      leadership.getPacer().markQuotaExhausted();
    }
    SpareCapacity spareCapacity = leadership.getPacer().getSpareCapacity();
    boolean waitsForTasks = leadership.hasTaskBacklog(lastWorkflow);
    int stormRunCount = waitsForTasks ? 1 : spareCapacity.getQuota();
    if (stormSource.startRuns(stormRunCount, computeMaxInFlight(stormRunCount))) {
      spareCapacity.markBacklog(!waitsForTasks);
    }
  }

  /**
   * While the disk or the network is slow, a commit takes many turns and the CPU is idle. The limit
   * then grows with the latency, so that the rate of timeouts does not fall.
   */
  private int computeMaxInFlight(int runsPerTurn) {
    long turnCount = leadership.getPacer().getLatencyNanos() / TYPICAL_TURN_NANOS;
    return (int) Math.min(Math.max(turnCount, TURNS_IN_FLIGHT) * runsPerTurn, MAX_IN_FLIGHT);
  }

  @Override
  long getDueTime(RunHandle run) {
    long dueTime = super.getDueTime(run);
    if (dueTime > leadership.getTime() || !leadership.getEngine().isTimeoutHeld(run)) {
      return dueTime;
    }
    hasDroppedRuns |= leadership.getEngine().getPolicy().getTimeoutsHeld();
    droppedRunCount++;
    return Long.MAX_VALUE;
  }

  @Override
  void handle(RunHandle run, Completion onDone) {
    lastWorkflow = run.getWorkflow();
    long deadline = Math.max(run.getDeadline(), releaseTime);
    boolean overdue = deadline <= leadership.getClusterTime();
    leadership.submit(
        createExpiry(run.getRunId()),
        result -> {
          boolean applied = !Results.isRetryable(result);
          if (applied && overdue) {
            recordLateness(deadline);
          }
          onDone.complete(applied);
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
