package dev.mailrun.engine.lifecycle;

import static dev.mailrun.engine.format.Cancellation.CANCELLATION_DELIVERED;
import static dev.mailrun.engine.format.Cancellation.CANCELLATION_NONE;
import static dev.mailrun.engine.format.Cancellation.CANCELLATION_REQUESTED;
import static dev.mailrun.protocol.ResultCode.RESULT_CODE_ALREADY_EXISTS;
import static dev.mailrun.protocol.ResultCode.RESULT_CODE_STARTED;
import static dev.mailrun.protocol.RunStatus.RUN_STATUS_CANCELLED;
import static dev.mailrun.protocol.RunStatus.RUN_STATUS_COMPLETED;
import static dev.mailrun.protocol.RunStatus.RUN_STATUS_FAILED;
import static dev.mailrun.protocol.WaitResolution.WAIT_RESOLUTION_CANCELLED;

import dev.mailrun.engine.child.ChildStops;
import dev.mailrun.engine.child.Children;
import dev.mailrun.engine.context.LogContext;
import dev.mailrun.engine.deadletter.LastReads;
import dev.mailrun.engine.deadletter.ReadSearches;
import dev.mailrun.engine.deadletter.UnreadEvents;
import dev.mailrun.engine.format.Cancellation;
import dev.mailrun.engine.item.CodecMarks;
import dev.mailrun.engine.item.Match;
import dev.mailrun.engine.key.Memberships;
import dev.mailrun.engine.keyscheme.KeySchemes;
import dev.mailrun.engine.label.Labels;
import dev.mailrun.engine.limit.PermitRequests;
import dev.mailrun.engine.parking.Parking;
import dev.mailrun.engine.random.DiscardedDraws;
import dev.mailrun.engine.record.Run;
import dev.mailrun.engine.record.RunResults;
import dev.mailrun.engine.reply.Replies;
import dev.mailrun.engine.reset.PriorStates;
import dev.mailrun.engine.wait.Waits;
import dev.mailrun.protocol.CancelRun;
import dev.mailrun.protocol.CommandResult;
import dev.mailrun.protocol.Failure;
import dev.mailrun.protocol.Payload;
import dev.mailrun.protocol.RunStatus;
import dev.mailrun.protocol.StartRun;
import dev.mailrun.protocol.TerminateRun;
import java.util.List;

/** Starts, cancels and closes runs. */
public final class Lifecycle {

  private Lifecycle() {}

  public static void initializeRun(Run run, StartRun start, long instanceId, long now) {
    run.record
        .setWorkflow(start.getWorkflow())
        .setInstanceId(start.getInstanceId() == 0 ? instanceId : start.getInstanceId())
        .setStartedAt(now)
        .setDispatchAt(now)
        .setRequestToken(start.getRequestToken())
        .setParentRunId(start.getParentRunId())
        .setParentInstanceId(start.getParentInstanceId());
    if (start.hasParentGeneration() && start.getInstanceId() != 0) {
      run.record.setParentGeneration(start.getParentGeneration());
    }
    if (start.hasRestored() && start.getInstanceId() != 0) {
      run.record.setRestored(start.getRestored());
    }
    run.payloads.beginCodecMarks(0);
    Labels.initializeLabels(run, start.getLabelsList());
    if (start.hasInput()) {
      run.record.setInput(run.payloads.store(start.getInput()));
    }
  }

  /** Answers a start of a run that exists. */
  public static CommandResult repeatStart(Run run, StartRun start, LogContext context) {
    boolean isRetry =
        start.getRequestToken() != 0 && start.getRequestToken() == run.record.getRequestToken();

    if (isRetry) {
      return createStarted(run, start);
    }
    CommandResult refusal = context.deliveries().checkRepeatedStart(run, start, context);
    if (refusal != null) {
      return refusal;
    }
    Match match =
        context.rules().detectsStartConflicts()
            ? StartConflicts.compareStart(run, start)
            : Match.UNKNOWN;
    return RunResults.createBuilder(RESULT_CODE_ALREADY_EXISTS, run)
        .setConflict(match == Match.DIFFERENT)
        .setConflictUnknown(match == Match.UNKNOWN && context.rules().reportsUnknownConflicts())
        .build();
  }

  /** Answers the start that created {@code run}. */
  public static CommandResult createStarted(Run run, StartRun start) {
    return RunResults.createBuilder(RESULT_CODE_STARTED, run)
        .setInstanceId(start.getInstanceId() == 0 ? 0 : run.record.getInstanceId())
        .build();
  }

