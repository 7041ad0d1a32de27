package dev.mailrun.verification.workload;

import static dev.mailrun.verification.workload.Scripts.STEP;
import static dev.mailrun.verification.workload.Scripts.createScript;
import static dev.mailrun.verification.workload.Scripts.waitFor;
import static dev.mailrun.verification.workload.Scripts.waitForever;
import static dev.mailrun.verification.workload.Scripts.waitUntil;

import dev.mailrun.verification.trace.RunView;
import dev.mailrun.verification.trace.TrueTime;
import java.time.Duration;
import java.time.temporal.ChronoUnit;
import java.util.concurrent.ThreadLocalRandom;

/** The scenarios that are about deadlines. Each method drives one run from its start. */
final class TimeoutScenarios {
  private static final long RACE_LEAD_MILLIS = 1_000;
  private static final long RACE_SPREAD_MICROS = 4_000;
  private static final int STORM_PROBE_INTERVAL = 50;

  private TimeoutScenarios() {}

  /** An event is sent within 4 ms of the deadline. If it loses, it is refused or read next. */
  static void runRace(RunDriver run) throws InterruptedException {
    var random = ThreadLocalRandom.current();
    long deadlineMillis = TrueTime.getMillis() + RACE_LEAD_MILLIS;
    run.startRun(
        random.nextBoolean()
            ? createScript(waitUntil(deadlineMillis, "payment", true), STEP)
            : createScript(
                waitUntil(deadlineMillis, "payment", false),
                waitFor(Duration.ofMillis(100), "payment")));
    TrueTime.sleepUntilMicros(
        deadlineMillis * 1_000 + random.nextLong(-RACE_SPREAD_MICROS, RACE_SPREAD_MICROS));
    run.sendEvent(run.pickEndpoint(0.05), "payment", "payment-1");
  }

  /** Shares its deadline with many runs. A sample reads its run to see when it was decided. */
  static void runStorm(RunDriver run, long deadlineMillis) throws InterruptedException {
    run.startRun(createScript(waitUntil(deadlineMillis, "payment", true), STEP).setInStorm(true));
    if (ThreadLocalRandom.current().nextInt(STORM_PROBE_INTERVAL) == 0) {
      TrueTime.sleepUntilMicros((deadlineMillis + 10) * 1_000);
      run.waitUntil(TimeoutScenarios::isPastWait, readIndex -> 10L * readIndex);
      run.sendEvent(run.sdk(), "payment", "late");
    }
  }

  /** Runs the cases that users of other engines have reported, in turn. */
  static void runEdgeCase(RunDriver run, long runIndex) throws InterruptedException {
    switch ((int) (runIndex % 5)) {
      case 0 -> sendAfterThreeTimeouts(run);
      case 1 -> sendShortlyBeforeDeadline(run);
      case 2 -> watchLongWait(run);
      case 3 -> sendToWaitsWithoutTimeout(run);
      default -> sendToExtremeTimeouts(run);
    }
  }

  private static void sendAfterThreeTimeouts(RunDriver run) throws InterruptedException {
    var shortWait = waitFor(Duration.ofMillis(100), "a");
    run.startRun(createScript(shortWait, shortWait, shortWait, waitForever("a")));
    waitForHistoryLength(run, 4);
    run.sendEvent(run.pickEndpoint(0.5), "a", "fourth");
  }

  private static void sendShortlyBeforeDeadline(RunDriver run) throws InterruptedException {
    long deadlineMillis = TrueTime.getMillis() + 5_000;
    run.startRun(createScript(waitUntil(deadlineMillis, "payment", true), STEP));
    TrueTime.sleepUntilMicros((deadlineMillis - 200) * 1_000);
    run.sendEvent(run.sdk(), "payment", "payment-1");
  }

  /** The reads show whether the deadline moves while workers are killed. */
  private static void watchLongWait(RunDriver run) throws InterruptedException {
    run.startRun(createScript(STEP, waitFor(Duration.ofSeconds(10), "a"), STEP));
    for (int index = 0; index < 5; index++) {
      Thread.sleep(2_000);
      run.sendEvent(run.sdk(), "other", "other-" + index);
      run.readRun(run.pickEndpoint(0.5));
    }
  }

  /** No timer rescues these waits if an outcome is recorded but its delivery is lost. */
  private static void sendToWaitsWithoutTimeout(RunDriver run) throws InterruptedException {
    run.startRun(createScript(waitForever("a"), STEP, waitForever("a"), STEP, waitForever("a")));
    for (int index = 0; index < 3; index++) {
      Thread.sleep(100);
      run.sendEvent(run.pickEndpoint(0.5), "a", "a-" + index);
    }
  }

  private static void sendToExtremeTimeouts(RunDriver run) throws InterruptedException {
    run.startRun(
        createScript(
            waitFor(Duration.ZERO, "a"),
            waitFor(Duration.ofNanos(1), "a"),
            waitFor(Duration.ofDays(3_653), "a"),
            waitFor(ChronoUnit.FOREVER.getDuration(), "a"),
            waitFor(Duration.ZERO, "early")));
    run.sendEvent(run.sdk(), "early", "early");
    for (int historyLength = 3; historyLength <= 4; historyLength++) {
      waitForHistoryLength(run, historyLength);
      run.sendEvent(run.pickEndpoint(0.5), "a", "a-" + historyLength);
    }
  }

  private static boolean isPastWait(RunView view) {
    return view.getHistoryLength() > 0 && !view.getHasOpenWait();
  }

  private static void waitForHistoryLength(RunDriver run, int length) throws InterruptedException {
    run.waitUntil(view -> view.getHistoryLength() >= length);
  }
}
