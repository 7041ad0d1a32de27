package dev.mailrun.sdk.internal.worker;

import static org.assertj.core.api.Assertions.assertThat;

import dev.mailrun.protocol.RunStatus;
import dev.mailrun.sdk.EventKey;
import dev.mailrun.sdk.workflow.Workflow;
import dev.mailrun.sdk.workflow.WorkflowContext;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** A handler is cached and resumed only if the history has all that it has passed. */
final class CachedHandlerTest {
  private static final EventKey<String> PAYMENT = EventKey.of("payment", String.class);

  private final WorkerHarness harness = new WorkerHarness(true);
  private final AtomicInteger executionCount = new AtomicInteger();

  @AfterEach
  void closeHarness() {
    harness.close();
  }

  @Test
  void handlerWhoseCommitWasTruncatedIsReplayed() {
    harness.run(createHandler(17));
    int countAtParking = executionCount.get();

    harness.resume();

    assertThat(executionCount).hasValue(countAtParking + 1);
    assertThat(harness.describe().getStatus()).isEqualTo(RunStatus.RUN_STATUS_PARKED);
    assertThat(harness.describe().getFailure().getType()).isEqualTo("TooManyLabels");
  }

  @Test
  void handlerIsReplayedAfterAForcedRecovery() {
    harness.run(createHandler(16));
    int countAtWait = executionCount.get();
    harness.send(PAYMENT, "first");
    assertThat(executionCount).hasValue(countAtWait);

    harness.update(node -> node.recoveryId = 1);
    harness.send(PAYMENT, "second");

    assertThat(executionCount).hasValue(countAtWait + 1);
    assertThat(harness.getResultJson()).isEqualTo("\"first second\"");
  }

  @Test
  void onlyOneHandlerAboveTheBudgetIsKept() {
    harness.setLimits(8, 1 << 20, 256);
    harness.deploy(
        (context, unused) -> {
          executionCount.incrementAndGet();
          String document = context.step("scan", String.class, step -> "x".repeat(600_000));
          return context.waitFor(PAYMENT).payload() + document.length();
        });
    for (String runId : List.of("first", "second")) {
      harness.submitStart(runId, null);
      harness.waitUntilIdle();
    }
    int countAtWaits = executionCount.get();

    harness.submitSend("second", PAYMENT, "paid");
    harness.waitUntilIdle();
    assertThat(executionCount).hasValue(countAtWaits);
    harness.submitSend("first", PAYMENT, "paid");
    harness.waitUntilIdle();
    assertThat(executionCount.get()).isGreaterThan(countAtWaits);
  }

  @Test
  void uncachedHandlerIsReplayedOnceForAllUnreadEvents() {
    harness.setLimits(8, 1 << 20, 0);
    harness.run(createHandler(0));
    int countAtWait = executionCount.get();

    harness.submitSend(WorkerHarness.RUN_ID, PAYMENT, "first");
    harness.submitSend(WorkerHarness.RUN_ID, PAYMENT, "second");
    harness.waitUntilIdle();

    assertThat(harness.getResultJson()).isEqualTo("\"first second\"");
    assertThat(executionCount).hasValue(countAtWait + 1);
  }

  private Workflow<Integer, String> createHandler(int labelCount) {
    return (context, unused) -> {
      executionCount.incrementAndGet();
      recordLongHistory(context);
      for (int index = 0; index < labelCount; index++) {
        context.setLabel("parcel" + index, "packed");
      }
      var unusedId = context.randomUuid();
      return context.waitFor(PAYMENT).payload() + " " + context.waitFor(PAYMENT).payload();
    };
  }

  private static void recordLongHistory(WorkflowContext context) {
    for (int index = 0; index < 70; index++) {
      context.step("pack", step -> {});
    }
  }
}
