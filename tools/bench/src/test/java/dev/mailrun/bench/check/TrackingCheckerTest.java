package dev.mailrun.bench.check;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.mailrun.bench.model.TrackingLedger;
import dev.mailrun.examples.TrackingResult;
import dev.mailrun.examples.TrackingWorkflow.Batch;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class TrackingCheckerTest {
  private final TrackingLedger ledger = new TrackingLedger("run", false);
  private final FakeRun run = new FakeRun();
  private final TrackingChecker checker = new TrackingChecker(run);

  /** Stores three scans with the checksums 10, 20 and 30. */
  @BeforeEach
  void storeScans() {
    for (int sequence = 1; sequence <= 3; sequence++) {
      ledger.issueScan();
      ledger.addScan(sequence, 10L * sequence, 0);
    }
  }

  @Test
  void comparesTheTotals() {
    run.result = new TrackingResult(3, 1, 4, 60);
    assertThatCode(() -> checker.checkResult(ledger.getTotals())).doesNotThrowAnyException();
    run.result = new TrackingResult(2, 1, 4, 60);
    assertThatThrownBy(() -> checker.checkResult(ledger.getTotals()))
        .hasMessageContaining("scanCount");
    run.result = new TrackingResult(3, 1, 4, 61);
    assertThatThrownBy(() -> checker.checkResult(ledger.getTotals()))
        .hasMessageContaining("checksum");
  }

  @Test
  void findsAGapBetweenBatches() {
    run.addStep(new Batch(1, 1, 1, 10, 0));
    run.addStep(new Batch(1, 3, 3, 30, 0));
    assertThatThrownBy(() -> checker.checkBatches(ledger)).hasMessageContaining("firstSequence");
  }

  @Test
  void findsPayloadsUnderTheWrongSequence() {
    run.addStep(new Batch(1, 1, 1, 20, 0));
    assertThatThrownBy(() -> checker.checkBatches(ledger)).hasMessageContaining("checksum");
  }

  @Test
  void refusesASequenceThatIsTakenOrTooHigh() {
    ledger.issueScan();
    assertThat(ledger.addScan(2, 0, 0)).isFalse();
    assertThat(ledger.addScan(5, 0, 0)).isFalse();
    assertThat(ledger.getTotals().unresolvedCount()).isEqualTo(1);
  }
}
