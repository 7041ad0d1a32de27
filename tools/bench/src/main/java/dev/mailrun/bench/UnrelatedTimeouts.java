package dev.mailrun.bench;

import dev.mailrun.bench.load.Dispatcher;
import dev.mailrun.bench.model.Findings;
import dev.mailrun.bench.report.Summary;
import dev.mailrun.examples.WaitSequenceWorkflow;
import dev.mailrun.examples.WaitSequenceWorkflow.Input;
import dev.mailrun.examples.WaitSequenceWorkflow.Outcome;
import dev.mailrun.examples.WaitSequenceWorkflow.Result;
import dev.mailrun.examples.WaitSequenceWorkflow.Wait;
import dev.mailrun.sdk.MailrunClient;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeoutException;

/** Runs of a second workflow that only time out. They show whether other load delays timeouts. */
final class UnrelatedTimeouts {
  private static final Result TIMED_OUT = new Result(List.of(new Outcome("timeout", null, null)));

  private final MailrunClient client;
  private final String prefix;
  private final Duration timeout;
  private final Map<String, Long> deadlinesByRunId = new LinkedHashMap<>();

  UnrelatedTimeouts(MailrunClient client, String prefix, Duration timeout) {
    this.client = client;
    this.prefix = prefix;
    this.timeout = timeout;
  }

  /** Starts runs whose deadlines are spread evenly from {@code firstDeadlineMillis} on. */
  void startRuns(Dispatcher dispatcher, int runCount, long firstDeadlineMillis, long spreadMillis) {

    for (int index = 0; index < runCount; index++) {
      String runId = prefix + "-unrelated-" + index;
      long deadlineMillis = firstDeadlineMillis + index * spreadMillis / runCount;
      deadlinesByRunId.put(runId, deadlineMillis);
      var input = new Input(List.of(new Wait("event", null, deadlineMillis, false)));
      dispatcher.start(runId, WaitSequenceWorkflow.NAME, input, () -> {});
    }
    dispatcher.requireOpenCount(0, timeout);
  }

  /** Checks each result, and records the time from the deadline to the handler's commit. */
  void checkRuns(Findings findings, Summary summary) {
    deadlinesByRunId.forEach(
        (runId, deadlineMillis) -> {
          try {
            Result result = client.awaitResult(runId, Result.class, timeout);
            long closedMillis =
                client.describe(runId).orElseThrow().closedAt().orElseThrow().toEpochMilli();
            if (!TIMED_OUT.equals(result) || closedMillis < deadlineMillis) {
              findings.addWrongAnswer(runId, "returned " + result + " at " + closedMillis);
            }
            summary.addLatency("unrelated.closed", (closedMillis - deadlineMillis) * 1_000);
          } catch (TimeoutException | RuntimeException e) {
            findings.addIncompleteCheck(runId, e.toString());
          } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            findings.addIncompleteCheck(runId, e.toString());
          }
        });
  }
}
