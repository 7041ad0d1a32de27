package dev.mailrun.bench.check;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.mailrun.bench.model.PayloadSpec;
import dev.mailrun.bench.model.PhaseClock;
import dev.mailrun.bench.model.ShipmentLedger;
import dev.mailrun.bench.model.Storm;
import dev.mailrun.bench.model.Workload;
import dev.mailrun.examples.Milestone;
import dev.mailrun.examples.ShipmentResult;
import dev.mailrun.sdk.RunState;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import org.junit.jupiter.api.Test;

class ShipmentCheckerTest {
  private static final long DEADLINE_MILLIS = 5_000;
  private static final long ORIGIN_MILLIS = 1_000;
  private static final long RETENTION_MILLIS = 10_000;

  private final Workload workload =
      new Workload("p", 1, new PayloadSpec(64, 0, 0, false), DEADLINE_MILLIS);
  private final ShipmentLedger ledger = new ShipmentLedger(1);
  private final int runIndex = ledger.addRun();
  private final FakeRun run = new FakeRun();
  private ShipmentChecker checker = new ShipmentChecker(workload, ledger, RunExpiry.NEVER, run);

  private void storeEvents(int count) {
    for (int index = 0; index < count; index++) {
      ledger.addEvent(runIndex, 0);
    }
    run.eventCount = count;
  }

  private Milestone createMilestone(int eventIndex) {
    long seed = workload.computeEventSeed(workload.formatShipmentId(runIndex), eventIndex);
    long checksum = Workload.computeChecksum(workload.payloads().generatePayload(seed));
    return new Milestone(
        Workload.SHIPMENT_EVENTS.get(eventIndex).name(),
        false,
        eventIndex + 1L,
        Workload.formatReferenceId(seed),
        checksum,
        0);
  }

  private static Milestone createTimeout(String name, long handledAtMillis) {
    return new Milestone(name, true, 0, null, 0, handledAtMillis * 1_000);
  }

  private void completeAs(String outcome, Milestone... milestones) {
    run.result = new ShipmentResult(outcome, List.of(milestones));
  }

  private void assertMismatch(boolean temporary, String message) {
    assertMismatch(temporary, false, message);
  }

  private void assertMismatch(boolean temporary, boolean expired, String message) {
    assertThatThrownBy(() -> checker.checkRun(runIndex))
        .hasMessageContaining(message)
        .isInstanceOfSatisfying(
            Mismatch.class,
            mismatch -> {
              assertThat(mismatch.isTemporary()).isEqualTo(temporary);
              assertThat(mismatch.isExpired()).isEqualTo(expired);
            });
  }

  private void assertWrong(String message) {
    assertMismatch(false, message);
  }

  private void assertMissingRunVerdict(long nowMillis, boolean expired) {
    run.exists = false;
    var expiry =
        new RunExpiry(
            Duration.ofMillis(RETENTION_MILLIS),
            new PhaseClock(0, ORIGIN_MILLIS * 1_000),
            () -> Instant.ofEpochMilli(nowMillis));
    checker = new ShipmentChecker(workload, ledger, expiry, run);
    assertMismatch(false, expired, "does not exist");
  }

  @Test
  void acceptsADeliveredRun() throws Mismatch {
    storeEvents(3);
    completeAs("delivered", createMilestone(0), createMilestone(1), createMilestone(2));
    assertThat(checker.checkRun(runIndex).milestones()).hasSize(3);
  }

  @Test
  void findsALostRun() {
    run.exists = false;
    assertWrong("does not exist");
  }

  @Test
  void findsALostFinishedRunWithoutARetention() {
    storeEvents(3);
    run.exists = false;
    assertWrong("does not exist");
  }

  @Test
  void allowsAFinishedRunToExpireOnlyARetentionAfterItsLastSend() {
    storeEvents(2);
    ledger.addEvent(runIndex, PhaseClock.toTick(Duration.ofMillis(700).toNanos()));
    long expiryMillis = ORIGIN_MILLIS + 700 + RETENTION_MILLIS;
    assertMissingRunVerdict(expiryMillis - 1, false);
    assertMissingRunVerdict(expiryMillis, true);
  }

