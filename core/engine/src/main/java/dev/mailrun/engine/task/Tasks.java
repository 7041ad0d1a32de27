package dev.mailrun.engine.task;

import static dev.mailrun.protocol.MarkerKind.MARKER_KIND_STEP_START;
import static dev.mailrun.protocol.ResultCode.RESULT_CODE_OK;
import static dev.mailrun.protocol.ResultCode.RESULT_CODE_TASK_LOST;
import static dev.mailrun.protocol.RunStatus.RUN_STATUS_CANCELLED;

import dev.mailrun.engine.block.BlockGroups;
import dev.mailrun.engine.cache.ItemPrefetch;
import dev.mailrun.engine.cache.RunHandle;
import dev.mailrun.engine.context.LogContext;
import dev.mailrun.engine.deadletter.DeadLetters;
import dev.mailrun.engine.deadletter.LastReads;
import dev.mailrun.engine.format.Cancellation;
import dev.mailrun.engine.format.NameQueue;
import dev.mailrun.engine.format.RunRecord;
import dev.mailrun.engine.item.CodecMarks;
import dev.mailrun.engine.keyscheme.KeySchemes;
import dev.mailrun.engine.label.Labels;
import dev.mailrun.engine.lifecycle.Cancellations;
import dev.mailrun.engine.lifecycle.Lifecycle;
import dev.mailrun.engine.limit.PermitRequests;
import dev.mailrun.engine.outbox.KeyMessages;
import dev.mailrun.engine.outbox.Outbox;
import dev.mailrun.engine.parking.Parking;
import dev.mailrun.engine.parking.RunnableTime;
import dev.mailrun.engine.record.Run;
import dev.mailrun.engine.record.RunResults;
import dev.mailrun.engine.record.Scopes;
import dev.mailrun.engine.reset.PriorStates;
import dev.mailrun.engine.seal.Sealer;
import dev.mailrun.engine.wait.Waits;
import dev.mailrun.protocol.BuildRecord;
import dev.mailrun.protocol.CommandResult;
import dev.mailrun.protocol.CommitTask;
import dev.mailrun.protocol.FailTask;
import dev.mailrun.protocol.Failure;
import dev.mailrun.protocol.HistoryEntry;
import dev.mailrun.protocol.Keys;
import dev.mailrun.protocol.MailboxEvent;
import dev.mailrun.protocol.MarkerKind;
import dev.mailrun.protocol.Results;
import dev.mailrun.protocol.StepFailures;
import dev.mailrun.protocol.Task;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Builds tasks and applies what workers report. The instance, generation and history position fence
 * a stale worker. Sends change none of them, so an arriving event never fails a commit.
 */
public final class Tasks {
  static final CommandResult TASK_LOST =
      Results.create(RESULT_CODE_TASK_LOST, "The run has moved past the position of the task");

  /** Smaller than a page of a query, because commands wait behind the reads of a task. */
  private static final int MAX_TASK_ENTRIES = 1024;

  private Tasks() {}

  /** Returns the first history position that a worker with a cached handler lacks. */
  public static int getFirstPosition(Run run, int cachedGeneration, int cachedPosition) {
    boolean cacheUsable =
        cachedGeneration == run.getTaskGeneration()
            && cachedPosition >= 0
            && cachedPosition <= run.history.getLength()
            && !Scopes.getSkippedRanges(run).contains(cachedPosition);
    return cacheUsable ? cachedPosition : 0;
  }

  public static Task.Builder buildTask(Run run, int firstPosition) {
    RunRecord.Builder record = run.record;
    Task.Builder task =
        Task.newBuilder()
            .setRunId(run.runId)
            .setWorkflow(record.getWorkflow())
            .setInstanceId(record.getInstanceId())
            .setGeneration(run.getTaskGeneration())
            .setResetCount(run.getResetCount())
            .setKeyResetNumber(record.getResetOrBuilder().getKeyResetNumber())
            .setHasReplacedFailure(record.getHasReplacedFailure())
            .setStartedAt(record.getStartedAt())
            .setHistoryLength(run.history.getLength())
            .setKeySchemeValue(record.getKeySchemeValue())
            .setCancelRequested(record.getCancellation() != Cancellation.CANCELLATION_NONE)
            .setFirstPosition(firstPosition)
            .addAllHistory(
                run.history.readTaskPage(
                    firstPosition, MAX_TASK_ENTRIES, Scopes.getSkippedRanges(run)));
    if (record.getSkippedBoundsCount() > 0) {
      task.addAllSkippedBounds(record.getSkippedBoundsList());
    }
    if (record.hasInput()) {
      task.setInput(run.payloads.load(record.getInput()));
    }
    if (record.hasVersionConstraints()) {
      task.setVersionConstraints(record.getVersionConstraints());
    }
    if (record.hasUnreadEventPolicy()) {
      task.setUnreadEventPolicy(record.getUnreadEventPolicy());
    }
    return task;
  }

