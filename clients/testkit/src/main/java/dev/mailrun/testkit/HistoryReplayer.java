package dev.mailrun.testkit;

import static dev.mailrun.protocol.ResultCode.RESULT_CODE_ACCEPTED;
import static dev.mailrun.protocol.ResultCode.RESULT_CODE_OK;
import static dev.mailrun.protocol.ResultCode.RESULT_CODE_STARTED;
import static dev.mailrun.protocol.WaitResolution.WAIT_RESOLUTION_CANCELLED;
import static dev.mailrun.protocol.WaitResolution.WAIT_RESOLUTION_EVENTS;
import static dev.mailrun.protocol.WaitResolution.WAIT_RESOLUTION_TIMEOUT;

import dev.mailrun.engine.PartitionEngine;
import dev.mailrun.protocol.Command;
import dev.mailrun.protocol.HistoryEntry;
import dev.mailrun.protocol.Limits;
import dev.mailrun.protocol.MailboxEvent;
import dev.mailrun.protocol.MarkerKind;
import dev.mailrun.protocol.RunDescription;
import dev.mailrun.protocol.Task;
import dev.mailrun.protocol.TextFiles;
import dev.mailrun.protocol.WaitEntry;
import dev.mailrun.sdk.internal.replay.Decision;
import dev.mailrun.sdk.internal.replay.HandlerEnvironment;
import dev.mailrun.sdk.workflow.WorkflowDefinition;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;

/**
 * Checks that workflow code can take over a run that other code began, by replaying the output of
 * {@code mailrun history --export}. No step is executed. Each finished scope and iteration is
 * replayed too, since a live run may be inside it.
 *
 * <pre>{@code
 * new HistoryReplayer(SHIPMENT).replay(Path.of("src/test/resources/order-17.json"));
 * }</pre>
 */
public final class HistoryReplayer {
  private final Map<String, WorkflowDefinition<?>> workflows = new HashMap<>();

  public HistoryReplayer(WorkflowDefinition<?>... workflows) {
    for (WorkflowDefinition<?> workflow : workflows) {
      this.workflows.put(workflow.name(), workflow);
    }
  }

  /** Does the same as {@link #replayJson} for the contents of {@code exportFile}. */
  public void replay(Path exportFile) throws IOException {
    replayJson(TextFiles.readText(exportFile));
  }

  /**
   * Replays one exported history.
   *
   * @throws AssertionError if the code departs from the history, cannot decode a value in it or
   *     crashes, each of which would park the run
   * @throws IllegalArgumentException if the export is incomplete or of another workflow
   */
  public void replayJson(String exportJson) {
    RunHistory export = RunHistory.parseJson(exportJson);
    RunDescription run = export.run();
    WorkflowDefinition<?> workflow = workflows.get(run.getWorkflow());
    if (workflow == null) {
      throw new IllegalArgumentException(
          "The replayer has no workflow \"" + run.getWorkflow() + "\"");
    }
    if (run.getHistoryPurged()) {
      throw new IllegalArgumentException(
          "The history of run \"" + run.getRunId() + "\" was past its retention");
    }
    List<HistoryEntry> entries = new ArrayList<>(export.entries());
    boolean endsOpen = !entries.isEmpty() && entries.getLast().getRecordedAt() == 0;
    HistoryEntry openEntry = endsOpen ? entries.removeLast() : null;
    KeptHistory history = KeptHistory.EMPTY;
    for (int position = 0; position < entries.size(); position++) {
      if (entries.get(position).getMarker().hasScope()) {
        List<HistoryEntry> section = entries.subList(history.length(), position + 1);
        checkReplay(workflow, run, history.addUnskippedEntries(section), true);
        history = history.addEntries(section);
      }
    }
    history = history.addEntries(entries.subList(history.length(), entries.size()));
    if (openEntry != null
        && openEntry.getWait().getMaxEvents() > 1
        && openEntry.getWait().getNamesCount() > 0) {
      checkReplay(workflow, run, history.addEntries(List.of(addFullBatch(openEntry))), true);
    }
    if (openEntry != null) {
      history = history.addEntries(List.of(addPlaceholderOutcome(openEntry)));
    }
    // No handler ever saw such a last outcome, so what follows it says nothing about the run.
    checkReplay(workflow, run, history, endsOpen || run.getTerminated());
  }

  private static void checkReplay(
      WorkflowDefinition<?> workflow,
      RunDescription run,
      KeptHistory history,
      boolean ignoresLaterFailure) {
    Decision decision = runHandler(workflow, run, history);
    boolean isIgnored = ignoresLaterFailure && decision.resumePosition() >= history.length();
    for (Command command : decision.commands()) {
      if (InlineExecution.isTaskFailure(command) && !isIgnored) {
        throw InlineExecution.createFailureError(command);
      }
    }
  }

  private static Decision runHandler(
      WorkflowDefinition<?> workflow, RunDescription run, KeptHistory history) {
    Task.Builder task =
        Task.newBuilder()
            .setRunId(run.getRunId())
            .setWorkflow(run.getWorkflow())
            .setInstanceId(run.getInstanceId())
            .setGeneration(run.getGeneration())
            .setStartedAt(run.getStartedAt())
            .setInput(run.getInput())
            .setHistoryLength(history.length())
            .setKeyScheme(run.getKeyScheme())
            .setStateMachineVersion(PartitionEngine.DEFAULT_POLICY.getStateMachineVersion());
    if (run.hasCodec()) {
      task.setCodec(run.getCodec());
    } else {
      task.setHasProtocol2Commit(
          history.entries().stream()
              .anyMatch(
                  entry ->
                      entry.getMarker().getKindValue() > MarkerKind.MARKER_KIND_VERSION_VALUE));
    }
    var environment = HandlerEnvironment.createInline(run::getStartedAt, new SplittableRandom(0));
    return InlineExecution.runHandler(workflow, environment, task.build(), history, false, false);
  }

  /** Closes an open wait with as many events as it may return, which a lower limit rejects. */
  private static HistoryEntry addFullBatch(HistoryEntry openEntry) {
    WaitEntry wait = openEntry.getWait();
    var event = MailboxEvent.newBuilder().setName(wait.getNames(0)).build();
    return openEntry.toBuilder()
        .setWait(
            wait.toBuilder()
                .setResolution(WAIT_RESOLUTION_EVENTS)
                .addAllEvents(
                    Collections.nCopies(
                        Math.min(wait.getMaxEvents(), Limits.MAX_OUTCOME_EVENTS), event)))
        .build();
  }

  /**
   * Closes an open entry, so that the replay compares the handler's call with it. Every call
   * accepts a cancellation, but not a timeout.
   */
  private static HistoryEntry addPlaceholderOutcome(HistoryEntry openEntry) {
    HistoryEntry.Builder entry = openEntry.toBuilder();
    switch (openEntry.getKindCase()) {
      case START_CHILD -> entry.getStartChildBuilder().setResult(RESULT_CODE_STARTED);
      case KEY -> entry.getKeyBuilder().setResult(RESULT_CODE_OK);
      case SEND_EVENT -> entry.getSendEventBuilder().setResult(RESULT_CODE_ACCEPTED);
      default ->
          entry
              .getWaitBuilder()
              .setResolution(
                  openEntry.getWait().hasDeadline()
                      ? WAIT_RESOLUTION_TIMEOUT
                      : WAIT_RESOLUTION_CANCELLED);
    }
    return entry.build();
  }
}
