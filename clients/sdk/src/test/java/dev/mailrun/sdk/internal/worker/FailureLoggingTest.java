package dev.mailrun.sdk.internal.worker;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.mailrun.sdk.workflow.TerminalException;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.PrintStream;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

final class FailureLoggingTest {
  private static final String RUN =
      "\"%s\" of workflow \"%s\"".formatted(WorkerHarness.RUN_ID, WorkerHarness.WORKFLOW);

  private final PrintStream originalStandardError = System.err;
  private final ByteArrayOutputStream logOutput = new ByteArrayOutputStream();
  private final WorkerHarness harness = new WorkerHarness(false);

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
  void logsAFailedAttemptOfAStep() {
    harness.run(
        (context, unused) ->
            context.step(
                "refund",
                String.class,
                step -> {
                  throw new IOException("status\n503");
                }));

    assertThat(findLines("Step \"refund\" of run "))
        .singleElement()
        .asString()
        .endsWith(RUN + " failed with java.io.IOException: status\\u000a503");
  }

  @Test
  void logsTheFirstFailedRunAndCountsTheOthers() {
    harness.run(
        (context, unused) -> {
          throw new TerminalException("unknown currency");
        });
    assertThat(findLines("Run " + RUN)).singleElement().asString().endsWith("unknown currency");

    for (int index = 0; index < 100; index++) {
      harness.submitStart("other-" + index, 0);
    }
    harness.waitUntilIdle();
    assertThat(findLines("unknown currency")).hasSizeLessThan(10);

    harness.stopWorker();
    assertThat(findLines(" more runs of workflow ")).isNotEmpty();
  }

  @Test
  void logsTheFirstFailedTaskAndCountsTheOthers() {
    harness.run(
        (context, unused) -> {
          throw new IllegalStateException("unknown currency");
        });
    for (int index = 0; index < 100; index++) {
      harness.submitStart("other-" + index, 0);
    }
    harness.waitUntilIdle();

    assertThat(findLines("unknown currency")).isNotEmpty().hasSizeLessThan(10);
    harness.stopWorker();
    assertThat(findLines(" more tasks of workflow ")).isNotEmpty();
  }

  private List<String> findLines(String text) {
    return logOutput.toString(UTF_8).lines().filter(line -> line.contains(text)).toList();
  }
}
