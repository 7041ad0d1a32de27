package dev.mailrun.sdk.internal.worker;

import static org.assertj.core.api.Assertions.assertThat;

import dev.mailrun.protocol.HistoryEntry;
import dev.mailrun.protocol.Limits;
import dev.mailrun.sdk.EventKey;
import dev.mailrun.sdk.PayloadDecodeException;
import dev.mailrun.sdk.workflow.Received;
import dev.mailrun.sdk.workflow.WaitOptions;
import dev.mailrun.sdk.workflow.WorkflowContext;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Counts the events that a node must copy to dead letters while it applies one commit. */
final class DecodeErrorCommitTest {
  private static final EventKey<Integer> NUMBER = EventKey.of("number", Integer.class);

  @ParameterizedTest
  @CsvSource({"false, 2500, 10, 1000", "true, 2500, 10, 1000", "true, 100, 100000, 41"})
  void errorsOfAHandlerAreSplitOverCommits(
      boolean threaded, int eventCount, int payloadBytes, long maxErrorCount) {
    assertThat(countErrorsPerCommit(threaded, eventCount, payloadBytes, false))
        .allMatch(errorCount -> errorCount <= maxErrorCount)
        .contains(maxErrorCount);
  }

  @Test
  void errorsInsideAStepAreSplitOverCommits() {
    assertThat(countErrorsPerCommit(false, 2_500, 10, true))
        .allMatch(errorCount -> errorCount <= 1_000);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void errorsOfAStepSurviveTheLossOfItsTaskBetweenCommits(boolean threaded) {
    int eventCount = Limits.MAX_COMMIT_ENTRIES + 500;
    var attemptCount = new AtomicInteger();
    try (var harness = new WorkerHarness(threaded)) {
      harness.submitStart(WorkerHarness.RUN_ID, null);
      for (int index = 0; index < eventCount; index++) {
        harness.submitSend(WorkerHarness.RUN_ID, NUMBER, "x");
      }
      harness.update(node -> node.endsTaskAtNextMarkerCommit = true);
      harness.deploy(
          (context, unused) -> {
            List<Received<Integer>> events = readEvents(context, eventCount);
            return context.step(
                "decode",
                Integer.class,
                step -> {
                  attemptCount.incrementAndGet();
                  return countErrors(events);
                });
          });
      harness.waitUntilIdle();
      assertThat(harness.getResultJson()).isEqualTo(Integer.toString(eventCount));
      assertThat(harness.describe().getDeadLetterCount()).isEqualTo(eventCount);
      assertThat(attemptCount).hasValue(2);
      assertThat(
              harness.getCommits().stream()
                  .flatMap(commit -> commit.getEntriesList().stream())
                  .filter(HistoryEntry::hasMarker)
                  .count())
          .isEqualTo(eventCount);
    }
  }

  private static List<Received<Integer>> readEvents(WorkflowContext context, int eventCount) {
    List<Received<Integer>> events = new ArrayList<>();
    while (events.size() < eventCount) {
      events.addAll(context.<Integer>waitForBatch(List.of(NUMBER), 1_000, WaitOptions.NO_TIMEOUT));
    }
    return events;
  }

  private static List<Long> countErrorsPerCommit(
      boolean threaded, int eventCount, int payloadBytes, boolean decodesInStep) {
    try (var harness = new WorkerHarness(threaded)) {
      harness.submitStart(WorkerHarness.RUN_ID, null);
      for (int index = 0; index < eventCount; index++) {
        harness.submitSend(WorkerHarness.RUN_ID, NUMBER, "x".repeat(payloadBytes));
      }
      harness.deploy(
          (context, unused) -> {
            List<Received<Integer>> events = readEvents(context, eventCount);
            return decodesInStep
                ? context.step("decode", Integer.class, step -> countErrors(events))
                : countErrors(events);
          });
      harness.waitUntilIdle();
      assertThat(harness.getResultJson()).isEqualTo(Integer.toString(eventCount));
      assertThat(harness.describe().getDeadLetterCount()).isEqualTo(eventCount);
      return harness.getCommits().stream()
          .map(commit -> commit.getEntriesList().stream().filter(HistoryEntry::hasMarker).count())
          .toList();
    }
  }

  private static int countErrors(List<Received<Integer>> events) {
    int errorCount = 0;
    for (Received<Integer> event : events) {
      try {
        event.payload();
      } catch (PayloadDecodeException e) {
        errorCount++;
      }
    }
    return errorCount;
  }
}
