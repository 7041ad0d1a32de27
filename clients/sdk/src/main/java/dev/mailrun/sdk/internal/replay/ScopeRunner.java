package dev.mailrun.sdk.internal.replay;

import com.google.protobuf.CodedOutputStream;
import dev.mailrun.protocol.CompletedSteps;
import dev.mailrun.protocol.HistoryEntry;
import dev.mailrun.protocol.Limits;
import dev.mailrun.protocol.MarkerEntry;
import dev.mailrun.protocol.MarkerKind;
import dev.mailrun.protocol.ScopeRecord;
import dev.mailrun.protocol.ScopeRecordOrBuilder;
import dev.mailrun.sdk.TypeToken;
import dev.mailrun.sdk.workflow.Loop;
import dev.mailrun.sdk.workflow.RunCancelledException;
import dev.mailrun.sdk.workflow.TerminalException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Replays or records loops, and scopes as loops of one iteration. See journal/recorded-scopes.md.
 *
 * <p>A record only caches what a replay of the body computes from the entries before it. Three
 * things follow. A record need not be durable before the next step starts. Any record may be
 * absent, as for a large state, or where code without the scope wrote the history. And a body can
 * be replayed where its record is no substitute: if it threw, since only the body can recreate the
 * exception, and if it recorded a version, since that marker keeps code without the version away.
 *
 * <p>The marker of an exception is only for readers of the history. Code that no longer throws
 * skips it.
 *
 * <p>A record holds the outcomes of earlier children that were claimed in the entries it replaces.
 * Once they are large, the next record replaces only the entries after it, and need not copy them.
 *
 * <p>A scope can end without an entry or a record, so the next record may belong to an enclosing or
 * a later scope with the same name. Their ordinals differ, and are equal in every execution.
 */
final class ScopeRunner {
  /** An iteration is recorded if its record exceeds the entries since the last by at most this. */
  private static final int RECORD_ALLOWANCE_BYTES = 2048;

  /** Keeps a record with a value of the maximum size within one commit. */
  private static final int MAX_SDK_STATE_BYTES = Limits.MAX_PAYLOAD_BYTES / 2;

  /** Claimed outcomes up to this size are copied to the next record, however small the state. */
  private static final int MIN_COPIED_CLAIM_BYTES = 1024;

  /** Step names are copied to the next record if the state is over this many times their size. */
  private static final int MAX_STATE_TO_NAMES_RATIO = 32;

  /** Step names that may still be incomplete are copied for at most this many iterations. */
  private static final int MAX_NAME_COPY_ITERATIONS = 64;

  private final HistoryCursor cursor;
  private final ValueConverter values;
  private final StepKeys stepKeys;
  private final List<ScopedState> scopedStates;
  private final List<OpenScope<?>> openScopes = new ArrayList<>();

  /** For the scopes that began at {@link #ordinalKeyPosition}, after the last result or state. */
  private final Map<String, Integer> lastOrdinalsByName = new HashMap<>();

  private int ordinalKeyPosition;

  ScopeRunner(
      HistoryCursor cursor,
      ValueConverter values,
      StepKeys stepKeys,
      List<ScopedState> scopedStates) {
    this.cursor = cursor;
    this.values = values;
    this.stepKeys = stepKeys;
    this.scopedStates = scopedStates;
  }

  <S> S runLoop(
      MarkerKind kind, String name, TypeToken<S> type, S initialState, Function<S, Loop<S>> body) {
    var scope = new OpenScope<>(kind, name, type);
    int outerStartPosition = cursor.getScopeStartPosition();
    cursor.setScopeStartPosition(scope.startPosition);
    openScopes.add(scope);
    stepKeys.enterScope(name);
    try {
      Loop<S> outcome = Loop.next(initialState);
      while (!outcome.isLast()) {
        Loop<S> recorded = scope.replayOutcome();
        outcome = recorded != null ? recorded : scope.runIteration(body, outcome.state());
      }
      return outcome.state();
    } finally {
      stepKeys.exitScope();
      openScopes.removeLast();
      cursor.setScopeStartPosition(outerStartPosition);
    }
  }

  /** Returns whether {@code entry} records the exception that has ended a scope or a loop. */
  static boolean isFailureMarker(HistoryEntry entry) {
    return entry.getMarker().hasScope() && entry.getMarker().hasFailure();
  }

