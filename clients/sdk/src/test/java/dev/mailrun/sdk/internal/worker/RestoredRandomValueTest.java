package dev.mailrun.sdk.internal.worker;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.mailrun.protocol.ResetRun;
import dev.mailrun.sdk.EventKey;
import dev.mailrun.sdk.workflow.Loop;
import dev.mailrun.sdk.workflow.TerminalException;
import dev.mailrun.sdk.workflow.Workflow;
import dev.mailrun.sdk.workflow.WorkflowDefinition;
import dev.mailrun.testing.ExpectedToFail;
import java.time.Duration;
import java.util.Collections;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Two nodes with the same log and secret stand for a cluster and its restored backup. */
final class RestoredRandomValueTest {
  private static final EventKey<Integer> AMOUNT = EventKey.of("amount", Integer.class);
  private static final int DRAW_COUNT = 6;

  @Test
  void restoredRunDrawsTheSameUuidsWhateverItsCacheAndItsFailedAttempts() {
    Set<UUID> expected = drawUuids("secret", 0, 0, 16);

    assertThat(drawUuids("secret", 0, 2, 0))
        .hasSize(DRAW_COUNT)
        .containsExactlyElementsOf(expected);
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "other"})
  void equalRunWithoutTheSecretDrawsOtherUuids(String secret) {
    assertThat(drawUuids(secret, 0, 0, 0))
        .hasSize(DRAW_COUNT)
        .doesNotContainAnyElementsOf(drawUuids("secret", 0, 0, 0));
  }

  /** A task without a seed writes a record without a count, as a worker of 0.4.0 does. */
  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3})
  void noUuidRepeatsAfterARecordWithoutACount(int unseededEventNumber) {
    assertThat(drawUuids("secret", unseededEventNumber, 0, 0)).hasSize(DRAW_COUNT);
  }

  @Test
  void resetThatDiscardsNoDrawKeepsLaterUuids() {
    assertThat(drawAcrossFailure(true, WorkerHarness::resume))
        .hasSize(3)
        .isEqualTo(drawAcrossFailure(false, harness -> {}));
  }

  @Test
  void resetThatDiscardsADrawRepeatsNoUuidAndKeepsThoseOfTheNextGeneration() {
    List<UUID> original = drawAcrossFailure(false, harness -> {});

    List<UUID> drawn =
        drawAcrossFailure(
            true, harness -> harness.reset(ResetRun.newBuilder().setPosition(0).setForce(true)));

    assertThat(drawn).hasSize(4).startsWith(original.getFirst()).endsWith(original.getLast());
    assertThat(drawn.subList(1, 3)).doesNotContainAnyElementsOf(original);
  }

  @Test
  @ExpectedToFail(
      reason = "journal/restored-random-values.md",
      messagePattern = "last UUID of the restored run")
  void restoredRunDrawsTheValuesThatFollowedALaterReset() {
    List<UUID> original =
        drawAcrossFailure(
            true, harness -> harness.reset(ResetRun.newBuilder().setPosition(0).setForce(true)));

    List<UUID> restored = drawAcrossFailure(false, harness -> {});

    assertThat(restored.get(1))
        .as("the last UUID of the restored run's first generation")
        .isEqualTo(original.get(2));
  }

  /** Returns the distinct UUIDs from before and after a step, and from the next generation. */
  private static List<UUID> drawAcrossFailure(boolean failsOnce, Consumer<WorkerHarness> repair) {
    Set<UUID> drawn = Collections.synchronizedSet(new LinkedHashSet<>());
    var isOutage = new AtomicBoolean(failsOnce);
    Workflow<Integer, Integer> handler =
        (context, generation) -> {
          drawn.add(context.randomUuid());
          if (generation == 1) {
            return 0;
          }
          context.step(
              "validate",
              step -> {
                if (isOutage.getAndSet(false)) {
                  throw new TerminalException("unavailable");
                }
              });
          drawn.add(context.randomUuid());
          return context.continueAsNew(1);
        };
    try (var harness = new WorkerHarness(true)) {
      setSecret(harness, "secret");
      harness.deployAll(
          WorkflowDefinition.of(WorkerHarness.WORKFLOW, Integer.class, handler).parkOnFailure());
      harness.submitStart(WorkerHarness.RUN_ID, 0);
      harness.waitUntilIdle();
      repair.accept(harness);
      assertThat(harness.getResultJson()).isEqualTo("0");
    }
    return List.copyOf(drawn);
  }

  private static Set<UUID> drawUuids(
      String secret, int unseededEventNumber, int failureCount, int maxCachedHandlers) {
    Set<UUID> drawn = Collections.synchronizedSet(new LinkedHashSet<>());
    var attemptCount = new AtomicInteger();
    try (var harness = new WorkerHarness(true)) {
      harness.setLimits(16, 1 << 24, maxCachedHandlers);
      setSecret(harness, secret);
      harness.run(
          (context, unused) -> {
            drawn.add(context.randomUuid());
            context.step(
                "book",
                Integer.class,
                step -> {
                  if (attemptCount.incrementAndGet() <= failureCount) {
                    throw new IllegalStateException("unavailable");
                  }
                  return 0;
                });
            context.loop(
                "amounts",
                Integer.class,
                0,
                count -> {
                  context.waitFor(AMOUNT);
                  drawn.add(context.randomUuid());
                  return count == 2 ? Loop.exit(count) : Loop.next(count + 1);
                });
            drawn.add(context.randomUuid());
            context.waitFor(AMOUNT);
            return drawn.add(context.randomUuid());
          });
      for (int count = 0; count < failureCount; count++) {
        harness.advanceTime(Duration.ofHours(1));
      }
      for (int count = 1; count <= 4; count++) {
        setSecret(harness, count == unseededEventNumber ? "" : secret);
        harness.send(AMOUNT, 1);
      }
    }
    return drawn;
  }

  private static void setSecret(WorkerHarness harness, String secret) {
    harness.update(node -> node.randomSecret = ByteString.copyFromUtf8(secret));
    harness.advanceTime(Duration.ofMillis(1));
  }
}
