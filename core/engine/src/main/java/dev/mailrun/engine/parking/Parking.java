package dev.mailrun.engine.parking;

import dev.mailrun.engine.context.LogContext;
import dev.mailrun.engine.record.Run;
import dev.mailrun.protocol.FailTask;
import dev.mailrun.protocol.Failure;
import java.util.List;
import java.util.stream.Stream;

/**
 * Retries failed tasks with exponential backoff, and parks a run that keeps failing. A parked run
 * is still retried, from its own index and with longer delays, so that it cannot slow healthy runs.
 */
public final class Parking {
  public static final int MAX_CONSECUTIVE_FAILURES = 5;

  /** The number of builds whose failures a run remembers. */
  public static final int MAX_FAILED_BUILDS = 64;

  private static final long FIRST_RETRY_DELAY_MILLIS = 100;
  private static final long FIRST_PARKED_DELAY_MILLIS = 10_000;
  private static final int MAX_PARKED_DOUBLINGS = 6;

  /** Each retry of a run that lost workers may cost another, so its delay grows to about a day. */
  private static final int MAX_CRASH_DOUBLINGS = 13;

  /** Of a run that has lost no worker. */
  public static final long MAX_RETRY_DELAY_MILLIS =
      (FIRST_PARKED_DELAY_MILLIS << MAX_PARKED_DOUBLINGS) * 3 / 2;

  private Parking() {}

  public static void recordFailure(Run run, Failure cause, boolean parkAtOnce, LogContext context) {
    if (context.rules().keepsRunnableSinceAtFailure() && run.hasHandlerWork()) {
      run.record.setRunnableSince(RunnableTime.getRecordedRunnableSince(run.record));
    }
    long now = context.now();
    // New leaders and builds retry a parked run early, which must not postpone its regular retries.
    boolean isEarlyRetry =
        context.rules().allowsEarlyRetries()
            && run.record.getParked()
            && now < run.record.getDispatchAt();
    int failureCount =
        Math.max(
            run.record.getTaskFailureCount() + (isEarlyRetry ? 0 : 1),
            parkAtOnce ? MAX_CONSECUTIVE_FAILURES : 0);
    boolean mayKillWorkers =
        run.record.getCrashedBuildIdsCount() > 0 && context.rules().extendsCrashBackoff();
    int parkedAttemptCount =
        Math.min(
            failureCount - MAX_CONSECUTIVE_FAILURES,
            mayKillWorkers ? MAX_CRASH_DOUBLINGS : MAX_PARKED_DOUBLINGS);
    boolean parked = parkedAttemptCount >= 0;
    long delayMillis =
        parked
            ? addJitter(FIRST_PARKED_DELAY_MILLIS << parkedAttemptCount, run)
            : FIRST_RETRY_DELAY_MILLIS << (failureCount - 1);
    run.record
        .clearPermitRequest()
        .setTaskFailure(run.payloads.replaceFailure(run.record.getTaskFailure(), cause))
        .setTaskFailureCount(failureCount)
        .setParked(parked)
        .setDispatchAt(now + delayMillis);
  }

  /**
   * Adds up to half of {@code delayMillis}, so that runs that parked together are not retried
   * together. The instance ID is a hash that all replicas agree on.
   */
  private static long addJitter(long delayMillis, Run run) {
    return delayMillis + Math.floorMod(run.record.getInstanceId(), delayMillis / 2);
  }

  /** A run that goes on to be parked for another cause keeps no build from its earlier crashes. */
  public static void updateCrashedBuilds(Run run, FailTask failure) {
    if (failure.hasCrashedBuildId()) {
      List<String> buildIds =
          Stream.concat(
                  Stream.of(failure.getCrashedBuildId()),
                  run.record.getCrashedBuildIdsList().stream())
              .distinct()
              .limit(MAX_FAILED_BUILDS)
              .toList();
      run.record.clearCrashedBuildIds().addAllCrashedBuildIds(buildIds);
    } else if (!run.record.getParked()) {
      run.record.clearCrashedBuildIds();
    }
  }

  public static void clearFailures(Run run) {
    if (run.record.getTaskFailureCount() > 0) {
      run.payloads.release(run.record.getTaskFailure());
      run.record.clearTaskFailure().clearTaskFailureCount().clearParked().clearCrashedBuildIds();
    }
  }

  /** Forgets the failed tasks of an open run, and makes it due at once. */
  public static void resumeRun(Run run, LogContext context) {
    if (context.rules().keepsRunnableSinceAtResume() && run.hasHandlerWork()) {
      run.record.setRunnableSince(RunnableTime.getRunnableSince(run.record));
    }
    clearFailures(run);
    run.record.setDispatchAt(context.now());
  }
}