  /** Omits the names whose queues have spilled, so it reads nothing from the store. */
  public static List<String> listUnreadEventNames(Run run) {
    List<String> names = new ArrayList<>(0);
    for (int index = 0; index < run.record.getNameQueuesCount(); index++) {
      NameQueue queue = run.record.getNameQueues(index);
      if (queue.getUnreadCount() > 0) {
        names.add(queue.getName());
      }
    }
    return names;
  }

  /** Returns a prefetch for {@link #buildTask}, or null if the task needs no store read. */
  public static @Nullable ItemPrefetch createPrefetch(
      RunHandle handle, Run run, int firstPosition) {
    // The copy's history may end before firstPosition, which then means "no entries".
    Consumer<Run> operation = copy -> buildTask(copy, firstPosition);
    if (!run.record.hasSealed() || run.hasUnsealedItems()) {
      return handle.createPrefetch(operation);
    }
    return run.history.keptEntries.hasAllFrom(firstPosition, Scopes.getSkippedRanges(run))
        ? null
        : new ItemPrefetch(handle, BlockGroups.encodeSealedHistory(run.record), operation);
  }

  static CommandResult failTask(Run run, FailTask failure, LogContext context) {
    if (!isCurrent(run, failure.getInstanceId(), failure.getGeneration(), failure.getPosition())) {
      return TASK_LOST;
    }
    if (context.rules().recordsFailedBuilds()) {
      Parking.updateCrashedBuilds(run, failure);
    }
    Parking.recordFailure(run, failure.getCause(), failure.getPark(), context);
    if (failure.getReplacesFailure()) {
      // An earlier worker would start a step without the commit that fences a resume.
      run.record
          .setHasReplacedFailure(true)
          .setMinWorkerProtocolVersion(Math.max(run.record.getMinWorkerProtocolVersion(), 4));
    }
    if (context.rules().recordsFailedBuilds() && failure.hasDecodeFailureBuild()) {
      recordDecodeFailure(run.record, failure.getDecodeFailureBuild());
    }
    return RunResults.createSuccess(run);
  }

  private static void recordDecodeFailure(RunRecord.Builder record, BuildRecord build) {
    List<BuildRecord> builds =
        Stream.concat(Stream.of(build), record.getDecodeFailureBuildsList().stream())
            .distinct()
            .limit(Parking.MAX_FAILED_BUILDS)
            .toList();
    record.clearDecodeFailureBuilds().addAllDecodeFailureBuilds(builds);
  }

  static CommandResult commitTask(Run run, CommitTask commit, LogContext context) {
    if (!isCurrent(run, commit.getInstanceId(), commit.getGeneration(), commit.getPosition())) {
      return RepeatedCommits.answerOutdatedCommit(run, commit);
    }
    run.record.clearHasReplacedFailure();
    Failure labelFailure =
        commit.hasLabelChanges() ? Labels.checkChanges(run, commit.getLabelChanges()) : null;
    CommitTask labelled =
        labelFailure == null
            ? commit
            : truncateCommit(commit, commit.getLabelChanges().getEntryIndex());
    Markers.Excess excess = Markers.findExcess(run, labelled, context);
    return excess == null
        ? applyCommit(run, labelled, labelFailure, context)
        : applyCommit(run, truncateCommit(labelled, excess.entryCount()), excess.cause(), context);
  }

  /**
   * Returns the part of {@code commit} before a call that exceeds a limit. It has all step results,
   * so no step is repeated, and a later task makes the other calls again.
   */
  private static CommitTask truncateCommit(CommitTask commit, int entryCount) {
    CommitTask.Builder truncated = commit.toBuilder();
    if (commit.getLabelChanges().getEntryIndex() >= entryCount) {
      truncated.clearLabelChanges();
    }
    return truncated
        .clearEnd()
        .clearStartsStep()
        .clearEntries()
        .addAllEntries(commit.getEntriesList().subList(0, entryCount))
        .build();
  }

