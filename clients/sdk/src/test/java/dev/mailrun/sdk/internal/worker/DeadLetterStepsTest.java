package dev.mailrun.sdk.internal.worker;

import static org.assertj.core.api.Assertions.assertThat;

import dev.mailrun.protocol.Limits;
import dev.mailrun.sdk.EventKey;
import dev.mailrun.sdk.PayloadDecodeException;
import dev.mailrun.sdk.TypeToken;
import dev.mailrun.sdk.workflow.Loop;
import dev.mailrun.sdk.workflow.Received;
import dev.mailrun.sdk.workflow.WorkflowContext;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The completed steps that the dead letter of an undecodable event shows. */
@ParameterizedClass(name = "threaded = {0}")
@ValueSource(booleans = {false, true})
final class DeadLetterStepsTest {
  private static final EventKey<Integer> PAYMENT = EventKey.of("payment", Integer.class);
  private static final EventKey<Integer> CUSTOMS = EventKey.of("customs", Integer.class);

  private final WorkerHarness harness;

  DeadLetterStepsTest(boolean threaded) {
    harness = new WorkerHarness(threaded);
    harness.setLimits(16, 1 << 24, 0);
  }

  @AfterEach
  void closeHarness() {
    harness.close();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void errorAfterTheNextWaitShowsTheStepsOfItsRead(boolean decodesInStep) {
    harness.run(
        (context, unused) -> {
          Received<Integer> payment = context.waitFor(PAYMENT);
          runStep(context, "ship");
          context.waitFor(CUSTOMS);
          runStep(context, "declare");
          boolean isValid =
              decodesInStep
                  ? context.step("invoice", Boolean.class, step -> canDecode(payment))
                  : canDecode(payment);
          context.waitFor(CUSTOMS);
          return isValid;
        });
    sendPaymentAndCustoms();
    assertThat(harness.getCompletedSteps(1).getNamesList()).containsExactly("ship");
  }

  @Test
  void stepsAndWaitsInSkippedScopesCount() {
    harness.run(
        (context, unused) -> {
          Received<Integer> payment = context.waitFor(PAYMENT);
          runStep(context, "pack");
          context.loop(
              "parcels",
              Integer.class,
              0,
              index -> {
                context.scope("ship", Integer.class, () -> runStep(context, "ship-" + index));
                context.sleep(Duration.ZERO);
                if (index == 1) {
                  context.scope("customs", Integer.class, () -> context.waitFor(CUSTOMS).payload());
                }
                return index == 2 ? Loop.exit(0) : Loop.next(index + 1);
              });
          runStep(context, "declare");
          context.waitFor(CUSTOMS);
          return canDecode(payment);
        });
    sendPaymentAndCustoms();
    assertThat(harness.getCompletedSteps(1).getNamesList())
        .containsExactly("pack", "ship-0", "ship-1");
  }

  @Test
  void everyUndecodableEventOfACloseMailboxShowsTheLaterSteps() {
    int eventCount = Limits.MAX_OUTCOME_EVENTS + 1;
    harness.submitStart(WorkerHarness.RUN_ID, null);
    for (int index = 0; index < eventCount; index++) {
      harness.submitSend(WorkerHarness.RUN_ID, PAYMENT, "text");
    }
    harness.deploy(
        (context, unused) -> {
          long validCount =
              context.closeMailbox().stream().filter(event -> canDecode(event)).count();
          return validCount + runStep(context, "archive");
        });
    harness.waitUntilIdle();
    assertThat(harness.getResultJson()).isEqualTo("0");
    for (int sequence : List.of(1, eventCount)) {
      assertThat(harness.getCompletedSteps(sequence).getNamesList()).containsExactly("archive");
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {20, 200})
  void laterLoopRecordsOmitStepNames(int stepsBeforeWait) {
    harness.run(
        (context, unused) -> {
          Received<Integer> payment = context.waitFor(PAYMENT);
          context.loop(
              "polling",
              Integer.class,
              1,
              iteration -> {
                context.scope("attempt", Integer.class, () -> runStep(context, "poll"));
                if (iteration == stepsBeforeWait) {
                  context.waitFor(CUSTOMS);
                }
                return iteration == 200 ? Loop.exit(0) : Loop.next(iteration + 1);
              });
          context.waitFor(CUSTOMS);
          return canDecode(payment);
        });
    sendPaymentAndCustoms();

    assertThat(harness.getCompletedSteps(1).getCount()).isEqualTo(stepsBeforeWait);
    assertThat(harness.getCompletedSteps(1).getNamesList())
        .hasSize(Math.min(stepsBeforeWait, 85))
        .containsOnly("poll");
    assertThat(harness.getCommits().stream().flatMap(commit -> commit.getEntriesList().stream()))
        .filteredOn(entry -> entry.getMarker().hasScope() && entry.getMarker().getValue() > 100)
        .map(entry -> entry.getMarker().getScope().getEarlierReadSteps().getNamesCount())
        .hasSize(100)
        .containsOnly(0);
  }

  @Test
  void recordsOfIterationsWithoutStepsOmitStepNames() {
    harness.run(
        (context, unused) -> {
          Received<Integer> payment = context.waitFor(PAYMENT);
          context.loop(
              "polling",
              Integer.class,
              1,
              iteration -> {
                if (iteration == 1 || iteration == 70) {
                  runStep(context, "poll-" + iteration);
                }
                context.currentTime();
                return iteration == 200 ? Loop.exit(0) : Loop.next(iteration + 1);
              });
          context.waitFor(CUSTOMS);
          return canDecode(payment);
        });
    sendPaymentAndCustoms();

    assertThat(harness.getCompletedSteps(1).getNamesList()).containsExactly("poll-1", "poll-70");
    assertThat(harness.getCommits().stream().flatMap(commit -> commit.getEntriesList().stream()))
        .filteredOn(entry -> entry.getMarker().hasScope() && entry.getMarker().getValue() > 128)
        .map(entry -> entry.getMarker().getScope().getEarlierReadSteps().getNamesCount())
        .hasSize(72)
        .containsOnly(0);
  }

  private void sendPaymentAndCustoms() {
    harness.send(PAYMENT, "text");
    harness.send(CUSTOMS, 1);
    harness.send(CUSTOMS, 1);
    assertThat(harness.getResultJson()).isEqualTo("false");
  }

  private static int runStep(WorkflowContext context, String name) {
    return context.step(name, Integer.class, step -> 0);
  }

  private static boolean canDecode(Received<?> event) {
    try {
      event.payloadAs(TypeToken.of(Integer.class));
      return true;
    } catch (PayloadDecodeException e) {
      return false;
    }
  }
}