  private int allocateOrdinal(String name) {
    // Unlike the position, the key position does not depend on when version markers are skipped.
    if (ordinalKeyPosition != cursor.getKeyPosition()) {
      ordinalKeyPosition = cursor.getKeyPosition();
      lastOrdinalsByName.clear();
    }
    int lastOrdinal = lastOrdinalsByName.getOrDefault(name, -1);
    for (OpenScope<?> enclosing : openScopes) {
      if (enclosing.name.equals(name)) {
        lastOrdinal = Math.max(lastOrdinal, enclosing.ordinal);
      }
    }
    lastOrdinalsByName.put(name, lastOrdinal + 1);
    return lastOrdinal + 1;
  }

  private static int computeClaimBytes(ScopeRecordOrBuilder scope) {
    int claimBytes = 0;
    for (int index = 0; index < scope.getClaimedOutcomesCount(); index++) {
      claimBytes +=
          CodedOutputStream.computeMessageSize(
              ScopeRecord.CLAIMED_OUTCOMES_FIELD_NUMBER, scope.getClaimedOutcomes(index));
    }
    return claimBytes;
  }

  /** Returns whether tasks keep the record, which at most doubles the size of its outcomes. */
  private static boolean isKeptForClaims(ScopeRecord scope) {
    int valueBytes = scope.getValue().getData().size();
    return computeClaimBytes(scope) > Math.max(valueBytes, MIN_COPIED_CLAIM_BYTES);
  }

  /** Returns whether tasks keep the record, so that later ones omit its list of step names. */
  private static boolean isKeptForStepNames(ScopeRecord scope, long iterationCount) {
    CompletedSteps steps = scope.getEarlierReadSteps();
    return steps.getNamesCount() > 0
        && (scope.getEarlierReadEnded()
            || steps.getCount() > steps.getNamesCount()
            || iterationCount % MAX_NAME_COPY_ITERATIONS == 0)
        && scope.getValue().getData().size()
            <= MAX_STATE_TO_NAMES_RATIO * steps.getSerializedSize();
  }

  private final class OpenScope<S> {
    private final MarkerKind kind;
    private final String name;
    private final TypeToken<S> type;
    private final int ordinal;
    private int startPosition;
    private int skipFrom;
    private long iterationCount;
    private long passedBytesAtRecord;

    /**
     * The size of the last built record without claims and step names, which saves encoding a state
     * in vain.
     */
    private int expectedRecordBytes;

    OpenScope(MarkerKind kind, String name, TypeToken<S> type) {
      // Passes skippable version markers, so that no execution had a later start position.
      var unused = cursor.peekWithFailures();
      this.kind = kind;
      this.name = name;
      this.type = type;
      this.ordinal = allocateOrdinal(name);
      this.startPosition = cursor.getPosition();
      this.skipFrom = startPosition;
      this.passedBytesAtRecord = cursor.getPassedBytes();
    }

    /** Passes the next entry if it is a result or a state of this scope, or else returns null. */
    @Nullable Loop<S> replayOutcome() {
      HistoryEntry entry = cursor.peekWithFailures();
      MarkerEntry marker = entry == null ? null : entry.getMarker();
      if (marker == null || marker.hasFailure() || !isOwnRecord(marker)) {
        return null;
      }
      cursor.advance();
      return applyRecord(marker);
    }

    Loop<S> runIteration(Function<S, Loop<S>> body, S state) {
      Loop<S> outcome;
      try {
        outcome = applyBody(body, state);
      } catch (TerminalException | RunCancelledException e) {
        recordFailure(e);
        throw e;
      }
      iterationCount++;
      stepKeys.limitNameCount(startPosition);
      Loop<S> recorded = cursor.peek() == null ? recordOutcome(outcome) : replayOutcome();
      return recorded == null ? outcome : recorded;
    }

    private Loop<S> applyBody(Function<S, Loop<S>> body, S state) {
      if (kind != MarkerKind.MARKER_KIND_LOOP) {
        return body.apply(state);
      }
      cursor.getVersions().beginIteration();
      try {
        return body.apply(state);
      } finally {
        cursor.getVersions().endIteration();
      }
    }

    private boolean isOwnRecord(MarkerEntry marker) {
      return marker.getKind() == kind
          && marker.getName().equals(name)
          && marker.getScope().getOrdinal() == ordinal
          && marker.getScope().getStartPosition() <= startPosition;
    }

