package dev.mailrun.sdk.internal.replay;

import com.google.protobuf.InvalidProtocolBufferException;
import dev.mailrun.protocol.ChildOutcome;
import dev.mailrun.protocol.ClaimedOutcome;
import dev.mailrun.protocol.HistoryEntry;
import dev.mailrun.protocol.Limits;
import dev.mailrun.protocol.MailboxEvent;
import dev.mailrun.protocol.OutboxReferenceIds;
import dev.mailrun.protocol.ResultCode;
import dev.mailrun.protocol.RunStatus;
import dev.mailrun.protocol.ScopeRecord;
import dev.mailrun.protocol.SendEventEntry;
import dev.mailrun.protocol.StartChildEntry;
import dev.mailrun.sdk.EventKey;
import dev.mailrun.sdk.TypeToken;
import dev.mailrun.sdk.workflow.ChildFailedException;
import dev.mailrun.sdk.workflow.ChildRun;
import dev.mailrun.sdk.workflow.SendRefusedException;
import dev.mailrun.sdk.workflow.TerminalException;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Replays or records the operations that reach other runs through the outbox. */
final class RunMessenger implements ScopedState {
  private record Claim(MailboxEvent event, int position) {}

  private final HistoryCursor cursor;
  private final WaitRunner waits;
  private final ValueConverter values;
  private final EventDecoder decoder;

  /** Outcomes that a wait for another child with the same run ID has read. */
  private final List<MailboxEvent> unclaimedOutcomes = new ArrayList<>();

  /** Outcomes that were awaited in a scope which began after the start of the child. */
  private final NavigableMap<Integer, Claim> claimsByChildPosition = new TreeMap<>();

  RunMessenger(
      HistoryCursor cursor, WaitRunner waits, ValueConverter values, EventDecoder decoder) {
    this.cursor = cursor;
    this.waits = waits;
    this.values = values;
    this.decoder = decoder;
  }

  <R> ChildRun<R> startChild(
      String runId, String workflow, @Nullable Object input, TypeToken<R> resultType) {
    var request =
        StartChildEntry.newBuilder()
            .setRunId(runId)
            .setWorkflow(workflow)
            .setInput(
                values.encode("the child input", input, input == null ? Void.class : Object.class));
    HistoryEntry attempted = HistoryEntry.newBuilder().setStartChild(request).build();
    HistoryEntry recorded = replayOrResolve(attempted);
    StartChildEntry start = recorded.getStartChild();
    if (!start.getRunId().equals(runId) || !start.getWorkflow().equals(workflow)) {
      throw cursor.diverge(recorded, Failures.describeCall(attempted));
    }
    cursor.advance();
    if (start.getResult() != ResultCode.RESULT_CODE_STARTED) {
      throw new TerminalException(
          "child run \"" + runId + "\" was not started: " + formatCode(start.getResult()));
    }
    return new Child<>(runId, start.getInstanceId(), cursor.getPosition() - 1, resultType);
  }

  long send(String runId, EventKey<?> key, @Nullable Object payload) {
    String eventName = key.name();
    var request =
        SendEventEntry.newBuilder()
            .setRunId(runId)
            .setName(eventName)
            .setPayload(values.encode("the event payload", payload, key.type().getType()));
    HistoryEntry attempted = HistoryEntry.newBuilder().setSendEvent(request).build();
    HistoryEntry recorded = replayOrResolve(attempted);
    SendEventEntry send = recorded.getSendEvent();
    if (!send.getRunId().equals(runId) || !send.getName().equals(eventName)) {
      throw cursor.diverge(recorded, Failures.describeCall(attempted));
    }
    cursor.advance();
    if (send.getResult() != ResultCode.RESULT_CODE_ACCEPTED) {
      throw new SendRefusedException(runId, eventName, formatCode(send.getResult()));
    }
    return send.getSequence();
  }

  @Override
  public void saveState(ScopeRecord.Builder scope) {
    scope.addAllUnclaimedOutcomes(unclaimedOutcomes);
    claimsByChildPosition
        .headMap(scope.getStartPosition())
        .forEach(
            (childPosition, claim) -> {
              if (claim.position() >= scope.getStartPosition()) {
                scope
                    .addClaimedOutcomesBuilder()
                    .setChildPosition(childPosition)
                    .setEvent(claim.event());
              }
            });
  }

  @Override
  public void restoreState(ScopeRecord scope) {
    unclaimedOutcomes.clear();
    unclaimedOutcomes.addAll(scope.getUnclaimedOutcomesList());
    claimsByChildPosition.tailMap(scope.getStartPosition()).clear();
    for (ClaimedOutcome outcome : scope.getClaimedOutcomesList()) {
      claimsByChildPosition.put(
          outcome.getChildPosition(), new Claim(outcome.getEvent(), scope.getStartPosition()));
    }
  }

  private HistoryEntry replayOrResolve(HistoryEntry attempted) {
    HistoryEntry recorded = cursor.peek();
    return recorded != null ? recorded : cursor.resolve(attempted);
  }

  private static String formatCode(ResultCode code) {
    return code.name().replace("RESULT_CODE_", "").toLowerCase(Locale.ROOT);
  }

  private final class Child<R> implements ChildRun<R> {
    private final String runId;

    /** 0 if state machine version 1 started the child. */
    private final long instanceId;

    private final int position;
    private final TypeToken<R> resultType;
    private @Nullable ChildOutcome outcome;
    private long outcomeSequence;

    Child(String runId, long instanceId, int position, TypeToken<R> resultType) {
      this.position = position;
      this.runId = runId;
      this.instanceId = instanceId;
      this.resultType = resultType;
    }

    @Override
    public String runId() {
      return runId;
    }

    @Override
    public R awaitResult() {
      if (outcome == null) {
        outcome = awaitOutcome();
      }
      if (outcome.getStatus() != RunStatus.RUN_STATUS_COMPLETED) {
        boolean cancelled = outcome.getStatus() == RunStatus.RUN_STATUS_CANCELLED;
        throw new ChildFailedException(runId, cancelled, outcome.getFailure().getMessage());
      }
      return decoder.decodeChildResult(outcomeSequence, outcome.getResult(), resultType);
    }

    /** Children with one run ID share an event name, so the reference ID identifies the sender. */
    private MailboxEvent awaitOwnEvent() {
      String name = Limits.CHILD_EVENT_PREFIX + runId;
      String prefix = instanceId == 0 ? "" : OutboxReferenceIds.formatPrefix(instanceId);
      for (int index = 0; ; index++) {
        if (index == unclaimedOutcomes.size()) {
          unclaimedOutcomes.add(waits.awaitEvent(name));
        }
        MailboxEvent event = unclaimedOutcomes.get(index);
        if (event.getName().equals(name) && event.getReferenceId().startsWith(prefix)) {
          return unclaimedOutcomes.remove(index);
        }
      }
    }

    private ChildOutcome awaitOutcome() {
      Claim claim = claimsByChildPosition.get(position);
      MailboxEvent event = claim == null ? awaitOwnEvent() : claim.event();
      if (claim == null && position < cursor.getScopeStartPosition()) {
        claimsByChildPosition.put(position, new Claim(event, cursor.getPosition()));
      }
      outcomeSequence = event.getSequence();
      try {
        return ChildOutcome.parseFrom(event.getPayload().getData());
      } catch (InvalidProtocolBufferException e) {
        throw cursor.crash(e);
      }
    }
  }
}
