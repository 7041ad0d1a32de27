package dev.mailrun.sdk.internal.replay;

import static dev.mailrun.protocol.ParentClosePolicy.PARENT_CLOSE_POLICY_ABANDON;
import static dev.mailrun.protocol.ParentClosePolicy.PARENT_CLOSE_POLICY_CANCEL;
import static dev.mailrun.protocol.ParentClosePolicy.PARENT_CLOSE_POLICY_TERMINATE;

import com.google.protobuf.InvalidProtocolBufferException;
import dev.mailrun.protocol.ChildOutcome;
import dev.mailrun.protocol.ClaimedOutcome;
import dev.mailrun.protocol.HistoryEntry;
import dev.mailrun.protocol.Limits;
import dev.mailrun.protocol.MailboxEvent;
import dev.mailrun.protocol.MarkerKind;
import dev.mailrun.protocol.OutboxReferenceIds;
import dev.mailrun.protocol.ResultCode;
import dev.mailrun.protocol.RunStatus;
import dev.mailrun.protocol.ScopeRecord;
import dev.mailrun.protocol.SendEventEntry;
import dev.mailrun.protocol.StartChildEntry;
import dev.mailrun.sdk.EventKey;
import dev.mailrun.sdk.Names;
import dev.mailrun.sdk.TypeToken;
import dev.mailrun.sdk.workflow.ChildFailedException;
import dev.mailrun.sdk.workflow.ChildRequest;
import dev.mailrun.sdk.workflow.ChildRun;
import dev.mailrun.sdk.workflow.ChildStartException;
import dev.mailrun.sdk.workflow.SendRefusedException;
import dev.mailrun.sdk.workflow.TerminalException;
import java.util.ArrayList;
import java.util.IdentityHashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Replays or records the operations that reach other runs through the outbox. */
final class RunMessenger implements ScopedState {
  private static final int INITIAL_AWAITED_CHILD_COUNT = 32;

  /** A record that skips from {@code position} or earlier must hold the event. */
  private record Claim(MailboxEvent event, int position, int codecVersion) {}

  private final HistoryCursor cursor;
  private final WaitRunner waits;
  private final ValueConverter values;
  private final EventDecoder decoder;

  /** Outcomes that a wait for another child with the same run ID has read. */
  private final List<MailboxEvent> unclaimedOutcomes = new ArrayList<>();

  /** Outcomes that were awaited in a scope which began after the start of the child. */
  private final NavigableMap<Integer, Claim> claimsByChildPosition = new TreeMap<>();

  /** By identity, because the keys of two children with one run ID are equal. */
  private @Nullable IdentityHashMap<EventKey<?>, Child<?>> childrenByKey;

  RunMessenger(
      HistoryCursor cursor, WaitRunner waits, ValueConverter values, EventDecoder decoder) {
    this.cursor = cursor;
    this.waits = waits;
    this.values = values;
    this.decoder = decoder;
  }

  <R> List<ChildRun<R>> startChildren(List<ChildRequest> requests, TypeToken<R> resultType) {
    List<StartChildEntry> starts = requests.stream().map(this::encodeStart).toList();
    List<ChildRun<R>> children = new ArrayList<>(starts.size());
    Map<String, String> codesByRunId = new LinkedHashMap<>();
    for (int requestIndex = 0; requestIndex < starts.size(); requestIndex++) {
      StartChildEntry request = starts.get(requestIndex);
      HistoryEntry recorded = cursor.peek();
      if (recorded == null) {
        HistoryEntry batch = createBatch(starts.subList(requestIndex, starts.size()));
        for (int index = 0; index <= batch.getStartChild().getFollowingCount(); index++) {
          ChildRequest child = requests.get(requestIndex + index);
          values.checkTransfer("the input of child \"" + child.runId() + "\"", child.input());
        }
        recorded = cursor.resolve(batch);
      }
      StartChildEntry start = recorded.getStartChild();
      if (!start.getRunId().equals(request.getRunId())
          || !start.getWorkflow().equals(request.getWorkflow())) {
        HistoryEntry attempted = HistoryEntry.newBuilder().setStartChild(request).build();
        throw cursor.diverge(recorded, Failures.describeCall(attempted));
      }
      if (start.getResult() == ResultCode.RESULT_CODE_STARTED) {
        children.add(
            new Child<>(start.getRunId(), start.getInstanceId(), cursor.getPosition(), resultType));
      } else {
        codesByRunId.put(start.getRunId(), formatCode(start.getResult()));
      }
      cursor.advance();
    }
    if (!codesByRunId.isEmpty()) {
      throw new ChildStartException(children, codesByRunId);
    }
    return children;
  }