  /** Parks the run after {@code commit} if there is a {@code failure}. */
  private static CommandResult applyCommit(
      Run run, CommitTask commit, @Nullable Failure failure, LogContext context) {
    boolean endsGeneration = commit.getEndCase() != CommitTask.EndCase.END_NOT_SET;
    // A commit without progress neither proves the handler healthy nor acts on the last outcome.
    boolean makesProgress = endsGeneration || commit.getEntriesCount() > 0;
    if (makesProgress) {
      if (run.record.getParked() && context.rules().allowsEarlyRetries()) {
        // A new build gets a parked run before its retry time, which must not delay the next task.
        run.record.setDispatchAt(Math.min(run.record.getDispatchAt(), context.now()));
      }
      Parking.clearFailures(run);
      run.record
          .clearLastOutcomeUncommitted()
          .clearDecodeFailureBuilds()
          .clearDecodeErrorAllowedAt();
    }
    // A task that was lost before the backup cannot have passed a later entry than its own step.
    if (run.record.getBackupBuildsOrBuilder().getLostBuildsCount() > 0
        && !commit.getEntriesList().stream().allMatch(HistoryEntry::hasMarker)) {
      run.record.getBackupBuildsBuilder().clearLostBuilds();
    }
    updateAttributes(run, commit);
    PriorStates.recordStatusValue(run, commit, context);
    DeadLetters.preloadUndecodablePayloads(run, commit);
    boolean lastEntryResolved = false;
    int announcementIndex = findTrailingAnnouncements(commit, context);
    int labelIndex =
        commit.hasLabelChanges()
            ? Math.min(commit.getLabelChanges().getEntryIndex(), announcementIndex)
            : -1;
    for (int index = 0; index <= announcementIndex; index++) {
      if (index == labelIndex) {
        Labels.applyChanges(run, commit.getLabelChanges());
      }
      if (index < announcementIndex) {
        lastEntryResolved = appendEntry(run, commit.getEntries(index), context);
      }
    }
    // Parking would lose the entries that the worker holds, or a step that only it may start.
    // Each retry would repeat a commit without progress, and never reach the step that follows it.
    boolean defersParking =
        (commit.getPartial() && context.rules().defersParking())
            || (!makesProgress && context.rules().parksOnlyAfterProgress());
    if (defersParking || announcementIndex == 0 || !isOverQuota(run, context)) {
      for (int index = announcementIndex; index < commit.getEntriesCount(); index++) {
        appendEntry(run, commit.getEntries(index), context);
        defersParking = true;
      }
    }
    run.mailbox.clearPreloadedPayloads();
    PermitRequests.recordCommit(run, commit, context.now());
    if (commit.getStartsStep()) {
      run.record.getVersionConstraintsBuilder().setStepStarted(true);
    }
    long keptRunnableSince =
        commit.getFollowsLostTask() ? RunnableTime.getRunnableSince(run.record) : 0;
    endGeneration(run, commit, context);
    // A continueAsNew that delivers a cancellation stays in its generation.
    boolean hasNewGeneration = run.getTaskGeneration() != commit.getGeneration();
    if (hasNewGeneration || (run.isClosed() && !commit.hasFail())) {
      run.record.clearVersionConstraints();
    }
    if (!run.hasHandlerWork() || hasNewGeneration) {
      run.record.setRunnableSince(keptRunnableSince);
      if (!commit.getFollowsLostTask()) {
        run.record.clearBackupBuilds();
      }
    }
    HistoryEntry resolved =
        lastEntryResolved ? run.history.getEntry(run.history.getLength() - 1, true) : null;
    if (failure != null) {
      Parking.recordFailure(run, failure, true, context);
    }
    boolean parked =
        failure != null
            || (!defersParking
                && (parkIfOverQuota(run, context) || Markers.parkIfOverLimit(run, context)))
            || (resolved != null && Cancellations.parkIfIgnored(run, resolved.getWait(), context));
    boolean needsOtherWorker = resolved != null && needsOtherWorker(run, resolved);
    CommandResult.Builder result =
        RunResults.createBuilder(RESULT_CODE_OK, run)
            .setTaskContinues(
                run.hasHandlerWork()
                    && !endsGeneration
                    && !parked
                    && !needsOtherWorker
                    && !commit.hasPermitRequest());
    RepeatedCommits.recordCommit(run, commit, result.getTaskContinues(), context);
    if (resolved != null && !needsOtherWorker) {
      result.setResolvedEntry(resolved);
    }
    return result.build();
  }

  /** An event that needs the current codec can arrive while a worker of 0.3.0 has the task. */
  private static boolean needsOtherWorker(Run run, HistoryEntry entry) {
    if (!CodecMarks.hasEarlierWriter(run.record)) {
      return false;
    }
    List<MailboxEvent> events =
        entry.hasWait() ? entry.getWait().getEventsList() : entry.getCloseMailbox().getEventsList();
    for (MailboxEvent event : events) {
      if (event.getPayload().getNeedsCurrentCodec()) {
        return true;
      }
    }
    return false;
  }

  /** Returns the index from which the entries of {@code commit} announce at-most-once steps. */
  private static int findTrailingAnnouncements(CommitTask commit, LogContext context) {
    int index = commit.getEntriesCount();
    while (context.rules().defersParking()
        && index > 0
        && commit.getEntries(index - 1).getMarker().getKind() == MARKER_KIND_STEP_START) {
      index--;
    }
    return index;
  }

  private static boolean isOverQuota(Run run, LogContext context) {
    return run.record.getHistoryBytes() > context.policy().getRunQuotaBytes();
  }

