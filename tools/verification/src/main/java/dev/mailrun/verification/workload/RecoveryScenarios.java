package dev.mailrun.verification.workload;

import static dev.mailrun.verification.workload.Scripts.RETRIED_STEP;
import static dev.mailrun.verification.workload.Scripts.STEP;
import static dev.mailrun.verification.workload.Scripts.createScript;
import static dev.mailrun.verification.workload.Scripts.waitForever;

import dev.mailrun.verification.trace.Conventions;
import dev.mailrun.verification.trace.Status;
import dev.mailrun.verification.trace.TrueTime;

/**
 * The scenarios in which a handler or a step starts again, or an operator handles a dead letter.
 */
final class RecoveryScenarios {
  /** Longer than the five attempts that park a run, and shorter than its first retry after that. */
  private static final long CRASH_DURATION_MICROS = 6_000_000;

  private static final int CONTINUATION_COUNT = 3;

  private RecoveryScenarios() {}

  /** Runs the cases in turn. */
  static void runCase(RunDriver run, long runIndex) throws InterruptedException {
    switch ((int) (runIndex % 4)) {
      case 0 -> sendToParkedRun(run);
      case 1 -> sendAcrossContinuations(run);
      case 2 -> sendDuringStepBackoff(run);
      default -> resolveDeadLetters(run);
    }
  }

  /** The handler crashes after its first event, until the run's periodic retry finds it fixed. */
  private static void sendToParkedRun(RunDriver run) throws InterruptedException {
    long fixedMicros = TrueTime.getMicros() + CRASH_DURATION_MICROS;
    run.startRun(
        createScript(waitForever("a"), STEP, waitForever("a")).setCrashesUntilMicros(fixedMicros));
    run.sendEvent(run.sdk(), "a", "before-crash");
    run.waitUntil(
        view -> view.getStatus() == Status.STATUS_PARKED || TrueTime.getMicros() > fixedMicros);
    run.sendEvent(run.pickEndpoint(0.5), "a", "while-parked");
    run.readRun(run.pickEndpoint(0.5));
  }

  /** Unread events and reference IDs must carry over, and the run must never look closed. */
  private static void sendAcrossContinuations(RunDriver run) throws InterruptedException {
    run.startRun(
        createScript(waitForever("a"), STEP, waitForever("end"))
            .setContinuationCount(CONTINUATION_COUNT));
    run.sendEvent(run.sdk(), "a", "carried-over");
    for (int index = 0; index < CONTINUATION_COUNT; index++) {
      run.sendEvent(run.pickEndpoint(0.2), Conventions.CONTINUATION_NAME, "continue-" + index);
      run.sendEvent(run.sdk(), "b", "unread-" + index);
    }
    Thread.sleep(500);
    run.sendEvent(run.pickEndpoint(0.5), Conventions.CONTINUATION_NAME, "continue-0");
    run.sendEvent(run.sdk(), "end", "end");
  }

  /** The sends have no reference ID, so only a generated one absorbs internal retries. */
  private static void sendDuringStepBackoff(RunDriver run) throws InterruptedException {
    run.startRun(createScript(RETRIED_STEP, waitForever("end"), RETRIED_STEP));
    for (int index = 0; index < 4; index++) {
      run.sendAnonymousEvent(run.pickEndpoint(0.5), index);
      Thread.sleep(100);
    }
    run.sendEvent(run.sdk(), "end", "end");
  }

  /** One dead letter is acknowledged, one stays listed, and one is re-sent to two runs at once. */
  private static void resolveDeadLetters(RunDriver run) throws InterruptedException {
    run.startRun(createScript(waitForever("end")));
    run.sendEvent(run.sdk(), "b", "acknowledged");
    run.sendEvent(run.sdk(), "b", "listed");
    run.sendEvent(run.sdk(), "b", "re-sent");
    run.sendEvent(run.sdk(), "end", "end");
    if (run.waitUntil(view -> Conventions.isClosed(view.getStatus()))) {
      run.acknowledgeDeadLetter(1);
      try (var resends = new TaskGroup(2)) {
        resends.startTask(() -> run.resendDeadLetter(3, "first-target"));
        resends.startTask(() -> run.resendDeadLetter(3, "second-target"));
      }
    }
  }
}
