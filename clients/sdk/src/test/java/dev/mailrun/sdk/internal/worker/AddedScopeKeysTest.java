package dev.mailrun.sdk.internal.worker;

import static org.assertj.core.api.Assertions.assertThat;

import dev.mailrun.protocol.RunStatus;
import dev.mailrun.sdk.EventKey;
import dev.mailrun.sdk.workflow.Loop;
import dev.mailrun.sdk.workflow.TerminalException;
import dev.mailrun.sdk.workflow.Workflow;
import dev.mailrun.sdk.workflow.WorkflowContext;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** A deploy that adds loops and scopes interrupts a step of a handler with many step names. */
final class AddedScopeKeysTest {
  private static final EventKey<Integer> AMOUNT = EventKey.of("amount", Integer.class);

  private final WorkerHarness harness = new WorkerHarness(false);
  private final List<String> keys = Collections.synchronizedList(new ArrayList<>());
  private int interruptedIndex;

  @AfterEach
  void closeHarness() {
    harness.close();
  }

  static IntStream listSeeds() {
    return IntStream.range(0, 50);
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void eachStepOfARandomHandlerHasOneKey(int seed) {
    interruptedIndex = 100 + 7 * seed % 300;
    harness.run(createHandler(seed, false));
    sendAwaitedEvents();
    harness.deploy(createHandler(seed, true));

    assertOnlyInterruptedKeyRepeats();
  }

  @Test
  void oneStepAfterTheUpgradeOfTheSdkKeepsTheKeysOfAJavaLoop() {
    interruptedIndex = 140;
    harness.update(node -> node.dropsKeyContexts = true);
    harness.run(this::runJavaLoop);
    sendEventsUntil(interruptedIndex - 1);
    harness.update(node -> node.dropsKeyContexts = false);
    sendAwaitedEvents();
    harness.deploy(this::runRewrittenLoop);

    assertOnlyInterruptedKeyRepeats();
  }

  @Test
  void oldBuildParksAfterTheNewBuildHasAddedThe65thName() {
    alternateBuilds(65);
    assertThat(keys).hasSize(65);
    assertThat(harness.describe().getStatus()).isEqualTo(RunStatus.RUN_STATUS_PARKED);
    assertThat(harness.describe().getFailure().getMessage()).contains("loop or scope", "book-65");
    harness.deploy(this::runRewrittenLoop);
    harness.resume();

    assertOnlyInterruptedKeyRepeats();
  }

  @Test
  void stepOfTheOldBuildKeepsItsKeyAfterTheNewBuildHasAddedALaterName() {
    alternateBuilds(66);
    harness.deploy(this::runRewrittenLoop);

    assertOnlyInterruptedKeyRepeats();
  }

  private void alternateBuilds(int nameCount) {
    interruptedIndex = nameCount;
    harness.run(this::runJavaLoop);
    sendEventsUntil(nameCount - 1);
    // The old build ends the iteration, because it could not pass a record of the loop.
    harness.send(AMOUNT, 1);
    harness.deploy(this::runRewrittenLoop);
    sendEventsUntil(nameCount);
    harness.deploy(this::runJavaLoop);
    sendAwaitedEvents();
  }

  private int runJavaLoop(WorkflowContext context, Integer unused) {
    for (int index = 0; ; index++) {
      context.waitFor(AMOUNT);
      runStep(context, index);
      context.waitFor(AMOUNT);
    }
  }

  private int runRewrittenLoop(WorkflowContext context, Integer unused) {
    return context.loop(
        "book",
        Integer.class,
        0,
        index -> {
          context.waitFor(AMOUNT);
          runStep(context, index);
          context.waitFor(AMOUNT);
          return new Loop<>(index + 1, index == 150);
        });
  }

  private void sendEventsUntil(int stepCount) {
    while (keys.size() < stepCount && harness.describe().hasOpenWait()) {
      harness.send(AMOUNT, 1);
    }
  }

  private void assertOnlyInterruptedKeyRepeats() {
    assertThat(keys).hasSize(interruptedIndex + 1);
    harness.advanceTime(Duration.ofMillis(1_500));
    sendAwaitedEvents();

    assertThat(harness.describe().getStatus()).isEqualTo(RunStatus.RUN_STATUS_COMPLETED);
    assertThat(keys.remove(interruptedIndex + 1)).isEqualTo(keys.get(interruptedIndex));
    assertThat(keys.stream().distinct()).hasSameSizeAs(keys);
  }

  private void sendAwaitedEvents() {
    while (harness.describe().hasOpenWait()) {
      harness.send(AMOUNT, 1);
    }
  }

  private Workflow<Integer, Integer> createHandler(int seed, boolean hasAllScopes) {
    return (context, unused) -> {
      runBlock(context, new SplittableRandom(seed).nextLong(), 0, hasAllScopes);
      IntStream.rangeClosed(0, interruptedIndex).forEach(index -> runStep(context, index));
      return 0;
    };
  }

  private void runBlock(WorkflowContext context, long seed, int depth, boolean hasAllScopes) {
    var random = new SplittableRandom(seed);
    for (int count = 0; count < 3; count++) {
      switch (depth == 0 ? 3 : random.nextInt(depth < 3 ? 5 : 3)) {
        case 0 -> context.waitFor(AMOUNT);
        case 1, 2 -> random.ints(random.nextInt(30), 0, 150).forEach(i -> runStep(context, i));
        default -> runLoop(context, random.nextLong(), depth + 1, hasAllScopes);
      }
    }
  }

  private void runLoop(WorkflowContext context, long seed, int depth, boolean hasAllScopes) {
    var random = new SplittableRandom(seed);
    long[] seeds = random.longs(1 + random.nextInt(3)).toArray();
    String initialState = " ".repeat(random.nextInt(4) == 0 ? 10_000 : 0);
    boolean fails = random.nextInt(8) == 0;
    if (!hasAllScopes && random.nextBoolean()) {
      for (long iterationSeed : seeds) {
        runBlock(context, iterationSeed, depth, false);
      }
      return;
    }
    try {
      context.loop(
          "loop-" + seed,
          String.class,
          initialState,
          state -> {
            int index = state.length() - initialState.length();
            runBlock(context, seeds[index], depth, hasAllScopes);
            boolean isLast = index == seeds.length - 1;
            if (fails && isLast) {
              throw new TerminalException("last iteration");
            }
            return new Loop<>(state + " ", isLast);
          });
    } catch (TerminalException expected) {
      // A failed loop has no last record, so each replay enters its body.
    }
  }

  /** An error fails the task and records no attempt, like the loss of a worker. */
  private void runStep(WorkflowContext context, int nameIndex) {
    context.step(
        "book-" + nameIndex,
        step -> {
          keys.add(step.idempotencyKey());
          if (keys.size() == interruptedIndex + 1) {
            throw new LinkageError("crashed");
          }
        });
  }
}
