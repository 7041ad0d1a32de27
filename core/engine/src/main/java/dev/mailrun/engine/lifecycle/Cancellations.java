package dev.mailrun.engine.lifecycle;

import static dev.mailrun.engine.format.Cancellation.CANCELLATION_DELIVERED;
import static dev.mailrun.engine.format.Cancellation.CANCELLATION_REQUESTED;
import static dev.mailrun.protocol.RunStatus.RUN_STATUS_CANCELLED;
import static dev.mailrun.protocol.WaitResolution.WAIT_RESOLUTION_CANCELLED;

import dev.mailrun.engine.context.LogContext;
import dev.mailrun.engine.parking.Parking;
import dev.mailrun.engine.record.Run;
import dev.mailrun.engine.wait.Waits;
import dev.mailrun.protocol.Failure;
import dev.mailrun.protocol.WaitEntry;

/** Delivers a cancellation once, and stops a handler that ignores it. */
public final class Cancellations {
  static final int MAX_REPEATED_DELIVERIES = 8;

  private static final WaitEntry CONTINUATION_WAIT =
      WaitEntry.newBuilder().setTimeoutMs(0).setReplacesContinueAsNew(true).build();
  private static final Failure IGNORED =
      Failure.newBuilder()
          .setType("CancellationIgnored")
          .setMessage(
              "The handler keeps waiting for events after RunCancelledException; let that"
                  + " exception end the loop, or terminate the run")
          .build();

  private Cancellations() {}

  /** Parks the run if {@code wait} repeated the cancellation once too often. */
  public static boolean parkIfIgnored(Run run, WaitEntry wait, LogContext context) {
    int excessCount = run.record.getRepeatedCancellationCount() - MAX_REPEATED_DELIVERIES;
    if (excessCount < 0 || wait.getResolution() != WAIT_RESOLUTION_CANCELLED) {
      return false;
    }
    // Each retry commits a wait, which clears the failure count. Its delay must still double.
    run.record.setTaskFailureCount(Parking.MAX_CONSECUTIVE_FAILURES + excessCount - 1);
    Parking.recordFailure(run, IGNORED, true, context);
    return true;
  }

  /**
   * Delivers a pending cancellation in place of a continue-as-new, or closes the run if it was
   * delivered. Returns false if the next generation is to start.
   */
  static boolean interceptContinueAsNew(Run run, LogContext context) {
    if (run.record.getCancellation() == CANCELLATION_DELIVERED
        && context.rules().stopsIgnoredCancellations()) {
      Lifecycle.closeRun(run, RUN_STATUS_CANCELLED, context.now());
      return true;
    }
    // A worker of protocol version 1 could not replay this wait.
    return run.record.getCancellation() == CANCELLATION_REQUESTED
        && run.record.getMinWorkerProtocolVersion() >= 2
        && Waits.openWait(run, CONTINUATION_WAIT, context);
  }
}
