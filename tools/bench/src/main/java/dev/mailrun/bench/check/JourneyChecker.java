package dev.mailrun.bench.check;

import dev.mailrun.bench.model.JourneyTotals;
import dev.mailrun.examples.Journey;
import dev.mailrun.sdk.RunInfo;
import dev.mailrun.sdk.RunState;
import java.util.Optional;

/** Compares the result of a long run with the sends that were acknowledged. */
final class JourneyChecker {
  private JourneyChecker() {}

  static void checkIdle(Optional<RunInfo> description) throws Mismatch {
    RunInfo run = requireRun(description);
    if (run.unreadCount() > 0 || run.openWait().isEmpty()) {
      throw Mismatch.createPending("the handler has not read " + run.unreadCount() + " events");
    }
  }

  static Journey checkResult(Optional<RunInfo> description, JourneyTotals expected)
      throws Mismatch {
    RunInfo run = requireRun(description);
    if (!run.state().isClosed()) {
      throw Mismatch.createPending("is " + run.state() + " after its last event");
    }
    if (run.state() != RunState.COMPLETED) {
      throw Mismatch.createWrongAnswer("is " + run.state() + ": " + run.failure());
    }
    Journey journey = run.result().orElseThrow().decode(Journey.class);
    if (journey == null
        || !expected.equals(
            new JourneyTotals(
                expected.runId(), journey.scanCount(), journey.weightGrams(), journey.digest()))) {
      throw Mismatch.createWrongAnswer("returned " + journey + ", expected " + expected);
    }
    return journey;
  }

  private static RunInfo requireRun(Optional<RunInfo> description) throws Mismatch {
    return description.orElseThrow(() -> Mismatch.createWrongAnswer("does not exist"));
  }
}