  void checkChildren(List<ChildRequest> requests) {
    for (ChildRequest request : requests) {
      var unused = encodeStart(request);
    }
  }

  private StartChildEntry encodeStart(ChildRequest request) {
    Object input = request.input();
    return StartChildEntry.newBuilder()
        .setRunId(request.runId())
        .setWorkflow(request.workflow())
        .setParentClosePolicy(
            switch (request.parentClosePolicy()) {
              case ABANDON -> PARENT_CLOSE_POLICY_ABANDON;
              case CANCEL -> PARENT_CLOSE_POLICY_CANCEL;
              case TERMINATE -> PARENT_CLOSE_POLICY_TERMINATE;
            })
        .addAllLabels(Names.encodeLabels(request.labels()))
        .setInput(
            cursor
                .getHeaders()
                .addToPayload(
                    values.encode(
                        "the child input", input, input == null ? Void.class : Object.class)))
        .build();
  }

  /** Returns the entry that starts a prefix of {@code starts}. */
  private static HistoryEntry createBatch(List<StartChildEntry> starts) {
    StartChildEntry.Builder batch = starts.getFirst().toBuilder();
    int sizeBytes = starts.getFirst().getSerializedSize();
    for (StartChildEntry start :
        starts.subList(1, Math.min(starts.size(), Limits.MAX_CHILD_BATCH))) {
      sizeBytes += start.getSerializedSize();
      if (sizeBytes > Limits.PAGE_BYTES) {
        break;
      }
      batch.addFollowing(start);
    }
    return HistoryEntry.newBuilder().setStartChild(batch).build();
  }

  <R> List<R> awaitResults(List<? extends ChildRun<? extends R>> children) {
    awaitOutcomes(children);
    List<R> results = new ArrayList<>(children.size());
    children.forEach(child -> results.add(child.awaitResult()));
    return results;
  }

  /** It must not consume a decoding marker, which belongs to a later call for the result. */
  void awaitCompletions(List<? extends ChildRun<?>> children) {
    awaitOutcomes(children);
    for (ChildRun<?> child : children) {
      decoder.repeatChildError(((Child<?>) child).awaitResultSource());
    }
  }

  /**
   * A wait records its names, so each names at most twice as many children as the last one read.
   * The history then stays linear in the number of children, however slowly they close.
   */
  private void awaitOutcomes(List<? extends ChildRun<?>> children) {
    Map<String, Child<?>> pendingByName = new LinkedHashMap<>();
    for (ChildRun<?> run : children) {
      if (run instanceof Child<?> child && !child.claimOutcome()) {
        pendingByName.putIfAbsent(child.getEventName(), child);
      }
    }
    int nameCount = INITIAL_AWAITED_CHILD_COUNT;
    while (!pendingByName.isEmpty()) {
      List<String> names = pendingByName.keySet().stream().limit(nameCount).toList();
      List<MailboxEvent> events = waits.awaitEvents(names);
      for (MailboxEvent event : events) {
        unclaimedOutcomes.add(event);
        pendingByName.computeIfPresent(
            event.getName(), (name, child) -> child.claimOutcome() ? null : child);
      }
      nameCount = Math.min(2 * events.size(), Limits.MAX_NAME_COUNT);
    }
  }

  boolean hasOutcomeKeys() {
    return childrenByKey != null;
  }

  /** Returns the child whose {@link ChildRun#outcomeKey} is {@code key}, or null. */
  @Nullable Child<?> findChild(EventKey<?> key) {
    return childrenByKey == null ? null : childrenByKey.get(key);
  }

