package dev.mailrun.values;

import static org.assertj.core.api.Assertions.assertThat;

import dev.mailrun.sdk.EventKey;
import dev.mailrun.sdk.MailrunClient;
import dev.mailrun.sdk.TypeToken;
import dev.mailrun.sdk.workflow.ChildRun;
import dev.mailrun.sdk.workflow.WorkflowDefinition;
import dev.mailrun.testkit.HistoryReplayer;
import dev.mailrun.testkit.TestEnvironment;
import dev.mailrun.values.ValueGenerator.Sample;
import java.time.Duration;
import java.util.Objects;
import java.util.function.UnaryOperator;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Generated values stay the same on every path into and out of a handler, and on every replay. */
final class ValueRoundTripTest {
  static LongStream listSeeds() {
    return LongStream.range(0, Long.getLong("seedCount", 60));
  }

  @ParameterizedTest(name = "seed {0}")
  @MethodSource("listSeeds")
  void valuesDoNotChange(long seed) throws Exception {
    for (Sample<?> sample : new ValueGenerator(seed).generateSamples()) {
      checkRoundTrip(sample);
    }
  }

  private static <T> void checkRoundTrip(Sample<T> sample) throws Exception {
    TypeToken<T> type = sample.type();
    EventKey<T> key = EventKey.of("value", type);
    UnaryOperator<T> check = actual -> assertSameValue(sample, actual);
    var parent =
        WorkflowDefinition.of(
            "parent",
            type,
            (context, input) -> {
              check.apply(input);
              T event = check.apply(context.waitFor(key).payload());
              T result = check.apply(context.step("copy", type, step -> event));
              ChildRun<T> child = context.startChild("child", "child", result, type);
              context.send("child", key, result);
              return check.apply(child.awaitResult());
            });
    var child =
        WorkflowDefinition.of(
            "child",
            type,
            (context, input) -> {
              check.apply(input);
              return check.apply(context.waitFor(key).payload());
            });
    var environment = new TestEnvironment().allowTaskFailures().register(parent, child);
    MailrunClient client = environment.getClient();
    client.start("parent", "parent", sample.value());
    client.send("parent", key, sample.value());

    var replayer = new HistoryReplayer(parent, child);
    replayer.replayJson(environment.exportHistory("parent"));
    assertThat(client.describe("parent").orElseThrow().failure()).isEmpty();
    replayer.replayJson(environment.exportHistory("child"));
    check.apply(client.awaitResult("parent", type, Duration.ZERO));
  }

  private static <T> T assertSameValue(Sample<T> sample, T actual) {
    if (sample.value() instanceof JavaValues.Invoice) {
      assertThat(actual).usingRecursiveComparison().isEqualTo(sample.value());
    } else if (!Objects.deepEquals(actual, sample.value())) {
      assertThat(actual).as("%s", sample.type()).isEqualTo(sample.value());
    }
    return actual;
  }
}
