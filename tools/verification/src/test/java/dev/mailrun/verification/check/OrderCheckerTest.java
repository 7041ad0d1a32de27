package dev.mailrun.verification.check;

import static dev.mailrun.verification.check.SampleOrderTrace.createEvent;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.DynamicTest.dynamicTest;

import dev.mailrun.verification.order.ClusterTimeline;
import dev.mailrun.verification.order.OrderChecker;
import dev.mailrun.verification.trace.OrderChange;
import dev.mailrun.verification.trace.OrderPlan.ResetTarget;
import dev.mailrun.verification.trace.OrderSend.Outcome;
import dev.mailrun.verification.trace.OrderView.Stage;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.junit.jupiter.api.DynamicTest;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestFactory;

/** Shows that a correct order passes, and that each check fails on a damaged one. */
class OrderCheckerTest {
  @Test
  void correctOrderPasses() {
    assertThat(listViolations(new SampleOrderTrace())).isEmpty();
  }

  @Test
  void holdAcrossTheClosingTimeAllowsALateEvent() {
    var trace = new SampleOrderTrace();
    trace.acceptLateAddress();
    trace.addClusterHold(9_000, 16_000);

    assertThat(listViolations(trace)).isEmpty();
  }

  @Test
  void orderThatIsPurgedAfterItsRetentionAllowsARepeat() {
    var trace = new SampleOrderTrace();
    trace.last.clearState().setAnsweredMillis(90_000).addEvents(createEvent("note", "UNREAD"));
    trace.repeatedNote.setOutcome(Outcome.OUTCOME_ACCEPTED);

    assertThat(listViolations(trace)).isEmpty();
  }

  @TestFactory
  List<DynamicTest> damagedResetsFail() {
    return List.of(
        expect("PROGRESS: stuck", t -> t.order.setError("stuck")),
        expect("UNREAD_EVENTS: the last event", t -> t.failed.getEventsBuilder(0).setState("READ")),
        expect(
            "UNREAD_EVENTS: the last event that the failed order read, deposit",
            t ->
                t.order
                    .addViewsBuilder()
                    .setStage(Stage.STAGE_FAILED_AGAIN)
                    .addEvents(createEvent("deposit", "READ"))),
        expect(
            "UNREAD_EVENTS: the unread note",
            t -> t.completed.getEventsBuilder(5).setState("READ")),
        expect("RESETS: the label", t -> t.failed.setLabel("open")),
        expect("RESETS: the reset has not", t -> t.shipped.getEventsBuilder(1).setState("UNREAD")),
        expect(
            "RESETS: the reset has not",
            t -> t.shipped.getEventsBuilder(2).setState("DEAD_LETTER")),
        expect("RESETS: the result", t -> t.completed.setResult("unpaid")),
        expect("RESETS: the reset succeeded without force", t -> t.reset.setNeededForce(false)),
        expect(
            "RESETS: the reset was refused without force",
            t -> {
              t.plan.setResetTarget(ResetTarget.RESET_TARGET_SHIP_STEP).setClosePolicy("ABANDON");
              t.shipped.clearKeyDeadLetters();
            }),
        expect(
            "RESETS: the reset has refused the buffered payment",
            t ->
                t.shipped.addKeyDeadLetters(createEvent("payment", "").setRefusedByRunId("order"))),
        expect(
            "RESETS: the reset has stored the buffered payment",
            t -> t.plan.setResetTarget(ResetTarget.RESET_TARGET_SHIP_STEP)),
        expect("CHILD_POLICIES: the child of the open", t -> t.open.setChildState("CANCELLED")),
        expect("CHILD_POLICIES: the child of the failed", t -> t.failed.setChildState("RUNNING")),
        expect("CHILD_POLICIES: the child of the failed", t -> t.plan.setClosePolicy("ABANDON")),
        expect("ERASURE", t -> t.erased.setLabel("shipped")),
        expect("ERASURE", t -> t.erased.setResult("paid")));
  }