  /** Returns the recorded entry of a send to the run ID or the key that {@code request} has. */
  private SendEventEntry recordSend(
      SendEventEntry.Builder request, EventKey<?> key, @Nullable Object payload) {
    String eventName = key.name();
    boolean isToKey = !request.getKey().isEmpty();
    request
        .setName(eventName)
        .setPayload(
            cursor
                .getHeaders()
                .addToPayload(values.encode("the event payload", payload, key.type().getType())));
    HistoryEntry attempted = HistoryEntry.newBuilder().setSendEvent(request).build();
    HistoryEntry recorded = cursor.peek();
    if (recorded == null) {
      values.checkTransfer("the payload of event \"" + eventName + "\"", payload);
      recorded = cursor.resolve(attempted);
    }
    SendEventEntry send = recorded.getSendEvent();
    if (!send.getKey().equals(request.getKey())
        || !(isToKey || send.getRunId().equals(request.getRunId()))
        || !send.getName().equals(eventName)) {
      throw cursor.diverge(recorded, Failures.describeCall(attempted));
    }
    cursor.advance();
    return send;
  }

  void sendToKey(String key, EventKey<?> event, @Nullable Object payload, boolean buffer) {
    ResultCode result =
        recordSend(SendEventEntry.newBuilder().setKey(key).setBuffer(buffer), event, payload)
            .getResult();
    if (result == ResultCode.RESULT_CODE_UNKNOWN) {
      throw new TerminalException(
          "key \"%s\" may have taken event \"%s\" before the run retention ended"
              .formatted(key, event.name()));
    }
    if (result != ResultCode.RESULT_CODE_ACCEPTED && result != ResultCode.RESULT_CODE_QUEUED) {
      throw SendRefusedException.forKey(key, event.name(), formatCode(result));
    }
  }

