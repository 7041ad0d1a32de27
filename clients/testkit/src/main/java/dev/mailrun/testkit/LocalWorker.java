package dev.mailrun.testkit;

import static dev.mailrun.protocol.ResultCode.RESULT_CODE_OK;
import static dev.mailrun.protocol.ResultCode.RESULT_CODE_TASK_LOST;
import static java.util.Objects.requireNonNull;

import dev.mailrun.protocol.Command;
import dev.mailrun.protocol.CommandResult;
import dev.mailrun.protocol.HistoryEntry;
import dev.mailrun.protocol.SkippedRanges;
import dev.mailrun.protocol.Task;
import dev.mailrun.sdk.interceptor.WorkerInterceptor;
import dev.mailrun.sdk.internal.replay.Decision;
import dev.mailrun.sdk.internal.replay.HandlerEnvironment;
import dev.mailrun.sdk.workflow.WorkflowDefinition;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.Stream;

/** Executes tasks on the calling thread, and replays the handler from the top after each commit. */
final class LocalWorker {
  static final int MAX_EXECUTIONS_PER_INSTANT = 5_000;

  private final LocalPartition partition;
  private HandlerEnvironment environment;
  private final Map<String, WorkflowDefinition<?>> workflows = new HashMap<>();
  private final Map<String, Integer> executionCounts = new HashMap<>();
  private boolean paused;
  private boolean allowsTaskFailures;

  LocalWorker(LocalPartition partition) {
    this.partition = partition;
    this.environment =
        new HandlerEnvironment(
            AttemptThread::runAndJoin, false, () -> 0, partition::getTime, new SplittableRandom(0));
  }

  void register(WorkflowDefinition<?> workflow) {
    workflows.put(workflow.name(), workflow);
  }

  void addInterceptor(WorkerInterceptor interceptor) {
    environment =
        environment.withInterceptors(
            Stream.concat(environment.interceptors().stream(), Stream.of(interceptor)).toList());
  }

  void setPaused(boolean paused) {
    this.paused = paused;
  }

  void allowTaskFailures() {
    allowsTaskFailures = true;
  }

  boolean isPaused() {
    return paused;
  }

  boolean isRegistered(String workflow) {
    return workflows.containsKey(workflow);
  }

  boolean canExecute(String workflow) {
    return !paused && isRegistered(workflow);
  }

  /** Starts a new period of {@link #MAX_EXECUTIONS_PER_INSTANT} for every run. */
  void resetExecutionCounts() {
    executionCounts.clear();
  }

  /** Runs the handler until the run suspends, closes, continues as new or fails its task. */
  void executeTask(Task task) {
    String runId = task.getRunId();
    WorkflowDefinition<?> workflow = requireNonNull(workflows.get(task.getWorkflow()));
    KeptHistory history = readKeptHistory(task);
    boolean reachedStep = task.hasPermit();
    CommandResult result;
    do {
      countExecution(runId);
      Decision decision =
          allowsTaskFailures || history.entries().size() > DeterminismCheck.MAX_HISTORY_ENTRIES
              ? InlineExecution.runHandler(workflow, environment, task, history, reachedStep, true)
              : new DeterminismCheck(workflow, environment, task).runHandler(history, reachedStep);
      List<HistoryEntry> committed = new ArrayList<>();
      result = applyCommands(decision.commands(), committed);
      history = history.addEntries(committed);
      reachedStep = !result.hasResolvedEntry();
    } while (result.getTaskContinues());
  }

  private KeptHistory readKeptHistory(Task task) {
    SkippedRanges ranges = SkippedRanges.of(task);
    List<HistoryEntry> entries =
        task.getHistoryCount() == ranges.countKeptBefore(task.getHistoryLength())
            ? task.getHistoryList()
            : ranges.selectKept(0, partition.readHistory(task.getRunId()).entries());
    return new KeptHistory(ranges, entries, task.getHistoryLength());
  }

  private void countExecution(String runId) {
    if (executionCounts.merge(runId, 1, Integer::sum) > MAX_EXECUTIONS_PER_INSTANT) {
      throw new AssertionError(
          "Run \"%s\" committed %d times without waiting for the clock or the test; its handler may be in an endless loop"
              .formatted(runId, MAX_EXECUTIONS_PER_INSTANT));
    }
  }

  /** Adds the committed entries to {@code history}, and returns the result of the last command. */
  private CommandResult applyCommands(List<Command> commands, List<HistoryEntry> history) {
    CommandResult result = CommandResult.getDefaultInstance();
    for (Command command : commands) {
      result = partition.apply(command);
      checkSuccess(command, result);
      if (!result.getTaskContinues()) {
        break;
      }
      history.addAll(command.getCommit().getEntriesList());
      if (result.hasResolvedEntry()) {
        history.set(history.size() - 1, result.getResolvedEntry());
      }
    }
    return result;
  }

  private void checkSuccess(Command command, CommandResult result) {
    if (InlineExecution.isTaskFailure(command) && !allowsTaskFailures) {
      throw InlineExecution.createFailureError(command);
    }
    // A task is lost if one of its own steps terminates the run.
    if (result.getCode() != RESULT_CODE_OK && result.getCode() != RESULT_CODE_TASK_LOST) {
      throw new AssertionError(
          "A commit of run \"%s\" was refused: %s"
              .formatted(command.getRunId(), result.getMessage()));
    }
  }
}
