package dev.mailrun.sdk.internal.worker;

import static java.util.Objects.requireNonNull;

import dev.mailrun.protocol.Command;
import dev.mailrun.protocol.CommandResult;
import dev.mailrun.protocol.CommitTask;
import dev.mailrun.protocol.HistoryBlocks;
import dev.mailrun.protocol.HistoryEntry;
import dev.mailrun.protocol.Request;
import dev.mailrun.protocol.Results;
import dev.mailrun.protocol.SkippedRanges;
import dev.mailrun.protocol.Task;
import dev.mailrun.sdk.internal.replay.Decision;
import dev.mailrun.sdk.internal.replay.HandlerExecution;
import dev.mailrun.sdk.internal.replay.HistorySlice;
import dev.mailrun.sdk.internal.replay.RunIdentity;
import dev.mailrun.sdk.internal.replay.TaskOwner;
import dev.mailrun.sdk.internal.worker.HandlerCache.BlockedHandler;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * The handler of one task across its executions: the committed history that it replays or resumes
 * with, and the commands that it waits for. It is confined to the loop.
 */
final class TaskHandler {
  private final Task task;
  private final HostedWorkflow workflow;
  private final HandlerCache cache;
  private final SkippedRanges skippedRanges;
  private final boolean isAdmittedToCache;
  private int historyLength;
  private boolean reachedStep;
  private boolean isStepStartRecorded;
  private boolean cancellationRequested;
  private volatile boolean hasAnnouncedStep;

  /** The size of all that the handler has received or returned, and may still refer to. */
  private long seenBytes;

  private final long deliveredBytes;

  /**
   * Kept entries from position 0, for the next replay. It may end before the history. Its blocks
   * stay encoded, so that the loop decodes none.
   */
  private List<HistoryEntry> historyPrefix;

  private @Nullable HandlerExecution execution;
  private boolean isBlocked;
  private int resumePosition;
  private long cacheNumber;

  /** Committed entries from {@link #resumePosition}, for a blocked handler. */
  private List<HistoryEntry> resumeEntries = List.of();

  private final ArrayDeque<Command> pendingCommands = new ArrayDeque<>(1);

  TaskHandler(Task task, HostedWorkflow workflow, HandlerCache cache) {
    this.task = task;
    this.workflow = workflow;
    this.cache = cache;
    this.skippedRanges = SkippedRanges.of(task);
    this.historyLength = task.getHistoryLength();
    this.reachedStep = task.hasPermit();
    this.isStepStartRecorded = task.getVersionConstraints().getStepStarted();
    List<HistoryEntry> entries = HistoryBlocks.expand(task.getHistoryList());
    this.historyPrefix = task.getFirstPosition() == 0 ? entries : List.of();
    this.deliveredBytes = HistoryBlocks.computeExpandedSize(task);
    this.seenBytes = deliveredBytes;
    BlockedHandler cached = cache.isEmpty() ? null : cache.remove(RunIdentity.of(task));
    this.isAdmittedToCache = cached != null || cache.admitHandler();
    if (cached != null && !cached.canResume(task)) {
      cached.execution().abandon();
    } else if (cached != null) {
      execution = cached.execution();
      isBlocked = true;
      resumePosition = cached.position();
      seenBytes += cached.sizeBytes() - getHeldBytes() - task.getInput().getSerializedSize();
      int offset = countEntriesBeforeResume(task.getFirstPosition());
      if (offset >= 0 && offset < entries.size()) {
        resumeEntries = entries.subList(offset, entries.size());
      }
    }
  }

  int getHistoryLength() {
    return historyLength;
  }

  /** Returns what the handler may refer to beyond its task. It is constant while that executes. */
  long getAccumulatedBytes() {
    return seenBytes - deliveredBytes;
  }

  /** Returns {@link HandlerExecution#getHeldBytes} of a blocked handler, or 0. */
  long getHeldBytes() {
    return isBlocked ? requireNonNull(execution).getHeldBytes() : 0;
  }

  /** Returns the position of the next entry that the handler reads. */
  int getResumePosition() {
    return resumePosition;
  }

  /** Is constant while the handler executes, whose thread may call it. */
  boolean expectsResumption() {
    return isAdmittedToCache || hasCommittedEntries();
  }

  boolean hasCommittedEntries() {
    return historyLength > task.getHistoryLength();
  }

  /** Returns whether this task has committed the start of its next step. Any thread may call it. */
  boolean hasAnnouncedStep() {
    return hasAnnouncedStep;
  }

  /** Resumes the handler if it is blocked, and otherwise replays it. */
  void start(TaskOwner owner) {
    if (isBlocked) {
      var history =
          new HistorySlice(resumeEntries, historyLength, reachedStep, isStepStartRecorded);
      isBlocked = false;
      resumeEntries = List.of();
      requireNonNull(execution).resume(owner, history);
      return;
    }
    var history = new HistorySlice(historyPrefix, historyLength, reachedStep, isStepStartRecorded);
    execution =
        new HandlerExecution(workflow.definition, workflow.environment, task, history, owner);
    if (cancellationRequested) {
      execution.requestCancellation();
    }
    workflow.handlerExecutor.execute(execution);
  }

