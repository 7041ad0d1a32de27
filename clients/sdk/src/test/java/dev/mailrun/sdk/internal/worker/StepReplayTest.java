package dev.mailrun.sdk.internal.worker;

import static org.assertj.core.api.Assertions.assertThat;

import dev.mailrun.protocol.CommitTask;
import dev.mailrun.protocol.HistoryEntry;
import dev.mailrun.protocol.Limits;
import dev.mailrun.protocol.ResetRun;
import dev.mailrun.protocol.RunStatus;
import dev.mailrun.sdk.EventKey;
import dev.mailrun.sdk.internal.foreign.ForeignFailure;
import dev.mailrun.sdk.workflow.Received;
import dev.mailrun.sdk.workflow.Step;
import dev.mailrun.sdk.workflow.StepFailedException;
import dev.mailrun.sdk.workflow.StepOptions;
import dev.mailrun.sdk.workflow.TerminalException;
import dev.mailrun.sdk.workflow.Workflow;
import dev.mailrun.testing.ExpectedToFail;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Steps, markers, divergence and suspension, against the real state machine. */
@ParameterizedClass(name = "threaded = {0}")
@ValueSource(booleans = {false, true})
final class StepReplayTest {
  private static final EventKey<String> FIRST = EventKey.of("first", String.class);
  private static final EventKey<String> SECOND = EventKey.of("second", String.class);

  private final WorkerHarness harness;

  StepReplayTest(boolean threaded) {
    harness = new WorkerHarness(threaded);
  }

  @AfterEach
  void closeHarness() {
    harness.close();
  }

  @Test
  void stepResultTravelsWithTheNextWaitAndIsNotRepeated() {
    var callCount = new AtomicInteger();
    harness.run(
        (context, unused) -> {
          Object result =
              context.step("count", Object.class, step -> List.of(callCount.incrementAndGet()));
          context.waitFor(FIRST);
          return result.getClass().getSimpleName();
        });
    assertThat(harness.getCommits())
        .singleElement()
        .extracting(CommitTask::getEntriesCount)
        .isEqualTo(2);
    harness.send(FIRST, "a");
    assertThat(harness.getResultJson()).isEqualTo("\"ArrayList\"");
    assertThat(callCount).hasValue(1);
  }

  @Test
  void everythingBeforeAStepIsCommittedFirst() {
    harness.run(
        (context, unused) -> {
          context.setStatusValue("starting");
          context.step("first", step -> {});
          context.currentTime();
          context.step("second", step -> {});
          return null;
        });
    assertThat(harness.getCommits())
        .extracting(CommitTask::getEntriesCount)
        .containsExactly(0, 2, 1);
    assertThat(harness.getResultJson()).isEqualTo("null");
  }

  @Test
  void commitHasThePositionOfItsStatusValue() {
    harness.run(
        (context, unused) -> {
          context.step("first", step -> {});
          context.currentTime();
          context.setStatusValue("charging");
          context.currentTime();
          context.step("second", step -> {});
          return null;
        });
    assertThat(harness.getCommits())
        .filteredOn(CommitTask::hasStatusValue)
        .extracting(CommitTask::getStatusPosition)
        .containsExactly(2);
  }

  @Test
  void retriesWithDurableBackoffAndOneIdempotencyKey() {
    List<String> keys = new CopyOnWriteArrayList<>();
    var options =
        StepOptions.DEFAULT
            .withMaxAttempts(4)
            .withBackoff(Duration.ofSeconds(1), Duration.ofSeconds(3));
    harness.run(
        (context, unused) ->
            context.step(
                "book",
                String.class,
                options,
                step -> {
                  keys.add(step.idempotencyKey());
                  throw new IOException("attempt " + step.attempt());
                }));
    for (int seconds = 1; seconds <= 3; seconds++) {
      long backoffMillis = harness.describe().getOpenWait().getTimeoutMs();
      assertThat(backoffMillis).isBetween(500L * seconds, 1_000L * seconds);
      harness.advanceTime(Duration.ofMillis(backoffMillis - 1));
      assertThat(keys).hasSize(seconds);
      harness.advanceTime(Duration.ofMillis(1));
    }
    assertThat(keys).hasSize(4).containsOnly(keys.getFirst());
    assertThat(harness.describe().getStatus()).isEqualTo(RunStatus.RUN_STATUS_FAILED);
    assertThat(harness.describe().getFailure().getMessage())
        .isEqualTo("step \"book\" failed with java.io.IOException: attempt 4");
  }