  private static boolean isCurrent(Run run, long instanceId, int generation, int position) {
    return run.hasHandlerWork()
        && instanceId == run.record.getInstanceId()
        && generation == run.getTaskGeneration()
        && position == run.history.getLength();
  }

  private static void updateAttributes(Run run, CommitTask commit) {
    RunRecord.Builder record = run.record;
    KeySchemes.recordCommit(run, commit);
    if (record.getMinWorkerProtocolVersion() < 2 && needsProtocol2(commit)) {
      record.setMinWorkerProtocolVersion(2);
    }
    int codecVersion = commit.getCodec().getVersion();
    if (commit.hasCodec()
        && (!record.hasCodec() || codecVersion > record.getCodec().getVersion())) {
      record.setCodec(commit.getCodec());
      // Each codec version from 3 came with the worker protocol version of the same number.
      record.setMinWorkerProtocolVersion(
          Math.max(record.getMinWorkerProtocolVersion(), Math.max(codecVersion, 3)));
    }
    CodecMarks.recordHostRules(record, commit);
    if (commit.hasStatusValue()) {
      record.setStatusValue(run.payloads.replace(record.getStatusValue(), commit.getStatusValue()));
    }
    // The pages of closeMailbox are counted under the policy that was in effect at the first.
    if (commit.hasUnreadEventPolicy() && !LastReads.isUndelivered(run)) {
      record.clearUnreadEventPolicy();
      if (commit.getUnreadEventPolicy().getSerializedSize() > 0) {
        record.setUnreadEventPolicy(commit.getUnreadEventPolicy());
      }
    }
  }

  /** Returns whether the state machine gave the entry an outcome. */
  private static boolean appendEntry(Run run, HistoryEntry entry, LogContext context) {
    Sealer.convertForEntry(run, entry.getSerializedSize(), context);
    PriorStates.recordBefore(run, entry, context);
    switch (entry.getKindCase()) {
      case WAIT -> {
        return Waits.openWait(run, entry.getWait(), context);
      }
      case CLOSE_MAILBOX -> {
        Waits.closeMailbox(run, context);
        return true;
      }
      case KEY -> {
        run.record.setMinWorkerProtocolVersion(
            Math.max(run.record.getMinWorkerProtocolVersion(), Keys.FIRST_VERSION));
        return KeyMessages.openOperation(run, entry.getKey(), context);
      }
      case START_CHILD, SEND_EVENT -> Outbox.openDelivery(run, entry, context);
      default -> {
        run.history.append(Markers.applyMarker(run, entry, context), List.of(), context.now());
        LastReads.recordStep(run, entry.getStep());
        if (entry.getStep().hasFailure() && StepFailures.countsAsAttempt(entry.getStep())) {
          run.stepFailureCount++;
        }
        DeadLetters.recordDecodeFailure(run, entry.getMarker(), context);
        Scopes.indexRecord(run, entry.getMarker());
      }
    }
    return false;
  }

  private static void endGeneration(Run run, CommitTask commit, LogContext context) {
    long now = context.now();
    switch (commit.getEndCase()) {
      case COMPLETE -> Lifecycle.completeRun(run, commit.getComplete(), now);
      case FAIL -> Lifecycle.failRun(run, commit.getFail(), context);
      case CANCELLED -> Lifecycle.closeRun(run, RUN_STATUS_CANCELLED, now);
      case CONTINUE_AS_NEW -> Lifecycle.continueAsNew(run, commit.getContinueAsNew(), context);
      case END_NOT_SET -> {}
    }
  }

  /** Refusing the commit would repeat its step, so a history above the quota parks the run. */
  private static boolean parkIfOverQuota(Run run, LogContext context) {
    long historyBytes = run.record.getHistoryBytes();
    long quotaBytes = context.policy().getRunQuotaBytes();
    if (!isOverQuota(run, context) || run.isClosed()) {
      return false;
    }
    String message =
        "The history has "
            + historyBytes
            + " bytes, above the run quota of "
            + quotaBytes
            + "; continue as new or raise the quota";
    Failure cause = Failure.newBuilder().setType("QuotaExceeded").setMessage(message).build();
    Parking.recordFailure(run, cause, true, context);
    return true;
  }

  private static boolean needsProtocol2(CommitTask commit) {
    for (int index = 0; index < commit.getEntriesCount(); index++) {
      if (needsProtocol2(commit.getEntries(index))) {
        return true;
      }
    }
    return commit.getKeySchemeValue() != 0;
  }

  private static boolean needsProtocol2(HistoryEntry entry) {
    return entry.getMarker().getKindValue() > MarkerKind.MARKER_KIND_VERSION_VALUE
        || entry.getMarker().getRetired()
        || entry.getMarker().hasScope()
        || entry.getStartChild().getFollowingCount() > 0
        || entry.getWait().getShielded();
  }
}
