package dev.mailrun.engine.query;

import static dev.mailrun.engine.format.Cancellation.CANCELLATION_NONE;
import static dev.mailrun.protocol.ResultCode.RESULT_CODE_EVENT_NOT_FOUND;
import static dev.mailrun.protocol.ResultCode.RESULT_CODE_INVALID_ARGUMENT;
import static dev.mailrun.protocol.ResultCode.RESULT_CODE_OK;

import dev.mailrun.engine.context.LogContext;
import dev.mailrun.engine.deadletter.DeadLetters;
import dev.mailrun.engine.deadletter.UnreadEvents;
import dev.mailrun.engine.format.RunRecord;
import dev.mailrun.engine.format.StoredEvent;
import dev.mailrun.engine.outbox.Outbox;
import dev.mailrun.engine.record.Run;
import dev.mailrun.engine.record.Scopes;
import dev.mailrun.protocol.EventState;
import dev.mailrun.protocol.HistoryBlocks;
import dev.mailrun.protocol.HistoryEntry;
import dev.mailrun.protocol.ListEvents;
import dev.mailrun.protocol.MailboxEvent;
import dev.mailrun.protocol.Query;
import dev.mailrun.protocol.QueryResult;
import dev.mailrun.protocol.ReadHistory;
import dev.mailrun.protocol.RunDescription;
import dev.mailrun.protocol.SkippedRanges;
import java.util.List;

/** Answers the queries that concern one run. */
public final class RunQueries {
  private static final int DEFAULT_PAGE_SIZE = 100;
  private static final int MAX_PAGE_SIZE = 1000;

  private RunQueries() {}

  public static QueryResult answerQuery(Run run, Query query) {
    QueryResult.Builder result = QueryResult.newBuilder().setCode(RESULT_CODE_OK);
    switch (query.getKindCase()) {
      case DESCRIBE -> result.setRun(describeRun(run, true));
      case LIST_EVENTS -> listEvents(run, query.getListEvents(), result);
      case GET_EVENT -> getEvent(run, query.getGetEvent().getSequence(), result);
      case READ_HISTORY -> readHistory(run, query.getReadHistory(), result);
      default ->
          result
              .setCode(RESULT_CODE_INVALID_ARGUMENT)
              .setMessage(query.getKindCase() + " is not a query of one run");
    }
    return result.build();
  }

  /** Gives the open wait in {@code result} the deadline that the run's next command will store. */
  public static QueryResult adjustOpenWait(QueryResult result, Run run, LogContext context) {
    if (!result.getRun().hasOpenWait()) {
      return result;
    }
    return result.toBuilder()
        .setRun(
            result.getRun().toBuilder().setOpenWait(context.clock().getAdjustedWait(run.record)))
        .build();
  }

  static int getPageSize(int requestedLimit) {
    return requestedLimit <= 0 ? DEFAULT_PAGE_SIZE : Math.min(requestedLimit, MAX_PAGE_SIZE);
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
            .setHistoryPurged(record.getHistoryPurged());
    if (record.hasCodec()) {
      description.setCodec(record.getCodec());
    }
    if (record.hasOpenWait()) {
      description.setOpenWait(record.getOpenWait());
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

  private static void addPayloads(Run run, RunDescription.Builder description) {
    if (run.record.hasInput()) {
      description.setInput(run.payloads.load(run.record.getInput()));
    }
    if (run.record.hasResult()) {
      description.setResult(run.payloads.load(run.record.getResult()));
    }
    description.addAllLoops(Scopes.describeLoops(run));
    if (run.record.hasStatusValue()) {
      description.setCustomStatus(run.payloads.load(run.record.getStatusValue()));
    }
  }

  private static void listEvents(Run run, ListEvents request, QueryResult.Builder result) {
    long eventCount = run.mailbox.getEventCount();
    long afterSequence = Math.clamp(request.getAfterSequence(), 0, eventCount);
    long lastSequence = Math.min(eventCount, afterSequence + getPageSize(request.getLimit()));
    for (long sequence = afterSequence + 1; sequence <= lastSequence; sequence++) {
      result.addEvents(describeEvent(run, sequence, run.mailbox.getEvent(sequence), false));
    }
    result.setHasMore(lastSequence < eventCount);
  }

  private static void getEvent(Run run, long sequence, QueryResult.Builder result) {
    if (sequence < 1 || sequence > run.mailbox.getEventCount()) {
      result
          .setCode(RESULT_CODE_EVENT_NOT_FOUND)
          .setMessage("The run has no event with sequence " + sequence);
    } else {
      result.addEvents(describeEvent(run, sequence, run.mailbox.getEvent(sequence), true));
    }
  }

  private static void readHistory(Run run, ReadHistory request, QueryResult.Builder result) {
    int fromPosition = Math.clamp(request.getFromPosition(), 0, run.history.getLength());
    int maxEntryCount = request.getLimit() <= 0 ? Integer.MAX_VALUE : request.getLimit();
    List<HistoryEntry> page =
        request.getAcceptsBlocks() && request.getIncludePayloads()
            ? run.history.readTaskPage(fromPosition, maxEntryCount, SkippedRanges.NONE)
            : run.history.readPage(fromPosition, maxEntryCount, request.getIncludePayloads());
    result
        .setRun(describeRun(run, request.getIncludePayloads() && fromPosition == 0))
        .addAllHistory(
            request.getAcceptsPlainBlocks() ? page : HistoryBlocks.expandPlainBlocks(page))
        .setHasMore(fromPosition + HistoryBlocks.expand(page).size() < run.history.getLength());
  }
}
