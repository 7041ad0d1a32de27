package dev.mailrun.sdk.internal.worker;

import static org.assertj.core.api.Assertions.assertThat;

import dev.mailrun.protocol.ResultCode;
import dev.mailrun.protocol.RunStatus;
import dev.mailrun.sdk.EventKey;
import dev.mailrun.sdk.PayloadDecodeException;
import dev.mailrun.sdk.workflow.ChildFailedException;
import dev.mailrun.sdk.workflow.ChildRun;
import dev.mailrun.sdk.workflow.Received;
import dev.mailrun.sdk.workflow.RunCancelledException;
import dev.mailrun.sdk.workflow.SendRefusedException;
import dev.mailrun.sdk.workflow.TerminalException;
import dev.mailrun.sdk.workflow.TimedOut;
import dev.mailrun.sdk.workflow.WaitOptions;
import dev.mailrun.sdk.workflow.Workflow;
import dev.mailrun.sdk.workflow.WorkflowDefinition;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.ValueSource;

/** Waits, the end of a run and messages between runs, against the real state machine. */
@ParameterizedClass(name = "threaded = {0}")
@ValueSource(booleans = {false, true})
final class WaitReplayTest {
  private static final EventKey<String> FIRST = EventKey.of("first", String.class);
  private static final EventKey<String> SECOND = EventKey.of("second", String.class);

  private final WorkerHarness harness;

  WaitReplayTest(boolean threaded) {
    harness = new WorkerHarness(threaded);
  }

  @AfterEach
  void closeHarness() {
    harness.close();
  }

  @Test
  void readsEventsOfSeveralKeysInMailboxOrder() {
    harness.run(
        (context, unused) -> {
          context.sleep(Duration.ofSeconds(1));
          var any =
              (Received<String>) context.waitForAny(List.of(FIRST, SECOND), WaitOptions.NO_TIMEOUT);
          List<Received<String>> batch =
              context.waitForBatch(List.of(FIRST, SECOND), 2, WaitOptions.NO_TIMEOUT);
          Received<String> last = context.waitFor(FIRST);
          return List.of(
              any.name(),
              batch.stream().map(Received::payload).toList(),
              last.sequence(),
              last.referenceId().value());
        });
    harness.send(SECOND, "a");
    harness.send(FIRST, "b");
    harness.send(SECOND, "c");
    harness.send(FIRST, "d");
    harness.advanceTime(Duration.ofSeconds(1));
    assertThat(harness.getResultJson()).isEqualTo("[\"second\",[\"b\",\"c\"],4,\"r4\"]");
  }

  @Test
  void roundsTimeoutsUpAndSaturatesThem() {
    harness.run(
        (context, unused) -> {
          context.waitFor(FIRST, WaitOptions.timeout(Duration.ZERO));
          context.sleepUntil(Instant.MIN);
          context.waitFor(FIRST, WaitOptions.timeout(Duration.ofNanos(1)));
          context.waitFor(FIRST, WaitOptions.deadline(Instant.MAX));
          return context.waitFor(
                  FIRST, WaitOptions.timeout(Duration.ofSeconds(Long.MAX_VALUE, 999_999_999)))
              instanceof Received;
        });
    assertThat(harness.describe().getOpenWait().getDeadline())
        .isEqualTo(EngineNode.START_MILLIS + 1);
    harness.advanceTime(Duration.ofDays(3650));
    harness.send(FIRST, "a");
    harness.advanceTime(Duration.ofDays(3650));
    harness.send(FIRST, "b");
    assertThat(harness.getResultJson()).isEqualTo("true");
  }

  @Test
  void closeOnTimeoutRefusesLateEventsAndEndsLaterWaits() {
    harness.run(
        (context, unused) -> {
          var outcome =
              (TimedOut<String>)
                  context.waitFor(
                      FIRST, WaitOptions.timeout(Duration.ofHours(24)).closeOnTimeout());
          context.setStatusValue(
              outcome.deadline().toEpochMilli() - context.startedAt().toEpochMilli());
          context.waitFor(SECOND);
          return context.waitFor(FIRST);
        });
    harness.advanceTime(Duration.ofHours(24));
    assertThat(harness.send(FIRST, "late")).isEqualTo(ResultCode.RESULT_CODE_EVENT_CLOSED);
    assertThat(harness.describe().getCustomStatus().getData().toStringUtf8()).isEqualTo("86400000");
    harness.send(SECOND, "a");
    assertThat(harness.describe().getFailure().getMessage()).contains("\"first\" is closed");
  }

  @Test
  void undecodablePayloadRaisesTheSameErrorOnEveryReplay() {
    List<String> messages = new CopyOnWriteArrayList<>();
    harness.run(
        (context, unused) -> {
          try {
            return context.waitFor(FIRST).payload();
          } catch (PayloadDecodeException e) {
            messages.add(e.getMessage());
            return context.waitFor(FIRST).payload();
          }
        });
    harness.send(FIRST, new byte[] {'{', (byte) 0xff});
    harness.send(FIRST, "valid");
    assertThat(harness.getResultJson()).isEqualTo("\"valid\"");
    assertThat(messages).hasSize(2).containsOnly(messages.getFirst());
  }

