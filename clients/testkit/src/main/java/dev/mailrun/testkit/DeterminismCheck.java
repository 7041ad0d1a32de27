package dev.mailrun.testkit;

import dev.mailrun.protocol.Command;
import dev.mailrun.protocol.HistoryEntry;
import dev.mailrun.protocol.Task;
import dev.mailrun.sdk.internal.codec.ValueComparison;
import dev.mailrun.sdk.internal.replay.Decision;
import dev.mailrun.sdk.internal.replay.HandlerEnvironment;
import dev.mailrun.sdk.workflow.WorkflowDefinition;
import java.util.List;

/**
 * Executes a handler, replays what it has just recorded as another worker would, and compares the
 * calls of the two executions. An object from outside the handler, such as a mock, is the same
 * instance in both, so only what the handler itself creates can differ.
 *
 * <p>If the handler has finished a scope or an iteration, one replay enters it and another skips
 * it.
 */
record DeterminismCheck(WorkflowDefinition<?> workflow, HandlerEnvironment environment, Task task) {
  /** A replay of a longer history does not wait for the system clock, to keep tests fast. */
  private static final int MAX_ENTRIES_FOR_CLOCK_WAIT = 100;

  /** A run's replays take quadratic time, so those of a longer history are not compared. */
  static final int MAX_HISTORY_ENTRIES = 1_000;

  /** Returns the decision of the first execution, or throws {@link AssertionError}. */
  Decision runHandler(KeptHistory history, boolean reachedStep) {
    var trace = new CallTrace();
    Decision decision =
        InlineExecution.runHandler(
            trace.instrumentWorkflow(workflow), environment, task, history, reachedStep, true);
    if (decision.commands().stream().noneMatch(InlineExecution::isTaskFailure)) {
      List<HistoryEntry> newEntries =
          decision.commands().stream()
              .flatMap(command -> command.getCommit().getEntriesList().stream())
              .filter(entry -> entry.hasStep() || entry.hasMarker())
              .toList();
      checkReplay(trace, history.addUnskippedEntries(newEntries), false);
      if (newEntries.stream().anyMatch(entry -> entry.getMarker().hasScope())) {
        checkReplay(trace, history.addEntries(newEntries), true);
      }
    }
    return decision;
  }

  private void checkReplay(CallTrace expected, KeptHistory history, boolean skipsNewScopes) {
    if (history.length() <= MAX_ENTRIES_FOR_CLOCK_WAIT) {
      awaitNextMillisecond();
    }
    CallTrace actual = expected.createReplayTrace();
    Decision decision =
        InlineExecution.runHandler(
            actual.instrumentWorkflow(workflow),
            environment.withInterceptors(List.of()),
            task,
            history,
            true,
            false);
    compareCalls(expected.getCalls(skipsNewScopes), actual.getCalls(skipsNewScopes));
    for (Command command : decision.commands()) {
      if (InlineExecution.isTaskFailure(command) && !actual.isStopped()) {
        throw InlineExecution.createFailureError(command);
      }
    }
  }

  private void compareCalls(List<CallTrace.Call> expectedCalls, List<CallTrace.Call> actualCalls) {
    for (int index = 0; index < Math.min(expectedCalls.size(), actualCalls.size()); index++) {
      CallTrace.Call expected = expectedCalls.get(index);
      CallTrace.Call actual = actualCalls.get(index);
      String difference =
          expected.name().equals(actual.name())
              ? ValueComparison.findStateDifference(expected.arguments(), actual.arguments())
              : "the replay has " + actual.describe();
      if (difference != null) {
        throw new AssertionError(
            ("The handler of run \"%s\" is not deterministic. A replay differs in %s: %s. Return a"
                    + " value from a step, scope or loop instead of changing a captured variable, and take times and"
                    + " random numbers from the WorkflowContext")
                .formatted(task.getRunId(), expected.describe(), difference));
      }
    }
  }

  /** Makes {@link System#currentTimeMillis} differ between the two executions. */
  private static void awaitNextMillisecond() {
    long startMillis = System.currentTimeMillis();
    while (System.currentTimeMillis() == startMillis) {
      Thread.onSpinWait();
    }
  }
}