  @TestFactory
  List<DynamicTest> damagedKeysFail() {
    return List.of(
        expect("P1: the mailbox", t -> t.completed.removeEvents(0)),
        expect("P1: the order was purged", t -> t.last.clearState()),
        expect("KEY_LOSS", t -> t.shipped.clearKeyDeadLetters()),
        expect("KEY_LOSS", t -> t.completed.addEvents(createEvent("payment", "READ"))),
        expect("KEY_LOSS", t -> t.payment.setOutcome(Outcome.OUTCOME_OTHER_REFUSAL)),
        expect("ANSWERS", t -> t.completed.addEvents(createEvent("late", "DISCARDED"))),
        expect("KEY_DUPLICATES", t -> t.repeatedNote.setOutcome(Outcome.OUTCOME_ACCEPTED)),
        expect("KEY_DUPLICATES", t -> t.last.addEvents(createEvent("note", "UNREAD"))),
        expect("KEY_EXPIRY", t -> t.bufferedAddress.setInvokedMillis(7_900)),
        expect("KEY_EXPIRY", t -> t.bufferedAddress.setAnsweredMillis(400)),
        expect("KEY_EXPIRY", t -> t.addClusterHold(4_500, 8_500)),
        expect("REPLIES: a request has no reply", t -> t.deposit.setReplyState("PENDING")),
        expect("REPLIES: a repeated", t -> t.repeatedDeposit.setReplyState("PENDING")),
        expect("REPLIES: a repeated", t -> t.plan.setErases(false)),
        expect(
            "REPLIES: a repeated",
            t -> {
              t.plan.setErases(false);
              t.repeatedDeposit.setReplyState("REPLIED").setReply("another receipt");
            }));
  }

  @TestFactory
  List<DynamicTest> damagedClosingTimesFail() {
    String accepted = "CLOSING_TIMES: an event was accepted";
    String refused = "CLOSING_TIMES: an event was refused";
    return List.of(
        expect(accepted, SampleOrderTrace::acceptLateAddress),
        expect(accepted, t -> t.completed.getEventsBuilder(0).setAcceptedMillis(10_000)),
        expect(
            accepted,
            t -> {
              t.acceptLateAddress();
              t.addClusterHold(9_000, 12_000);
              t.addClusterHold(12_100, 16_000);
            }),
        expect(refused, t -> t.plan.setCutoffMillis(15_006)),
        expect(refused, t -> t.addClusterHold(9_000, 16_000)),
        expect(refused, t -> t.reset.setHolds(true)),
        expect(refused, t -> t.shipped.getKeyDeadLettersBuilder(0).setRefusedByRunId("order")),
        expect(
            "CLOSING_TIMES: a closed name has reopened",
            t -> {
              t.addAddress("later", 17_000, Outcome.OUTCOME_ACCEPTED);
              t.completed.addEvents(createEvent("later", "DISCARDED"));
            }));
  }

  @TestFactory
  List<DynamicTest> damagedFeedsFail() {
    return List.of(
        expect("FEED: the feed has", t -> t.order.removeChanges(1)),
        expect("FEED: the feed has", t -> t.order.addChanges(t.order.getChanges(7))),
        expect(
            "FEED: the feed has",
            t -> t.order.addChanges(4, OrderChange.newBuilder().setKind("release_timeouts"))),
        expect("FEED: the closes", t -> t.plan.setErases(false)));
  }

  private static DynamicTest expect(String violationPrefix, Consumer<SampleOrderTrace> damage) {
    return dynamicTest(
        violationPrefix,
        () -> {
          var trace = new SampleOrderTrace();
          damage.accept(trace);

          assertThat(listViolations(trace)).anyMatch(text -> text.startsWith(violationPrefix));
        });
  }

  private static List<String> listViolations(SampleOrderTrace trace) {
    var cluster =
        new ClusterTimeline(
            trace.clusterHolds,
            /* bufferTimeoutLoweredMillis= */ 500,
            /* minBufferTimeoutMillis= */ 2_000,
            /* minRetentionMillis= */ 60_000,
            /* maxLagMillis= */ 1_000,
            /* maxLeadMillis= */ 0,
            /* hasFeed= */ true);
    List<String> violations = new ArrayList<>();
    OrderChecker.checkOrder(
        trace.order.build(),
        cluster,
        (promise, holds, violation) -> {
          if (!holds) {
            violations.add(promise + ": " + violation.get());
          }
        });
    return violations;
  }
}
