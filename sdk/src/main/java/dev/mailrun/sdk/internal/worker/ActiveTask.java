package dev.mailrun.sdk.internal.worker;

import static java.util.Objects.requireNonNull;

import dev.mailrun.protocol.Command;
import dev.mailrun.protocol.CommandResult;
import dev.mailrun.protocol.CommitTask;
import dev.mailrun.protocol.FailTask;
import dev.mailrun.protocol.Failure;
import dev.mailrun.protocol.HistoryEntry;
import dev.mailrun.protocol.PrintableText;
import dev.mailrun.protocol.Request;
import dev.mailrun.protocol.Response;
import dev.mailrun.protocol.ResultCode;
import dev.mailrun.protocol.Task;
import dev.mailrun.protocol.TaskToken;
import dev.mailrun.sdk.internal.replay.Decision;
import dev.mailrun.sdk.internal.replay.HandlerExecution;
import dev.mailrun.sdk.internal.replay.HistorySlice;
import dev.mailrun.sdk.internal.replay.RunIdentity;
import dev.mailrun.sdk.internal.replay.TaskOwner;
import dev.mailrun.sdk.internal.worker.HandlerCache.BlockedHandler;
import dev.mailrun.transport.client.NodeConnection;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One task from its delivery to its end. It alternates between running the handler and sending the
 * handler's decision to the node, with at most one command in flight. All methods but those of
 * {@link TaskOwner} run on the loop.
 */
final class ActiveTask implements TaskOwner, NodeConnection.ResponseHandler {
  private static final Logger LOG = LoggerFactory.getLogger(ActiveTask.class);

  private final TaskHost host;
  private final NodeSession session;
  private final Task task;
  private final HistoryPager pager;
  private volatile boolean owned = true;
  private boolean handlerRunning;
  private boolean announced;
  private int historyLength;
  private boolean reachedStep;

  /** Committed entries from position 0, for the next replay. It may end before the history. */
  private List<HistoryEntry> historyPrefix;

  private @Nullable HandlerExecution execution;
  private @Nullable BlockedHandler blockedHandler;

  /** Committed entries from the position of {@link #blockedHandler}. */
  private List<HistoryEntry> resumeEntries = List.of();

  /** Written by the handler's thread, and published by {@link TaskHost#postDecision}. */
  private @Nullable Decision decision;

  private List<Command> unansweredCommands = List.of();

  ActiveTask(TaskHost host, NodeSession session, Task task) {
    this.host = host;
    this.session = session;
    this.task = task;
    this.pager = new HistoryPager(host, session, task);
    this.historyLength = task.getHistoryLength();
    this.historyPrefix = task.getFirstPosition() == 0 ? task.getHistoryList() : List.of();
  }

  TaskToken getToken() {
    return task.getToken();
  }

  boolean isIsolated() {
    return task.getIsolated();
  }

  @Override
  public Task getTask() {
    return task;
  }

  @Override
  public boolean isOwned() {
    return owned;
  }

  @Override
  public void onDecision(Decision decision) {
    this.decision = decision;
    host.postDecision(this);
  }

  void begin() {
    if (!host.getCache().isEmpty()) {
      blockedHandler = host.getCache().remove(RunIdentity.of(task));
    }
    if (blockedHandler != null) {
      int offset = blockedHandler.position() - task.getFirstPosition();
      if (offset >= 0 && offset < task.getHistoryCount()) {
        resumeEntries = task.getHistoryList().subList(offset, task.getHistoryCount());
      }
    }
    host.getScheduler().submit(this);
  }

  /** Resumes or replays the handler, or returns false if the task has ended. */
  boolean startHandler() {
    if (!owned) {
      return false;
    }
    if (isIsolated() && !announced) {
      announced = true;
      session.announceIsolatedTask(getToken());
    }
    handlerRunning = true;
    if (blockedHandler == null) {
      var history = new HistorySlice(historyPrefix, historyLength, reachedStep);
      execution = host.startExecution(task, history, this);
    } else {
      execution = blockedHandler.execution();
      execution.resume(this, new HistorySlice(resumeEntries, historyLength, reachedStep));
      blockedHandler = null;
      resumeEntries = List.of();
    }
    return true;
  }

  void executeDecision() {
    Decision next = requireNonNull(decision);
    handlerRunning = false;
    if (next.blocked()) {
      blockedHandler = new BlockedHandler(requireNonNull(execution), next.resumePosition());
      historyPrefix = List.of();
    }
    if (!owned) {
      releaseResources();
    } else if (next.commands().isEmpty()) {
      pager.readPage(next.resumePosition(), historyLength, this::onPage);
    } else {
      sendCommands(next.commands());
    }
  }