  @Test
  void cancellationCanBeCaughtForCompensation() {
    harness.run(
        (context, unused) -> {
          try {
            return context.waitFor(FIRST);
          } catch (RunCancelledException e) {
            context.step(
                "refund",
                step -> {
                  if (step.attempt() == 1) {
                    throw new IOException("bank is offline");
                  }
                });
            throw e;
          }
        });
    harness.cancel();
    assertThat(harness.describe().getStatus()).isEqualTo(RunStatus.RUN_STATUS_CANCELLING);
    harness.advanceTime(Duration.ofSeconds(1));
    assertThat(harness.describe().getStatus()).isEqualTo(RunStatus.RUN_STATUS_CANCELLED);
    assertThat(harness.readHistory().getLast().getStep().hasResult()).isTrue();
  }

  @Test
  void closeMailboxReturnsEveryUnreadEventAcrossPages() {
    harness.run(
        (context, unused) -> {
          context.waitFor(SECOND);
          List<Received<byte[]>> unread = context.closeMailbox();
          context.sleep(Duration.ofSeconds(1));
          return unread.size() + unread.getLast().payloadAs(String.class);
        });
    IntStream.range(0, 2500)
        .forEach(index -> harness.submitSend(WorkerHarness.RUN_ID, FIRST, "/" + index));
    harness.send(SECOND, "a");
    assertThat(harness.send(FIRST, "late")).isEqualTo(ResultCode.RESULT_CODE_RUN_CLOSED);
    harness.advanceTime(Duration.ofSeconds(1));
    assertThat(harness.getResultJson()).isEqualTo("\"2500/2499\"");
  }

  @Test
  void continueAsNewKeepsUnreadEventsAndChangesIdempotencyKeys() {
    List<String> keys = new CopyOnWriteArrayList<>();
    harness.deploy(
        (context, remaining) -> {
          String payload = context.waitFor(FIRST).payload();
          context.step("record", step -> keys.add(step.idempotencyKey()));
          return remaining == 0 ? payload : context.continueAsNew(remaining - 1);
        });
    harness.submitStart(WorkerHarness.RUN_ID, 2);
    harness.submitSend(WorkerHarness.RUN_ID, FIRST, "a");
    harness.submitSend(WorkerHarness.RUN_ID, FIRST, "b");
    harness.send(FIRST, "c");
    assertThat(harness.getResultJson()).isEqualTo("\"c\"");
    assertThat(keys).hasSize(3).doesNotHaveDuplicates();
  }

  @Test
  void childrenReportResultsAndFailures() {
    Workflow<Integer, Object> parent =
        (context, unused) -> {
          ChildRun<String> echo = context.startChild("echo", "child", 1, String.class);
          ChildRun<String> failing = context.startChild("failing", "child", 0, String.class);
          long sequence = context.send("echo", FIRST, "hello");
          try {
            return failing.awaitResult();
          } catch (ChildFailedException e) {
            return List.of(sequence, echo.awaitResult(), echo.awaitResult(), e.getMessage());
          }
        };
    Workflow<Integer, String> child =
        (context, input) -> {
          if (input == 0) {
            throw new TerminalException("no stock");
          }
          return context.waitFor(FIRST).payload();
        };
    harness.deployAll(
        WorkflowDefinition.of(WorkerHarness.WORKFLOW, Integer.class, parent),
        WorkflowDefinition.of("child", Integer.class, child));
    harness.submitStart(WorkerHarness.RUN_ID, null);
    harness.waitUntilIdle();
    assertThat(harness.getResultJson())
        .isEqualTo("[1,\"hello\",\"hello\",\"child run \\\"failing\\\" failed: no stock\"]");
  }

  @Test
  void refusalsFromOtherRunsAreCatchable() {
    harness.run(
        (context, unused) -> {
          try {
            return context.send("absent", FIRST, "a");
          } catch (SendRefusedException e) {
            context.setStatusValue(e.code());
            return context.startChild(context.runId(), WorkerHarness.WORKFLOW, null, String.class);
          }
        });
    harness.advanceTime(Duration.ofHours(1));
    assertThat(harness.describe().getCustomStatus().getData().toStringUtf8())
        .isEqualTo("\"run_not_found\"");
    assertThat(harness.describe().getFailure().getMessage())
        .endsWith("was not started: already_exists");
  }

  @Test
  void removedTimeoutKeepsTheDeadlineOfAnOpenWait() {
    harness.run(
        (context, unused) -> context.waitFor(FIRST, WaitOptions.timeout(Duration.ofSeconds(8))));
    harness.deploy(
        (context, unused) -> context.waitFor(FIRST, WaitOptions.NO_TIMEOUT) instanceof TimedOut);

    harness.advanceTime(Duration.ofSeconds(9));

    assertThat(harness.getResultJson()).isEqualTo("true");
  }

  @Test
  void callThatCannotReturnARecordedTimeoutParksTheRun() {
    harness.run(
        (context, unused) -> context.waitFor(FIRST, WaitOptions.timeout(Duration.ofSeconds(8))));
    harness.deploy((context, unused) -> context.waitFor(FIRST).payload());

    harness.advanceTime(Duration.ofSeconds(9));

    assertThat(harness.describe().getFailure().getMessage()).contains("the outcome is a timeout");
  }
}
