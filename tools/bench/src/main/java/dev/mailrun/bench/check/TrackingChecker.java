package dev.mailrun.bench.check;

import static dev.mailrun.bench.check.Mismatch.requireEqual;

import dev.mailrun.bench.model.TrackingLedger;
import dev.mailrun.examples.TrackingResult;
import dev.mailrun.examples.TrackingWorkflow;
import dev.mailrun.sdk.HistoryItem;
import dev.mailrun.sdk.RunInfo;
import dev.mailrun.sdk.RunState;
import java.util.ArrayList;
import java.util.List;

/** Compares a tracking run that has been sent its last event with its ledger. */
final class TrackingChecker {
  private final RunSource source;

  TrackingChecker(RunSource source) {
    this.source = source;
  }

  void checkResult(TrackingLedger.Totals expected) throws Mismatch {
    RunInfo run =
        source
            .describe(expected.runId())
            .orElseThrow(() -> Mismatch.createWrongAnswer("the run does not exist"));
    if (run.state() == RunState.RUNNING) {
      throw Mismatch.createPending("the run has not completed");
    }
    requireEqual("the state", run.state(), RunState.COMPLETED);
    TrackingResult result = ShipmentChecker.decodeValue(run.result(), TrackingResult.class);
    requireEqual("scanCount", result.scanCount(), (long) expected.scanCount());
    requireEqual("lastSequence", result.lastSequence(), expected.scanCount() + 1L);
    requireEqual("checksum", result.checksum(), expected.checksum());
  }

  /** Checks and returns the batches since the run last continued as new. */
  List<TrackingWorkflow.Batch> checkBatches(TrackingLedger ledger) throws Mismatch {
    List<TrackingWorkflow.Batch> batches = new ArrayList<>();
    for (HistoryItem item : source.readHistory(ledger.getRunId())) {
      if (item.operation() instanceof HistoryItem.StepAttempt step) {
        var batch = ShipmentChecker.decodeValue(step.result(), TrackingWorkflow.Batch.class);
        if (!batches.isEmpty()) {
          requireEqual(
              "firstSequence", batch.firstSequence(), batches.getLast().lastSequence() + 1);
        }
        requireEqual("the checksum of " + batch, batch.checksum(), sumChecksums(ledger, batch));
        batches.add(batch);
      }
    }
    return batches;
  }

  private static long sumChecksums(TrackingLedger ledger, TrackingWorkflow.Batch batch)
      throws Mismatch {
    long sum = 0;
    for (int offset = 0; offset < batch.scanCount(); offset++) {
      long sequence = batch.firstSequence() + offset;
      if (!ledger.hasScan(sequence)) {
        throw Mismatch.createWrongAnswer(
            "sequence " + sequence + " was read but never acknowledged");
      }
      sum += ledger.getChecksum((int) sequence);
    }
    return sum;
  }
}
