package dev.mailrun.sdk.internal.worker;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.mailrun.sdk.EventKey;
import dev.mailrun.sdk.workflow.Workflow;
import java.io.ByteArrayOutputStream;
import java.io.PrintStream;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.ValueSource;

/** The output of {@code WorkflowContext.logger()}, which slf4j-simple writes to standard error. */
@ParameterizedClass(name = "threaded = {0}")
@ValueSource(booleans = {false, true})
final class ReplayLoggingTest {
  private static final EventKey<String> EVENT = EventKey.of("event", String.class);
  private static final String LINE_PREFIX =
      "INFO workflow." + WorkerHarness.WORKFLOW + " - runId=" + WorkerHarness.RUN_ID + " ";

  private final PrintStream originalStandardError = System.err;
  private final ByteArrayOutputStream logOutput = new ByteArrayOutputStream();
  private final WorkerHarness harness;

  ReplayLoggingTest(boolean threaded) {
    harness = new WorkerHarness(threaded);
  }

  @BeforeEach
  void captureStandardError() {
    System.setErr(new PrintStream(logOutput, true, UTF_8));
  }

  @AfterEach
  void restoreStandardErrorAndCloseHarness() {
    System.setErr(originalStandardError);
    harness.close();
  }

  @Test
  void suppressesMessagesDuringReplayAndLogsAfterwards() {
    var executionCount = new AtomicInteger();
    Workflow<Integer, String> handler =
        (context, unused) -> {
          executionCount.incrementAndGet();
          context.logger().info("started");
          context.logger().info("received {}", context.waitFor(EVENT).payload());
          context.logger().info("computed {}", context.step("compute", Integer.class, step -> 7));
          context.logger().info("received {}", context.waitFor(EVENT).payload());
          return "done";
        };
    harness.run(handler);
    harness.send(EVENT, "first");
    assertThat(getLoggedMessages()).containsExactly("started", "received first", "computed 7");
    int executionCountBeforeRestart = executionCount.get();

    harness.deploy(handler);
    harness.send(EVENT, "second");

    assertThat(harness.getResultJson()).isEqualTo("\"done\"");
    assertThat(executionCount).hasValueGreaterThan(executionCountBeforeRestart);
    assertThat(getLoggedMessages())
        .containsExactly("started", "received first", "computed 7", "received second");
  }

  @Test
  void suppressesMessagesWhileTheHandlerSuspends() {
    Workflow<Integer, String> handler =
        (context, unused) -> {
          try {
            return context.waitFor(EVENT).payload();
          } finally {
            context.logger().info("left the wait");
          }
        };
    harness.run(handler);
    harness.deploy(handler);
    assertThat(getLoggedMessages()).isEmpty();

    harness.send(EVENT, "first");
    assertThat(getLoggedMessages()).containsExactly("left the wait");
  }

  @Test
  void escapesControlCharactersInArguments() {
    harness.run(
        (context, unused) -> {
          context.logger().info("value {}", "a\nb");
          return "done";
        });
    assertThat(getLoggedMessages()).containsExactly("value a\\u000ab");
  }

  private List<String> getLoggedMessages() {
    return logOutput
        .toString(UTF_8)
        .lines()
        .filter(line -> line.contains(LINE_PREFIX))
        .map(line -> line.substring(line.indexOf(LINE_PREFIX) + LINE_PREFIX.length()))
        .toList();
  }
}
