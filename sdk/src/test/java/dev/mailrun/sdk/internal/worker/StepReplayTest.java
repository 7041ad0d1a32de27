package dev.mailrun.sdk.internal.worker;

import static org.assertj.core.api.Assertions.assertThat;

import dev.mailrun.protocol.CommitTask;
import dev.mailrun.protocol.Limits;
import dev.mailrun.protocol.RunStatus;
import dev.mailrun.sdk.EventKey;
import dev.mailrun.sdk.workflow.Step;
import dev.mailrun.sdk.workflow.StepFailedException;
import dev.mailrun.sdk.workflow.StepOptions;
import dev.mailrun.sdk.workflow.Workflow;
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
      harness.advanceTime(Duration.ofSeconds(seconds).minusMillis(1));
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
  void divergenceParksTheRunUntilTheCodeIsFixed() {
    harness.run((context, unused) -> context.waitFor(FIRST).payload());
    harness.deploy((context, unused) -> context.step("ship", String.class, step -> "shipped"));
    harness.send(FIRST, "a");
    assertThat(harness.describe().getStatus()).isEqualTo(RunStatus.RUN_STATUS_PARKED);
    assertThat(harness.describe().getFailure().getMessage())
        .isEqualTo(
            "run \"run\" departs from its history at position 0: recorded wait for [first], attempted step \"ship\"");

    harness.deploy((context, unused) -> "early");
    harness.resume();
    assertThat(harness.describe().getFailure().getMessage()).endsWith("attempted completion");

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