  long send(String runId, EventKey<?> key, @Nullable Object payload) {
    String eventName = key.name();
    SendEventEntry send = recordSend(SendEventEntry.newBuilder().setRunId(runId), key, payload);
    if (send.getResult() == ResultCode.RESULT_CODE_UNKNOWN) {
      throw new TerminalException(
          "run \"%s\" does not exist, but may have stored event \"%s\" before its retention ended"
              .formatted(runId, eventName));
    }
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
              if (claim.position() >= scope.getSkipFrom()) {
                scope
                    .addClaimedOutcomesBuilder()
                    .setChildPosition(childPosition)
                    .setEvent(claim.event())
                    .setCodecVersion(needsCodecVersion(claim) ? claim.codecVersion() : 0);
              }
            });
  }

  private boolean needsCodecVersion(Claim claim) {
    return claim.codecVersion() != values.getDefaultClaimVersion(cursor.getPosition());
  }

  @Override
  public void restoreState(ScopeRecord scope) {
    unclaimedOutcomes.clear();
    unclaimedOutcomes.addAll(scope.getUnclaimedOutcomesList());
    claimsByChildPosition.tailMap(scope.getStartPosition()).clear();
    if (childrenByKey != null) {
      childrenByKey.values().removeIf(child -> child.position >= scope.getStartPosition());
    }
    for (ClaimedOutcome outcome : scope.getClaimedOutcomesList()) {
      int codecVersion =
          outcome.getCodecVersion() != 0
              ? outcome.getCodecVersion()
              : values.getDefaultClaimVersion(cursor.getPosition() - 1);
      claimsByChildPosition.put(
          outcome.getChildPosition(),
          new Claim(outcome.getEvent(), scope.getSkipFrom(), codecVersion));
    }
  }

  private static String formatCode(ResultCode code) {
    return code.name().replace("RESULT_CODE_", "").toLowerCase(Locale.ROOT);
  }

  final class Child<R> implements ChildRun<R> {
    private final String runId;

    /** 0 if state machine version 1 started the child. */
    private final long instanceId;

    private final int position;
    private final TypeToken<R> resultType;
    private @Nullable EventKey<R> outcomeKey;
    private @Nullable MailboxEvent outcomeEvent;
    private @Nullable ChildOutcome outcome;
    private EventDecoder.@Nullable Source result;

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
    public void cancel() {
      HistoryEntry.Builder entry =
          MarkerRecorder.createEntry(MarkerKind.MARKER_KIND_CANCEL_CHILD, runId, 0).toBuilder();
      entry.getMarkerBuilder().setChildInstanceId(instanceId);
      new MarkerRecorder(cursor).recordAction(entry.build());
    }

    @Override
    public EventKey<R> outcomeKey() {
      if (outcomeKey == null) {
        outcomeKey = EventKey.of(getEventName(), resultType);
      }
      if (childrenByKey == null) {
        childrenByKey = new IdentityHashMap<>();
      }
      childrenByKey.put(outcomeKey, this);
      return outcomeKey;
    }

    @Override
    public R awaitResult() {
      return decoder.decodeChildResult(awaitResultSource(), resultType);
    }

    /** Does the same as {@link #awaitResult} for any type. */
    <U> U awaitResultAs(TypeToken<U> type) {
      EventDecoder.Source source = awaitResultSource();
      return type.equals(resultType)
          ? decoder.decodeChildResult(source, type)
          : decoder.decodeEvent(source, type, false);
    }

    /** Returns the event that has brought the outcome. */
    MailboxEvent awaitOutcome() {
      while (!claimOutcome()) {
        unclaimedOutcomes.add(waits.awaitEvent(getEventName()));
      }
      return Objects.requireNonNull(outcomeEvent);
    }

    /**
     * Takes an event that a wait has read under this child's name. Returns whether it is its own.
     */
    boolean offerOutcome(MailboxEvent event) {
      unclaimedOutcomes.add(event);
      return !hasClaim() && claimOutcome();
    }

    /** Returns whether the handler has received the outcome, also in a body that a replay skips. */
    boolean hasClaim() {
      return outcome != null || claimsByChildPosition.containsKey(position);
    }

    private EventDecoder.Source awaitResultSource() {
      awaitOutcome();
      Objects.requireNonNull(outcome);
      if (outcome.getStatus() != RunStatus.RUN_STATUS_COMPLETED) {
        boolean cancelled = outcome.getStatus() == RunStatus.RUN_STATUS_CANCELLED;
        throw new ChildFailedException(runId, cancelled, outcome.getFailure().getMessage());
      }
      return Objects.requireNonNull(result);
    }

    String getEventName() {
      return Limits.CHILD_EVENT_PREFIX + runId;
    }

    /** Returns false if no wait has read this child's outcome. */
    boolean claimOutcome() {
      if (outcome != null) {
        return true;
      }
      Claim claim = claimsByChildPosition.get(position);
      MailboxEvent event = claim == null ? removeOwnEvent() : claim.event();
      if (event == null) {
        return false;
      }
      int codecVersion = claim == null ? values.getCodecVersion() : claim.codecVersion();
      if (claim == null && position < cursor.getScopeStartPosition()) {
        int bodyStartPosition =
            Math.max(cursor.getScopeStartPosition(), cursor.getLastScopeRecordPosition() + 1);
        claimsByChildPosition.put(
            position,
            new Claim(event, Math.max(cursor.getPosition() - 1, bodyStartPosition), codecVersion));
      }
      try {
        outcome = ChildOutcome.parseFrom(event.getPayload().getData());
      } catch (InvalidProtocolBufferException e) {
        throw cursor.crash(e);
      }
      outcomeEvent = event;
      result = decoder.createChildSource(event, outcome.getResult(), codecVersion);
      return true;
    }

    /** Children with one run ID share an event name, so the reference ID identifies the sender. */
    private @Nullable MailboxEvent removeOwnEvent() {
      String prefix = instanceId == 0 ? "" : OutboxReferenceIds.formatPrefix(instanceId);
      for (int index = 0; index < unclaimedOutcomes.size(); index++) {
        MailboxEvent event = unclaimedOutcomes.get(index);
        if (event.getName().equals(getEventName()) && event.getReferenceId().startsWith(prefix)) {
          return unclaimedOutcomes.remove(index);
        }
      }
      return null;
    }
  }
}
