package dev.mailrun.sdk.internal.worker;

import static org.assertj.core.api.Assertions.assertThat;

import dev.mailrun.protocol.RunStatus;
import dev.mailrun.sdk.EventKey;
import dev.mailrun.sdk.PayloadDecodeException;
import dev.mailrun.sdk.workflow.Loop;
import dev.mailrun.sdk.workflow.TerminalException;
import dev.mailrun.sdk.workflow.WorkflowContext;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Function;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A random handler has the same result with recorded scopes as with plain blocks and loops. */
final class RandomScopeTest {
  private static final EventKey<Integer> AMOUNT = EventKey.of("amount", Integer.class);
  private static final int SEED_COUNT = 60;

  record State(int iterationCount, long hash) {}

  private record Program(WorkflowContext context, boolean usesScopes, List<String> keys) {
    long runBlock(long seed, int depth) {
      var random = new SplittableRandom(seed);
      long hash = seed;
      for (int count = depth == 0 ? 6 : random.nextInt(4); count > 0; count--) {
        try {
          hash = 31 * hash + runOperation(random, hash, depth);
        } catch (IllegalArgumentException | TerminalException | PayloadDecodeException e) {
          if (depth > 0 && random.nextBoolean()) {
            throw e;
          }
          hash = 31 * hash + e.getClass().getName().hashCode();
        }
      }
      return hash;
    }

    private long runOperation(SplittableRandom random, long hash, int depth) {
      String name = "name-" + random.nextInt(2);
      long seed = hash ^ random.nextLong();
      return switch (random.nextInt(depth < 4 ? 12 : 7)) {
        case 0, 1 -> context.waitFor(AMOUNT).payload();
        case 2 -> {
          context.step(name, step -> keys.add(step.idempotencyKey()));
          yield 2;
        }
        case 3 -> throw new IllegalArgumentException(name);
        case 4 -> throw new TerminalException(name);
        case 5 -> context.getVersion(name, 1);
        case 6 -> {
          context.retireVersion("retired-" + name, 1);
          yield 6;
        }
        case 7, 8, 9 ->
            usesScopes
                ? context.scope(name, Long.class, () -> runBlock(seed, depth + 1))
                : runBlock(seed, depth + 1);
        default -> runLoop(name, seed, depth + 1);
      };
    }

    private long runLoop(String name, long seed, int depth) {
      Function<State, Loop<State>> body =
          state ->
              new Loop<>(
                  new State(state.iterationCount() + 1, runBlock(state.hash() + 1, depth)),
                  state.iterationCount() == 3);
      if (usesScopes) {
        return context.loop(name, State.class, new State(0, seed), body).hash();
      }
      Loop<State> outcome = Loop.next(new State(0, seed));
      while (!outcome.isLast()) {
        outcome = body.apply(outcome.state());
      }
      return outcome.state().hash();
    }
  }

  @ParameterizedTest(name = "threaded = {0}")
  @ValueSource(booleans = {false, true})
  void scopesChangeNoResultAndRepeatNoKey(boolean threaded) {
    List<String> keys = Collections.synchronizedList(new ArrayList<>());
    for (int seed = 0; seed < SEED_COUNT; seed++) {
      keys.clear();
      try (var harness = new WorkerHarness(threaded)) {
        harness.deploy(
            (context, input) ->
                new Program(context, context.runId().equals("scoped"), keys).runBlock(input, 0));
        assertThat(runProgram(harness, "scoped", seed))
            .as("seed %d", seed)
            .isEqualTo(runProgram(harness, "plain", seed));
        assertThat(keys).as("seed %d", seed).doesNotHaveDuplicates();
      }
    }
  }

  private static String runProgram(WorkerHarness harness, String runId, int seed) {
    harness.submitStart(runId, seed);
    harness.waitUntilIdle();
    for (int amount = 1; harness.describe(runId).hasOpenWait(); amount++) {
      harness.submitSend(runId, AMOUNT, amount % 5 == 0 ? "undecodable" : amount);
      harness.waitUntilIdle();
    }
    assertThat(harness.describe(runId).getStatus())
        .as("seed %d: %s", seed, harness.describe(runId))
        .isEqualTo(RunStatus.RUN_STATUS_COMPLETED);
    return harness.describe(runId).getResult().getData().toStringUtf8();
  }
}