  @Test
  void parallelStepsRetryOnlyFailedBranchesAndSplitLargeCommits() {
    List<String> keys = new CopyOnWriteArrayList<>();
    List<Step<byte[]>> steps =
        IntStream.range(0, 6)
            .mapToObj(
                index ->
                    Step.of(
                        "fetch",
                        byte[].class,
                        step -> {
                          keys.add(step.idempotencyKey());
                          if (index == 2 && step.attempt() == 1) {
                            throw new IOException("offline");
                          }
                          return new byte[Limits.MAX_PAYLOAD_BYTES - index];
                        }))
            .toList();
    harness.run(
        (context, unused) ->
            context.parallel(steps).stream()
                .map(bytes -> Limits.MAX_PAYLOAD_BYTES - bytes.length)
                .toList());
    harness.advanceTime(Duration.ofSeconds(1));
    assertThat(harness.getResultJson()).isEqualTo("[0,1,2,3,4,5]");
    assertThat(keys).hasSize(7);
    assertThat(Set.copyOf(keys)).hasSize(6);
  }

  @Test
  void oversizedResultsFailWithTheirSize() {
    harness.run(
        (context, unused) -> {
          byte[] oversized = new byte[Limits.MAX_PAYLOAD_BYTES + 1];
          try {
            return context.step("export", byte[].class, step -> oversized);
          } catch (StepFailedException e) {
            context.setStatusValue(e.failureMessage());
            return oversized;
          }
        });
    assertThat(harness.describe().getCustomStatus().getData().toStringUtf8())
        .contains("step result has 1048577 bytes");
    assertThat(harness.describe().getFailure().getMessage())
        .contains("workflow result has 1048577 bytes");
  }

  @Test
  void currentTimeIsClusterTimeOfTheLastTask() {
    long dayMillis = 86_400_000;
    harness.update(node -> node.taskClusterTime = dayMillis);
    harness.run(
        (context, unused) -> {
          long firstDay = context.currentTime().toEpochMilli() / dayMillis;
          context.waitFor(FIRST);
          return List.of(firstDay, context.currentTime().toEpochMilli() / dayMillis);
        });
    harness.update(node -> node.taskClusterTime = 3 * dayMillis);
    harness.send(FIRST, "a");
    assertThat(harness.getResultJson()).isEqualTo("[1,3]");
  }

  /** A frame whose clocks are both an hour behind the previous one's has spent that in transit. */
  @ParameterizedTest(name = "node clock {0} h, cluster time {1} h")
  @CsvSource({"9, 9, 10", "10, 9, 9", "9, 10, 10"})
  void currentTimeIncludesTheTransitTimeOfTheTask(int nodeHour, int clusterHour, int expectedHour) {
    setNodeHours(10, 10);
    harness.run(
        (context, unused) -> {
          context.waitFor(FIRST);
          return Math.round(context.currentTime().toEpochMilli() / 3_600_000.0);
        });
    setNodeHours(nodeHour, clusterHour);
    harness.send(FIRST, "a");
    assertThat(harness.getResultJson()).isEqualTo(String.valueOf(expectedHour));
  }

  private void setNodeHours(int nodeHour, int clusterHour) {
    harness.update(
        node -> {
          node.nodeMillis = nodeHour * 3_600_000L;
          node.taskClusterTime = clusterHour * 3_600_000L;
        });
  }

  @Test
  void suspensionPassesAResourceThatUsesTheContext() {
    List<Exception> caught = new CopyOnWriteArrayList<>();
    harness.run(
        (context, unused) -> {
          try (AutoCloseable lock = () -> context.step("unlock", step -> {})) {
            return context.waitFor(FIRST).payload();
          } catch (Exception e) {
            return caught.add(e);
          }
        });
    harness.send(FIRST, "a");
    assertThat(caught).isEmpty();
    assertThat(harness.getResultJson()).isEqualTo("\"a\"");
  }

