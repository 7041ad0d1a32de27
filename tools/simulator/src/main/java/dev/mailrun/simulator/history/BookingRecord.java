package dev.mailrun.simulator.history;

import dev.mailrun.protocol.RunDescription;
import dev.mailrun.protocol.RunStatus;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** The plan and the side effects of one run of the booking workflow, and the checks on them. */
public final class BookingRecord {
  public static final int LAST_GENERATION = 1;

  private record StepId(int generation, String name) {}

  private final String runId;
  private final boolean rejected;
  private final Map<StepId, String> keysByStep = new LinkedHashMap<>();
  private final Set<StepId> succeededSteps = new HashSet<>();
  private int remainingCrashCount;
  private boolean cancelRequested;
  private boolean expectsChange;
  private @Nullable Violation firstViolation;

  /** The run fails if it is {@code rejected}, and its handler crashes {@code crashCount} times. */
  public BookingRecord(String runId, boolean rejected, int crashCount) {
    this.runId = runId;
    this.rejected = rejected;
    this.remainingCrashCount = crashCount;
  }

  public boolean isRejected() {
    return rejected;
  }

  public boolean pollHandlerCrash() {
    return remainingCrashCount-- > 0;
  }

  public void recordCancelRequested() {
    cancelRequested = true;
  }

  /** Records that no build without the changes can have received a task of the run. */
  public void expectChange() {
    expectsChange = true;
  }

  public void recordAttempt(int generation, String name, String key, boolean succeeded) {
    var step = new StepId(generation, name);
    String earlierKey = keysByStep.get(step);
    if (earlierKey == null) {
      check(!keysByStep.containsValue(key), step + " has the key of another step");
    } else {
      check(earlierKey.equals(key), step + " has a second key");
      check(!name.equals("notify"), step + " is at-most-once, but was repeated");
    }
    keysByStep.put(step, key);
    if (succeeded) {
      succeededSteps.add(step);
    }
    boolean usedOldCarrier = hasStarted(generation, "book-dhl");
    check(!usedOldCarrier || !hasStarted(generation, "book-ups"), "both branches were executed");
    boolean skippedCheck =
        hasStarted(generation, "charge") && !hasStarted(generation, "check-sanctions");
    check(!expectsChange || !(usedOldCarrier || skippedCheck), "a new run took an old branch");
    check(!hasStarted(generation - 1, "refund"), step + " follows a compensation");
  }

  public void checkClosedRun(RunDescription run) {
    RunStatus status = run.getStatus();
    RunStatus plannedStatus =
        rejected ? RunStatus.RUN_STATUS_FAILED : RunStatus.RUN_STATUS_COMPLETED;
    check(
        status == plannedStatus || (cancelRequested && status == RunStatus.RUN_STATUS_CANCELLED),
        "the run is " + status);
    check(
        succeededSteps.contains(new StepId(run.getGeneration(), "charge")),
        "the charge was dropped");
    boolean refunded = succeededSteps.contains(new StepId(run.getGeneration(), "refund"));
    check(
        refunded == (status != RunStatus.RUN_STATUS_COMPLETED),
        "the run is " + status + ", and refunded is " + refunded);
  }

  /** The other methods throw nothing, since the worker would catch it inside a step. */
  public void throwFirstViolation() {
    if (firstViolation != null) {
      throw firstViolation;
    }
  }

  private boolean hasStarted(int generation, String name) {
    return keysByStep.containsKey(new StepId(generation, name));
  }

  private void check(boolean condition, String description) {
    if (!condition && firstViolation == null) {
      firstViolation =
          new Violation("steps", runId + ": " + description + "; it ran " + keysByStep.keySet());
    }
  }
}