  static CommandResult cancelRun(Run run, CancelRun cancel, long now) {
    if (run.isClosed()) {
      return RunResults.createRunClosed(run);
    }
    if (run.record.getCancellation() == CANCELLATION_NONE) {
      run.record
          .setCancellation(CANCELLATION_REQUESTED)
          .setMailboxClosed(true)
          .clearAwaitingForwards();
      setFailure(
          run, Failure.newBuilder().setType("Cancelled").setMessage(cancel.getReason()).build());
      PermitRequests.endIfCancelled(run);
      if (!run.record.getOpenWait().getShielded()) {
        cancelOpenWait(run, now);
      }
    }
    return RunResults.createSuccess(run);
  }

  static CommandResult terminateRun(Run run, TerminateRun terminate, LogContext context) {
    long now = context.now();
    if (run.isClosed()) {
      return RunResults.createRunClosed(run);
    }
    context.upgrader().recoverLastRead(run, context);
    UnreadEvents.reclaimUncommittedEvents(run);
    LastReads.abandonRead(run);
    Cancellation cancellation = run.record.getCancellation();
    cancelOpenWait(run, now);
    if (context.rules().keepsCancellationAtTermination()) {
      // The wait ends as cancelled, but no handler receives that, and nobody may have requested it.
      run.record.setCancellation(cancellation);
    }
    run.record.setTerminated(true);
    setFailure(
        run, Failure.newBuilder().setType("Terminated").setMessage(terminate.getReason()).build());
    recordClose(run, RUN_STATUS_CANCELLED, now);
    return RunResults.createSuccess(run);
  }

  public static void completeRun(Run run, Payload result, long now) {
    run.record.setResult(run.payloads.store(result));
    if (isCancellationDelivered(run)) {
      closeRun(run, RUN_STATUS_CANCELLED, now);
    } else {
      run.payloads.release(run.record.getFailure());
      run.record.clearFailure();
      closeRun(run, RUN_STATUS_COMPLETED, now);
    }
  }

  public static void failRun(Run run, Failure failure, LogContext context) {
    context.upgrader().recoverLastRead(run, context);
    LastReads.abandonRead(run);
    setFailure(run, failure);
    if (!isCancellationDelivered(run)) {
      PriorStates.recordFailure(run, context);
      ChildStops.recordFailure(run, context);
    }
    recordClose(
        run,
        isCancellationDelivered(run) ? RUN_STATUS_CANCELLED : RUN_STATUS_FAILED,
        context.now());
  }

  /** Starts the next generation with an empty history and the same mailbox. */
  public static void continueAsNew(Run run, Payload input, LogContext context) {
    if (Cancellations.interceptContinueAsNew(run, context)) {
      return;
    }
    long now = context.now();
    context.upgrader().recoverLastRead(run, context);
    KeySchemes.recordContinueAsNew(run, context);
    Replies.recordContinueAsNew(run, now);
    DiscardedDraws.recordContinueAsNew(run);
    if (context.rules().discardsObsoleteOutcomes()) {
      Children.recordContinueAsNew(run);
    }
    StartConflicts.retainInputDigest(run, context);
    ReadSearches.discardHistory(run, context);
    run.payloads.beginCodecMarks(run.mailbox.getEventCount());
    Payload nextInput = CodecMarks.markIf(CodecMarks.hasEarlierWriter(run.record), input);
    if (run.record.getInput().hasHeaders()) {
      nextInput = nextInput.toBuilder().setHeaders(run.record.getInput().getHeaders()).build();
    }
    run.record
        .clearCodec()
        .clearStatusPosition()
        .setGeneration(run.record.getGeneration() + 1)
        .setInput(run.payloads.replace(run.record.getInput(), nextInput))
        .setDispatchAt(now);
    if (isCancellationDelivered(run)) {
      run.record.setCancellation(CANCELLATION_REQUESTED);
    }
  }

  /** Closes a run whose handler has finished with every event that it read. */
  public static void closeRun(Run run, RunStatus status, long now) {
    LastReads.endFinalRead(run);
    recordClose(run, status, now);
  }

  private static void recordClose(Run run, RunStatus status, long now) {
    Parking.clearFailures(run);
    run.record
        .setFinalStatus(status)
        .setClosedAt(now)
        .clearDispatchAt()
        .clearPermitRequest()
        .clearHasReplacedFailure()
        // A run that was reset has notified its parent of the failure.
        .setParentNotificationPending(
            !run.record.getParentRunId().isEmpty()
                && !run.record.getResetOrBuilder().getWasReopened());
    Memberships.releaseAll(run, now);
    UnreadEvents.applyPolicy(run);
    ChildStops.recordClose(run);
  }

  private static boolean isCancellationDelivered(Run run) {
    return run.record.getCancellation() == CANCELLATION_DELIVERED;
  }

  private static void cancelOpenWait(Run run, long now) {
    if (run.record.hasOpenWait()) {
      Waits.resolveOpenWait(run, WAIT_RESOLUTION_CANCELLED, List.of(), now);
    }
  }

  private static void setFailure(Run run, Failure failure) {
    run.record.setFailure(run.payloads.replaceFailure(run.record.getFailure(), failure));
  }
}