  private static final class UnprintableException extends TerminalException {
    private static final long serialVersionUID = 1;

    UnprintableException() {
      super("");
    }

    @Override
    public String getMessage() {
      throw new IllegalStateException("the message has a null field");
    }
  }

  @Test
  void exceptionWhoseMessageThrowsFailsItsStepAndItsRun() {
    var callCount = new AtomicInteger();
    harness.run(
        (context, unused) -> {
          try {
            context.step(
                "charge",
                step -> {
                  callCount.incrementAndGet();
                  throw new UnprintableException();
                });
          } catch (StepFailedException e) {
            throw new UnprintableException();
          }
          return null;
        });
    assertThat(harness.describe().getStatus()).isEqualTo(RunStatus.RUN_STATUS_FAILED);
    assertThat(harness.describe().getFailure().getType()).endsWith("UnprintableException");
    assertThat(callCount).hasValue(1);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"Cancelled", "WorkerShutdown", "StepCrash", "StepNotStarted", "StepReset"})
  void exceptionWithTheNameOfAWorkersOutcomeCountsAsAnAttempt(String type) {
    List<Integer> attempts = new CopyOnWriteArrayList<>();
    harness.run(
        (context, unused) ->
            context.step(
                "charge",
                Integer.class,
                step -> {
                  attempts.add(step.attempt());
                  if (attempts.size() == 1) {
                    throw new NamedException(type);
                  }
                  return step.attempt();
                }));
    harness.advanceTime(Duration.ofSeconds(1));
    assertThat(attempts).containsExactly(1, 2);
  }

  @SuppressWarnings("serial") // It is never serialized.
  private static final class NamedException extends RuntimeException implements ForeignFailure {
    private final String type;

    NamedException(String type) {
      this.type = type;
    }

    @Override
    public Details getDetails() {
      return new Details(type, "", "", false);
    }
  }

  @Test
  void eventThatARetriedStepCannotDecodeIsADeadLetter() {
    harness.run(
        (context, unused) -> {
          Received<String> event = context.waitFor(FIRST);
          return context.step(
              "book", String.class, step -> step.attempt() < 3 ? event.payload() : "skipped");
        });
    harness.send(FIRST, List.of());
    assertThat(harness.describe().getDeadLetterCount()).isEqualTo(1);

    harness.advanceTime(Duration.ofHours(1));
    harness.advanceTime(Duration.ofHours(1));
    assertThat(harness.getResultJson()).isEqualTo("\"skipped\"");
    assertThat(harness.readHistory()).filteredOn(HistoryEntry::hasMarker).hasSize(1);
  }

  @Test
  @ExpectedToFail(
      reason = "the SDK cannot tell a step in finally from one in a catch block that rethrows",
      messagePattern = "history_length: 3.*but was: RUN_STATUS_RUNNING")
  void fixedCodeDecodesAnEventWhoseErrorHasPassedAStepInFinally() {
    harness.run(createUnlockingHandler(Long.class));
    harness.send(FIRST, 9.5);
    harness.deploy(createUnlockingHandler(Double.class));
    harness.advanceTime(Duration.ofHours(1));
    assertThat(harness.getResultJson()).isEqualTo("9.5");
  }

  @Test
  void resetLetsFixedCodeDecodeAnEventWhoseErrorHasPassedAStepInFinally() {
    harness.run(createUnlockingHandler(Long.class));
    harness.send(FIRST, 9.5);
    for (int count = 0; count < 5; count++) {
      harness.advanceTime(Duration.ofSeconds(2));
    }
    assertThat(harness.describe().getFailure().getMessage())
        .contains("mailrun reset --position 1 --force");
    harness.deploy(createUnlockingHandler(Double.class));

    harness.reset(ResetRun.newBuilder().setPosition(1).setForce(true));

    assertThat(harness.getResultJson()).isEqualTo("9.5");
    assertThat(harness.describe().getDeadLetterCount()).isZero();
  }

  private static Workflow<Integer, Object> createUnlockingHandler(Class<?> type) {
    return (context, unused) -> {
      Received<?> event = context.waitFor(EventKey.of(FIRST.name(), type));
      try {
        return event.payload();
      } finally {
        context.step("unlock", step -> {});
      }
    };
  }

  @Test
  void recordedValuesAreEqualOnReplay() {
    List<String> values = new CopyOnWriteArrayList<>();
    harness.run(
        (context, unused) -> {
          var uuid = context.randomUuid();
          values.add(context.currentTime() + "/" + context.newRandom().nextLong() + "/" + uuid);
          context.waitFor(FIRST);
          return List.of(uuid.version(), uuid.variant());
        });
    harness.send(FIRST, "a");
    assertThat(harness.getResultJson()).isEqualTo("[4,2]");
    assertThat(values).hasSize(2).containsOnly(values.getFirst());
  }

  @Test
  void versionMarkerSeparatesOldRunsFromNewOnes() {
    harness.run((context, unused) -> context.waitFor(FIRST).payload());
    harness.deploy(
        (context, unused) -> {
          int version = context.getVersion("second-event", 2);
          context.waitFor(version == 0 ? FIRST : SECOND);
          return version + "/" + context.getVersion("second-event", 2);
        });
    harness.submitStart("new", null);
    harness.submitSend("new", SECOND, "a");
    harness.send(FIRST, "a");
    assertThat(harness.getResultJson()).isEqualTo("\"0/0\"");
    assertThat(harness.describe("new").getResult().getData().toStringUtf8()).isEqualTo("\"2/2\"");
  }

  @Test
  void backoffOfACancelledStepDoesNotDelayTheRetryOfAnother() {
    StepOptions slowRetry =
        StepOptions.DEFAULT.withBackoff(Duration.ofHours(1), Duration.ofHours(1)).cancellable();
    Step<Integer> track = new Step<>("track", Integer.class, slowRetry, step -> 0);
    Step<Integer> refund = Step.of("refund", Integer.class, step -> 1 / (step.attempt() - 1));
    harness.run(
        (context, unused) -> {
          context.shield(() -> context.sleep(Duration.ofSeconds(1)));
          return context.parallel(List.of(track, refund));
        });
    harness.cancel();
    harness.advanceTime(Duration.ofSeconds(1));
    harness.advanceTime(Duration.ofSeconds(2));

    assertThat(harness.describe().getStatus()).isEqualTo(RunStatus.RUN_STATUS_CANCELLED);
  }

  @Test
  void divergenceParksTheRunUntilTheCodeIsFixed() {
    harness.run((context, unused) -> context.waitFor(FIRST).payload());
    harness.deploy((context, unused) -> context.step("ship", String.class, step -> "shipped"));
    harness.send(FIRST, "a");
    assertThat(harness.describe().getStatus()).isEqualTo(RunStatus.RUN_STATUS_PARKED);
    assertThat(harness.describe().getFailure().getMessage())
        .isEqualTo(
            "run \"run\" departs from its history at position 0: recorded wait for [first], attempted step \"ship\"."
                + " Deploy code that matches the history, or discard the rest of it with 'mailrun reset --position 0'");

    harness.deploy((context, unused) -> "early");
    harness.resume();
    assertThat(harness.describe().getFailure().getMessage()).contains("attempted completion.");

    harness.deploy((context, unused) -> context.waitFor(FIRST).payload());
    harness.resume();
    assertThat(harness.getResultJson()).isEqualTo("\"a\"");
  }

  @Test
  void crashingHandlerIsRetriedAndParkedWithoutRepeatingItsStep() {
    var callCount = new AtomicInteger();
    harness.run(
        (context, unused) -> {
          context.step("charge", step -> callCount.incrementAndGet());
          throw new IllegalStateException("defect");
        });
    assertThat(harness.describe().getStatus()).isEqualTo(RunStatus.RUN_STATUS_RUNNING);
    for (int retry = 0; retry < 4; retry++) {
      harness.advanceTime(Duration.ofSeconds(2));
    }
    assertThat(harness.describe().getStatus()).isEqualTo(RunStatus.RUN_STATUS_PARKED);
    assertThat(harness.describe().getFailure().getMessage()).isEqualTo("defect");
    assertThat(callCount).hasValue(1);
  }

  @Test
  void catchingThrowableAndFinallyBlocksRecordNothingDuringSuspension() {
    List<String> stepNames = new CopyOnWriteArrayList<>();
    harness.run(
        (context, unused) -> {
          try {
            try {
              return context.waitFor(FIRST).payload();
            } finally {
              context.step("clean-up", step -> stepNames.add("clean-up"));
            }
          } catch (Throwable suspension) {
            return "swallowed";
          }
        });
    assertThat(harness.readHistory()).hasSize(1);
    assertThat(stepNames).isEmpty();
    harness.send(FIRST, "a");
    assertThat(harness.getResultJson()).isEqualTo("\"a\"");
    assertThat(stepNames).containsExactly("clean-up");
  }

  @Test
  void errorInAStepFailsTheTaskEvenIfItIsCaught() {
    var firstCall = new AtomicBoolean(true);
    harness.run(
        (context, unused) -> {
          try {
            return context.step(
                "load",
                String.class,
                step -> {
                  if (firstCall.getAndSet(false)) {
                    throw new NoClassDefFoundError("driver");
                  }
                  return "loaded";
                });
          } catch (Throwable error) {
            return "swallowed";
          }
        });
    assertThat(harness.readHistory()).isEmpty();
    harness.advanceTime(Duration.ofSeconds(1));
    assertThat(harness.getResultJson()).isEqualTo("\"loaded\"");
  }

  @Test
  void contextIsRefusedInsideAStep() {
    harness.run(
        (context, unused) ->
            context.step(
                "nested",
                Instant.class,
                StepOptions.DEFAULT.withMaxAttempts(1),
                step -> context.currentTime()));
    assertThat(harness.describe().getFailure().getMessage())
        .contains("cannot be used inside a step");
  }

  @Test
  void longHistoryIsReplayedInPages() {
    Workflow<Integer, Long> handler =
        (context, unused) -> {
          long count =
              IntStream.range(0, 12_000).filter(index -> context.currentTime() != null).count();
          context.waitFor(FIRST);
          return count;
        };
    harness.deploy(handler);
    harness.submitStart(WorkerHarness.RUN_ID, null);
    harness.waitUntilIdle();
    harness.deploy(handler);
    harness.send(FIRST, "a");
    assertThat(harness.getResultJson()).isEqualTo("12000");
    assertThat(harness.describe().getHistoryLength()).isEqualTo(12_001);
  }

  @Test
  void errorInAParallelStepKeepsTheResultsOfTheOthers() {
    var attempts = new CopyOnWriteArrayList<Integer>();
    var chargeCount = new AtomicInteger();
    var reserveCount = new AtomicInteger();
    Step<Integer> notify =
        Step.of(
            "notify",
            Integer.class,
            step -> {
              attempts.add(step.attempt());
              if (attempts.size() == 1) {
                throw new NoClassDefFoundError("mail/Client");
              }
              return 0;
            });
    Step<Integer> reserve =
        Step.of("reserve", Integer.class, step -> reserveCount.incrementAndGet());
    Step<Integer> charge =
        new Step<>(
            "charge",
            Integer.class,
            StepOptions.DEFAULT.atMostOnce(),
            step -> chargeCount.incrementAndGet());
    harness.run((context, unused) -> context.parallel(List.of(notify, reserve, charge)));
    harness.advanceTime(Duration.ofSeconds(1));
    harness.advanceTime(Duration.ofSeconds(1));

    assertThat(harness.getResultJson()).isEqualTo("[0,1,1]");
    assertThat(attempts).containsExactly(1, 1);
  }

  @Test
  void repeatedErrorInAParallelStepParksTheRun() {
    Step<Integer> notify =
        Step.of(
            "notify",
            Integer.class,
            step -> {
              throw new NoClassDefFoundError("mail/Client");
            });
    Step<Integer> reserve = Step.of("reserve", Integer.class, step -> 1);
    harness.run((context, unused) -> context.parallel(List.of(notify, reserve)));
    for (int retryCount = 0; retryCount < 8; retryCount++) {
      harness.advanceTime(Duration.ofSeconds(1));
    }

    assertThat(harness.describe().getStatus()).isEqualTo(RunStatus.RUN_STATUS_PARKED);
    assertThat(harness.describe().getFailure().getMessage()).isEqualTo("mail/Client");
  }
}