  @Override
  public void onResponse(Response response) {
    session.onRequestAnswered();
    if (unansweredCommands.getFirst().hasCommit()) {
      onCommitResult(unansweredCommands.getFirst().getCommit(), response.getResult());
    } else {
      end();
    }
  }

  @Override
  public void onConnectionLost(boolean sent, CommandResult reason) {
    // The session has already ended all of its tasks.
  }

  /** Ends the task locally. A running step finishes, but its result is dropped. */
  void end() {
    owned = false;
    session.removeTask(this);
    if (!handlerRunning) {
      releaseResources();
    }
  }

  private void releaseResources() {
    host.releaseMemory(task);
    pager.close();
    if (blockedHandler != null) {
      blockedHandler.execution().abandon();
    }
  }

  private void onPage(List<HistoryEntry> entries) {
    if (entries.isEmpty()) {
      session.releaseTask(getToken());
      end();
      return;
    }
    addCommittedEntries(requireNonNull(decision).resumePosition(), entries);
    host.getScheduler().submit(this);
  }

  private void sendCommands(List<Command> commands) {
    unansweredCommands = commands;
    Command command = commands.getFirst();
    if (command.hasFailTask()) {
      logFailure(command.getFailTask());
    }
    session.sendRequest(
        this,
        Request.newBuilder()
            .setCommand(command)
            .setTaskToken(getToken())
            .setHandlerCached(blockedHandler != null && host.getCache().isEnabled()));
  }

  private void onCommitResult(CommitTask commit, CommandResult result) {
    if (result.getCode() != ResultCode.RESULT_CODE_OK) {
      onCommitRefused(commit, result);
      return;
    }
    boolean isLastCommand = unansweredCommands.size() == 1;
    if (!result.getTaskContinues()) {
      if (blockedHandler != null && isLastCommand) {
        host.getCache().put(RunIdentity.of(task), blockedHandler);
        blockedHandler = null;
      }
      end();
      return;
    }
    List<HistoryEntry> entries = new ArrayList<>(commit.getEntriesList());
    if (result.hasResolvedEntry()) {
      entries.set(entries.size() - 1, result.getResolvedEntry());
    }
    historyLength = commit.getPosition() + entries.size();
    reachedStep = !result.hasResolvedEntry();
    addCommittedEntries(commit.getPosition(), entries);
    if (isLastCommand) {
      host.getScheduler().submit(this);
    } else {
      sendCommands(unansweredCommands.subList(1, unansweredCommands.size()));
    }
  }

  /** Parks the run if a redelivered task would only repeat its steps and be refused again. */
  private void onCommitRefused(CommitTask commit, CommandResult result) {
    switch (result.getCode()) {
      case RESULT_CODE_INVALID_ARGUMENT,
          RESULT_CODE_PAYLOAD_TOO_LARGE,
          RESULT_CODE_QUOTA_EXCEEDED -> {
        var failure =
            FailTask.newBuilder()
                .setInstanceId(commit.getInstanceId())
                .setGeneration(commit.getGeneration())
                .setPosition(commit.getPosition())
                .setCause(
                    Failure.newBuilder().setType("CommitRefused").setMessage(result.getMessage()))
                .setPark(true);
        sendCommands(
            List.of(Command.newBuilder().setRunId(task.getRunId()).setFailTask(failure).build()));
      }
      default -> end();
    }
  }

  private void addCommittedEntries(int firstPosition, List<HistoryEntry> entries) {
    if (blockedHandler != null) {
      int offset = Math.min(blockedHandler.position() - firstPosition, entries.size());
      resumeEntries = entries.subList(offset, entries.size());
    } else if (firstPosition == historyPrefix.size()) {
      List<HistoryEntry> extended = new ArrayList<>(historyPrefix.size() + entries.size());
      extended.addAll(historyPrefix);
      extended.addAll(entries);
      historyPrefix = extended;
    }
  }

  private void logFailure(FailTask failure) {
    LOG.warn(
        "Run \"{}\" {}: {}: {}",
        PrintableText.escape(task.getRunId()),
        failure.getPark() ? "is being parked" : "failed a task",
        failure.getCause().getType(),
        PrintableText.escape(failure.getCause().getMessage()));
  }
}
