package dev.mailrun.sdk.internal.worker;

import static org.assertj.core.api.Assertions.assertThat;

import dev.mailrun.protocol.RunStatus;
import dev.mailrun.sdk.EventKey;
import dev.mailrun.sdk.workflow.Workflow;
import dev.mailrun.sdk.workflow.WorkflowContext;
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
