package dev.mailrun.engine.query;

import static dev.mailrun.engine.format.Cancellation.CANCELLATION_NONE;
import static dev.mailrun.protocol.ResultCode.RESULT_CODE_EVENT_NOT_FOUND;

import dev.mailrun.engine.context.LogContext;
import dev.mailrun.engine.deadletter.DeadLetters;
import dev.mailrun.engine.deadletter.UnreadEvents;
import dev.mailrun.engine.format.RunRecord;
import dev.mailrun.engine.format.StoredEvent;
import dev.mailrun.engine.history.DiscardedEntries;
import dev.mailrun.engine.key.Memberships;
import dev.mailrun.engine.outbox.Outbox;
import dev.mailrun.engine.record.Run;
import dev.mailrun.engine.record.Scopes;
import dev.mailrun.protocol.EventState;
import dev.mailrun.protocol.MailboxEvent;
import dev.mailrun.protocol.QueryResult;
import dev.mailrun.protocol.RunDescription;

/** Describes runs and events for the handlers of queries. */
final class RunQueries {
  private static final int DEFAULT_PAGE_SIZE = 100;
  private static final int MAX_PAGE_SIZE = 1000;

  private RunQueries() {}

  static int getPageSize(int requestedLimit) {
    return requestedLimit <= 0 ? DEFAULT_PAGE_SIZE : Math.min(requestedLimit, MAX_PAGE_SIZE);
  }

  /** Adds the holds, and the deadline that the run's next command will store. */
  static RunDescription.Builder describeRun(Run run, boolean includePayloads, LogContext context) {
    RunDescription.Builder description = describeRun(run, includePayloads);
    if (description.hasInput()
        && context.rules().storesCodecMarks()
        && !run.record.hasUnmarkedEventCount()) {
      description.getInputBuilder().setCodecUnknown(true);
    }
    if (description.hasOpenWait()) {
      description.setOpenWait(context.clock().getAdjustedWait(run.record));
    }
    description.addAllResets(DiscardedEntries.describeResets(run.record, run.payloads));
    if (!run.isClosed()) {
      description
          .setTimeoutsHeld(run.record.getTimeoutsHeld())
          .setClusterTimeoutsHeld(context.policy().getTimeoutsHeld());
    }
    return description;
  }

  static RunDescription.Builder describeRun(Run run, boolean includePayloads) {
    RunRecord.Builder record = run.record;
    RunDescription.Builder description =
        RunDescription.newBuilder()
            .setRunId(run.runId)
            .setWorkflow(record.getWorkflow())
            .setStatus(run.getStatus())
            .setInstanceId(record.getInstanceId())
            .setGeneration(record.getGeneration())
            .setResetCount(run.getResetCount())
            .setStartedAt(record.getStartedAt())
            .setClosedAt(record.getClosedAt())
            .setCancelRequested(record.getCancellation() != CANCELLATION_NONE)
            .setKeySchemeValue(record.getKeySchemeValue())
            .setTerminated(record.getTerminated())
            .setHistoryLength(run.history.getLength())
            .setEventCount(run.mailbox.getEventCount())
            .setUnreadCount(
                run.isClosed() && !UnreadEvents.isPolicyPending(run)
                    ? record.getForwarding().getRemainingCount()
                    : record.getUnreadCount())
            .setDeadLetterCount(record.getDeadLetterCount())
            .setParentRunId(record.getParentRunId())
            .setHistoryPurged(record.getHistoryPurged())
            .setErasedAt(record.getErasureOrBuilder().getErasedAt());
    if (record.getLabelsCount() > 0) {
      description.addAllLabels(record.getLabelsList());
    }
    if (record.hasCodec()) {
      description.setCodec(record.getCodec());
    }
    if (record.hasOpenWait()) {
      description.setOpenWait(record.getOpenWait());
    }
    if (record.hasPermitRequest()) {
      description.setPermitRequest(record.getPermitRequest());
    }
    if (record.hasForwarding()) {
      description.setFollowUpRunId(Outbox.getFollowUpRunId(run));
    }
    if (record.getParked()) {
      description.setFailure(run.payloads.loadFailure(record.getTaskFailure()));
    } else if (record.hasFailure()) {
      description.setFailure(run.payloads.loadFailure(record.getFailure()));
    }
    if (includePayloads) {
      addPayloads(run, description);
    }
    return description;
  }

  static MailboxEvent.Builder describeEvent(
      Run run, long sequence, StoredEvent event, boolean includePayload) {
    EventState state = UnreadEvents.getState(run, sequence, event);
    MailboxEvent.Builder description = run.mailbox.toMailboxEvent(sequence, event, includePayload);
    if (state == EventState.EVENT_STATE_DEAD_LETTER) {
      description.setDeadLetter(DeadLetters.describeDeadLetter(run, sequence, event));
    }
    return description.setState(state).setAcknowledged(event.getAcknowledged());
  }

  /** Every result with an event's payload or an input needs this. */
  static void addUnmarkedEventCount(QueryResult.Builder result, Run run, LogContext context) {
    if (context.rules().storesCodecMarks()) {
      result.setUnmarkedEventCount(run.mailbox.getUnmarkedEventCount());
    }
  }

  static void setEventNotFound(QueryResult.Builder result, long sequence) {
    result
        .setCode(RESULT_CODE_EVENT_NOT_FOUND)
        .setMessage("The run has no event with sequence " + sequence);
  }

  private static void addPayloads(Run run, RunDescription.Builder description) {
    if (run.record.hasInput()) {
      description.setInput(run.payloads.load(run.record.getInput()));
    }
    if (run.record.hasResult()) {
      description.setResult(run.payloads.load(run.record.getResult()));
    }
    description.addAllLoops(Scopes.describeLoops(run)).addAllKeys(Memberships.describeKeys(run));
    if (run.record.hasStatusValue()) {
      description.setCustomStatus(run.payloads.load(run.record.getStatusValue()));
    }
  }
}
