package dev.mailrun.verification.workload;

import static dev.mailrun.verification.workload.Scripts.STEP;
import static dev.mailrun.verification.workload.Scripts.createScript;
import static dev.mailrun.verification.workload.Scripts.waitForever;

import dev.mailrun.verification.trace.Operation;
import dev.mailrun.verification.trace.Script;
import dev.mailrun.verification.trace.Step;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;

/** The scenarios whose runs spend seconds on workers, so that faults strike in the middle. */
final class StepScenarios {
  /** Well below the time for which a stopping worker waits for its steps. */
  private static final int MAX_STEP_MILLIS = 3_000;

  /** With the payload size, enough for sealed blocks and event pages outside the run's record. */
  private static final int LONG_EVENT_COUNT = 100;

  private static final int LONG_PAYLOAD_BYTES = 200;

  private StepScenarios() {}

  /**
   * Three steps take seconds. Each deploy replaces one of them, and an event precedes the third. A
   * short step follows, so that the measured delay of the completion includes no repeat of a slow
   * one.
   */
  static void runSlowSteps(RunDriver run) throws InterruptedException {
    var random = ThreadLocalRandom.current();
    int guardedIndex = random.nextInt(3);
    run.startRun(
        createScript(
                createSlowStep(guardedIndex == 0),
                createSlowStep(guardedIndex == 1),
                waitForever("a"),
                createSlowStep(guardedIndex == 2),
                STEP)
            .setOperationsPerIteration(random.nextInt(3)));
    Thread.sleep(random.nextInt(3 * MAX_STEP_MILLIS));
    run.sendEvent(run.sdk(), "a", "a");
    run.watchForParking();
  }

  /** A loop, with recorded state or plain, reads many events and executes a step after each. */
  static void runLongHistory(RunDriver run, boolean recordsLoopState) throws InterruptedException {
    var random = ThreadLocalRandom.current();
    Script.Builder script = createScript().setOperationsPerIteration(recordsLoopState ? 2 : 0);
    List<byte[]> payloads = new ArrayList<>();
    while (payloads.size() < LONG_EVENT_COUNT) {
      script.addOperations(waitForever("a")).addOperations(STEP);
      payloads.add(Events.createLargePayload(LONG_PAYLOAD_BYTES));
    }
    run.startRun(script);
    for (int index = 0; index < LONG_EVENT_COUNT; index++) {
      Thread.sleep(random.nextInt(200));
      run.sendEvent(run.sdk(), "a", "long-" + index, payloads.get(index));
      if (random.nextInt(10) == 0) {
        int repeatedIndex = random.nextInt(index + 1);
        run.sendEvent(
            run.pickEndpoint(0.5), "a", "long-" + repeatedIndex, payloads.get(repeatedIndex));
      }
    }
  }

  private static Operation createSlowStep(boolean guarded) {
    var random = ThreadLocalRandom.current();
    return Operation.newBuilder()
        .setStep(
            Step.newBuilder()
                .setDurationMs(random.nextInt(MAX_STEP_MILLIS))
                .setFailsOnce(random.nextInt(20) == 0)
                .setGuarded(guarded))
        .build();
  }
}
