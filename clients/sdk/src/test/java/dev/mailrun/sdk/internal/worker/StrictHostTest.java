package dev.mailrun.sdk.internal.worker;

import static org.assertj.core.api.Assertions.assertThat;

import dev.mailrun.sdk.EventKey;
import dev.mailrun.sdk.internal.foreign.ForeignContext;
import dev.mailrun.sdk.workflow.Workflow;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A replay gets the lenient rules exactly where the first execution got them. */
final class StrictHostTest {
  private static final EventKey<Integer> AMOUNT = EventKey.of("amount", Integer.class);

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void replayKeepsTheRulesOfTheCodeBeforeAStep(boolean hasPermit) {
    try (var harness = new WorkerHarness(false)) {
      harness.setLimits(16, 1 << 24, 0);
      harness.run((context, unused) -> context.waitFor(AMOUNT).payload());
      harness.deploy(createStrictHandler());
      harness.update(node -> node.attachesPermits = hasPermit);
      harness.send(AMOUNT, 1);
      harness.update(node -> node.attachesPermits = false);
      harness.send(AMOUNT, 2);
      harness.send(AMOUNT, 3);

      assertThat(harness.getResultJson())
          .isEqualTo("[%b,%b,false,false]".formatted(hasPermit, hasPermit));
    }
  }

  /** For each of two events, returns the answers of the last replay and of the first execution. */
  private static Workflow<Integer, List<Boolean>> createStrictHandler() {
    return (context, unused) -> {
      var host = (ForeignContext) context;
      host.declareStrictHost();
      List<Boolean> answers = new ArrayList<>();
      for (int index = 0; index < 2; index++) {
        context.waitFor(AMOUNT);
        boolean isLenient = host.allowsLenientRules();
        answers.add(isLenient);
        answers.add(context.step("book", Boolean.class, step -> isLenient));
      }
      context.waitFor(AMOUNT);
      return answers;
    };
  }
}