  void requestCancellation() {
    cancellationRequested = true;
    if (execution != null) {
      execution.requestCancellation();
    }
  }

  /** Interrupts the steps of an executing handler. */
  void abort() {
    requireNonNull(execution).abort();
  }

  boolean interruptRound() {
    return requireNonNull(execution).interruptRound();
  }

  /** Queues the commands of {@code decision}, with an ID for each that the task may outlast. */
  void acceptDecision(Decision decision, LongSupplier commitIds) {
    resumePosition = decision.resumePosition();
    isBlocked = decision.blocked();
    if (isBlocked) {
      historyPrefix = List.of();
    } else {
      execution = null;
    }
    for (Command command : decision.commands()) {
      CommitTask commit = command.getCommit();
      pendingCommands.add(
          commit.getEntriesCount() > 0 && commit.getEndCase() == CommitTask.EndCase.END_NOT_SET
              ? command.toBuilder()
                  .setCommit(commit.toBuilder().setCommitId(commitIds.getAsLong()))
                  .build()
              : command);
    }
  }

  /** Returns the command whose result is awaited, or null if there is none. */
  @Nullable Command getPendingCommand() {
    return pendingCommands.peekFirst();
  }

  /**
   * Returns whether the handler stays in memory if the pending command suspends the run. One that
   * is blocked before a step does so only if it waits for a permit.
   */
  private boolean isCacheable() {
    if (!isBlocked || !cache.isEnabled() || pendingCommands.size() != 1) {
      return false;
    }
    List<HistoryEntry> entries = pendingCommands.getFirst().getCommit().getEntriesList();
    return pendingCommands.getFirst().getCommit().hasPermitRequest()
        || (!entries.isEmpty() && !entries.getLast().hasStep() && !entries.getLast().hasMarker());
  }

  /** Tells the node, in the request of the pending command, whether the handler will be cached. */
  void announceCaching(Request.Builder request) {
    if (isCacheable()) {
      cacheNumber = cache.allocateNumber();
      request
          .setHandlerCached(true)
          .setHandlerNumber(cacheNumber)
          .setFirstCachedHandlerNumber(cache.getFirstNumber());
    }
  }

  /** Handles a commit after which the task does not continue. */
  void onSuspended(CommandResult result) {
    // A node of 0.4.0 answers a truncated commit with OK.
    if (isCacheable() && !Results.mayBeTruncated(pendingCommands.getFirst().getCommit(), result)) {
      long sizeBytes = seenBytes + getHeldBytes() + pendingCommands.getFirst().getSerializedSize();
      isBlocked = false;
      cache.put(
          RunIdentity.of(task),
          new BlockedHandler(
              requireNonNull(execution),
              resumePosition,
              sizeBytes,
              cacheNumber,
              task.getStateMachineVersion(),
              task.getRecoveryId()));
    }
  }

  /**
   * Handles a commit after which the task continues. Without {@code keepsEntries}, the handler
   * reads them from the node when it resumes.
   */
  void onCommitted(CommandResult result, boolean keepsEntries) {
    CommitTask commit = pendingCommands.removeFirst().getCommit();
    List<HistoryEntry> entries = new ArrayList<>(commit.getEntriesList());
    if (result.hasResolvedEntry()) {
      entries.set(entries.size() - 1, result.getResolvedEntry());
    }
    if (!entries.isEmpty()) {
      hasAnnouncedStep = HandlerExecution.announcesStep(entries.getLast());
    }
    historyLength = commit.getPosition() + entries.size();
    reachedStep = !result.hasResolvedEntry();
    isStepStartRecorded = commit.getStartsStep();
    if (keepsEntries) {
      addCommittedEntries(commit.getPosition(), entries);
    }
  }

  void addCommittedEntries(int firstPosition, List<HistoryEntry> consecutiveEntries) {
    List<HistoryEntry> entries = skippedRanges.selectKept(firstPosition, consecutiveEntries);
    seenBytes += HistoryBlocks.computeExpandedSize(entries);
    if (isBlocked) {
      int offset = Math.min(countEntriesBeforeResume(firstPosition), entries.size());
      resumeEntries = entries.subList(offset, entries.size());
    } else if (skippedRanges.countKeptBefore(firstPosition) == historyPrefix.size()) {
      historyPrefix = HistoryBlocks.concatenatePages(historyPrefix, entries);
    }
  }

  private int countEntriesBeforeResume(int firstPosition) {
    return skippedRanges.countKeptBefore(resumePosition)
        - skippedRanges.countKeptBefore(firstPosition);
  }

  /** Unwinds the handler if it is blocked and not cached. */
  void close() {
    if (isBlocked) {
      isBlocked = false;
      requireNonNull(execution).abandon();
    }
  }
}