    /** Returns null if a record would cost more than it saves. */
    private @Nullable Loop<S> recordOutcome(Loop<S> outcome) {
      stepKeys.requireKnownKeys(cursor);
      long newBytes = cursor.getPassedBytes() - passedBytesAtRecord;
      long maxBytes = outcome.isLast() ? Long.MAX_VALUE : newBytes + RECORD_ALLOWANCE_BYTES;
      if ((newBytes == 0 && !outcome.isLast()) || expectedRecordBytes > maxBytes) {
        return null;
      }
      ScopeRecord.Builder scope = startRecord().setEnded(outcome.isLast());
      if (!cursor.hasRequiredVersionFrom(skipFrom)) {
        scope.setSkipFrom(skipFrom);
      }
      scopedStates.forEach(state -> state.saveState(scope));
      scope
          .setValue(values.encodeScopeValue(this::describeValue, outcome.state(), type))
          .setCodecVersion(values.getVersionMark());
      MarkerEntry marker = startMarker().setScope(scope).build();
      int maxRecordBytes = scope.getValue().getData().size() + MAX_SDK_STATE_BYTES;
      if (marker.getSerializedSize() > maxRecordBytes
          && newBytes > 0
          && !cursor.hasOnlyMarkersFrom(skipFrom)) {
        // This record replaces no entry, so a replay of the body claims the outcomes.
        scope.clearClaimedOutcomes().setSkipFrom(cursor.getPosition());
        marker = startMarker().setScope(scope).build();
      }
      expectedRecordBytes =
          marker.getSerializedSize()
              - computeClaimBytes(scope)
              - scope.getEarlierReadSteps().getSerializedSize();
      if (expectedRecordBytes > maxBytes || marker.getSerializedSize() > maxRecordBytes) {
        return null;
      }
      cursor.append(HistoryEntry.newBuilder().setMarker(marker).build());
      return applyRecord(marker);
    }

    private void recordFailure(RuntimeException cause) {
      HistoryEntry recorded = cursor.peekWithFailures();
      if (recorded != null && isFailureMarker(recorded) && isOwnRecord(recorded.getMarker())) {
        cursor.advance();
      } else if (recorded == null
          && cursor.getSkippedFailures().stream().noneMatch(this::isOwnRecord)) {
        MarkerEntry.Builder marker =
            startMarker()
                .setFailure(Failures.summarize(cause))
                .setScope(startRecord().setEnded(true));
        cursor.append(HistoryEntry.newBuilder().setMarker(marker).build());
      }
    }

    private Loop<S> applyRecord(MarkerEntry marker) {
      ScopeRecord scope = marker.getScope();
      startPosition = scope.getStartPosition();
      skipFrom =
          isKeptForClaims(scope) || isKeptForStepNames(scope, marker.getValue())
              ? cursor.getPosition()
              : scope.getSkipFrom();
      iterationCount = marker.getValue();
      if (scope.getSkipFrom() < cursor.getPosition() - 1) {
        cursor.getVersions().forgetUnmarkedCallsFrom(scope.getSkipFrom());
      }
      for (OpenScope<?> enclosing : openScopes) {
        // At its start, it has skipped version markers that were recorded inside this scope.
        if (enclosing.startPosition > startPosition) {
          enclosing.startPosition = startPosition;
          enclosing.skipFrom = startPosition;
        }
      }
      lastOrdinalsByName.clear();
      passedBytesAtRecord = cursor.getPassedBytes();
      scopedStates.forEach(state -> state.restoreState(scope));
      return new Loop<>(
          values.decodeScopeValue(this::describeValue, scope, type), scope.getEnded());
    }

    private MarkerEntry.Builder startMarker() {
      return MarkerEntry.newBuilder().setKind(kind).setName(name).setValue(iterationCount);
    }

    private ScopeRecord.Builder startRecord() {
      return ScopeRecord.newBuilder()
          .setStartPosition(startPosition)
          .setSkipFrom(cursor.getPosition())
          .setOrdinal(ordinal);
    }

    private String describeValue() {
      return (kind == MarkerKind.MARKER_KIND_LOOP ? "the state of loop" : "the result of scope")
          + (" \"" + name + "\"");
    }
  }
}