  @Test
  void allowsAStormRunToExpireOnlyARetentionAfterItsDeadline() {
    ledger.addStorm(new Storm("storm", runIndex, 1, DEADLINE_MILLIS, 0));
    assertMissingRunVerdict(DEADLINE_MILLIS + RETENTION_MILLIS - 1, false);
    assertMissingRunVerdict(DEADLINE_MILLIS + RETENTION_MILLIS, true);
  }

  @Test
  void findsALostRunWithoutAKnownClosingTimeAtAnyAge() {
    storeEvents(2);
    assertMissingRunVerdict(100 * RETENTION_MILLIS, false);
    ledger.addEvent(runIndex, PhaseClock.UNTIMED);
    assertMissingRunVerdict(100 * RETENTION_MILLIS, false);
  }

  @Test
  void findsALostOrAnExtraEvent() {
    storeEvents(2);
    run.eventCount = 1;
    assertWrong("eventCount is 1, expected 2");
    run.eventCount = 3;
    assertWrong("eventCount is 3, expected 2");
  }

  @Test
  void findsAnEventThatWasReadTwiceOrChanged() {
    storeEvents(3);
    completeAs("delivered", createMilestone(0), createMilestone(0), createMilestone(2));
    assertWrong("a milestone");
    Milestone last = createMilestone(2);
    var changed =
        new Milestone(last.name(), false, 3, last.referenceId(), last.payloadChecksum() + 1, 0);
    completeAs("delivered", createMilestone(0), createMilestone(1), changed);
    assertWrong("a milestone");
  }

  @Test
  void findsAParkedRun() {
    run.state = RunState.PARKED;
    assertWrong("PARKED");
  }

  @Test
  void requiresOneStepForEachEventOfAnOpenRun() throws Mismatch {
    storeEvents(1);
    run.state = RunState.RUNNING;
    run.awaitedName = "payment";
    assertMismatch(true, "does not wait for [customs]");
    run.awaitedName = "customs";
    assertWrong("the number of steps is 0");
    run.addStep(createMilestone(0));
    assertThat(checker.checkRun(runIndex).milestones()).hasSize(1);
    run.addStep(createMilestone(0));
    assertWrong("the number of steps is 2");
  }

  @Test
  void doesNotAcceptAnOpenRunThatRefusedASendAsClosed() {
    ledger.setFlag(runIndex, ShipmentLedger.Flag.REFUSED_AS_CLOSED, true);
    run.state = RunState.RUNNING;
    run.awaitedName = "payment";
    assertMismatch(true, "has not completed");
  }

  @Test
  void findsAnEarlyTimeout() throws Mismatch {
    run.addTimeout(DEADLINE_MILLIS, DEADLINE_MILLIS);
    completeAs("unpaid", createTimeout("payment", DEADLINE_MILLIS));
    assertThat(checker.checkRun(runIndex).timeout()).isNotNull();
    completeAs("unpaid", createTimeout("payment", DEADLINE_MILLIS - 1_000));
    assertWrong("is early");
  }

  @Test
  void findsADeadlineThatIsShorterThanTheTimeout() {
    run.addTimeout(DEADLINE_MILLIS - 1, DEADLINE_MILLIS);
    completeAs("unpaid", createTimeout("payment", DEADLINE_MILLIS));
    assertWrong("too early");
  }

  @Test
  void findsAPaidOrderThatWasCancelled() {
    storeEvents(1);
    run.deadLetterCount = 1;
    run.addTimeout(DEADLINE_MILLIS, DEADLINE_MILLIS);
    completeAs("unpaid", createTimeout("payment", DEADLINE_MILLIS));
    assertWrong("the payment was accepted");
  }

  @Test
  void allowsOnlyALateEventToLoseAndOnlyAsADeadLetter() throws Mismatch {
    storeEvents(2);
    run.addTimeout(DEADLINE_MILLIS, DEADLINE_MILLIS);
    completeAs("customs_timeout", createMilestone(0), createTimeout("customs", DEADLINE_MILLIS));
    assertWrong("deadLetterCount is 0");
    run.deadLetterCount = 1;
    run.acceptedAtMillis = DEADLINE_MILLIS - 1;
    assertWrong("lost to");
    run.acceptedAtMillis = DEADLINE_MILLIS;
    assertThat(checker.checkRun(runIndex).milestones()).hasSize(2);
  }
}
