package dev.mailrun.sdk.internal.replay;

import static dev.mailrun.protocol.MarkerKind.MARKER_KIND_DECODE_FAILURE;
import static dev.mailrun.protocol.MarkerKind.MARKER_KIND_LOOP;
import static dev.mailrun.protocol.MarkerKind.MARKER_KIND_SCOPE;

import dev.mailrun.protocol.CodecRecord;
import dev.mailrun.protocol.Command;
import dev.mailrun.protocol.CommitTask;
import dev.mailrun.protocol.FailTask;
import dev.mailrun.protocol.Failure;
import dev.mailrun.protocol.HistoryEntry;
import dev.mailrun.protocol.MarkerEntry;
import dev.mailrun.protocol.Payload;
import dev.mailrun.protocol.Permit;
import dev.mailrun.protocol.PermitRequest;
import dev.mailrun.protocol.ScopeRecord;
import dev.mailrun.protocol.SkippedRanges;
import dev.mailrun.protocol.StepEntry;
import dev.mailrun.protocol.Task;
import dev.mailrun.protocol.UnrepeatedEntries;
import dev.mailrun.protocol.UnrepeatedEntry;
import dev.mailrun.protocol.VersionConstraints;
import dev.mailrun.protocol.VersionRules;
import dev.mailrun.sdk.internal.foreign.ForeignFailure;
import dev.mailrun.sdk.internal.migration.AmbiguousHistoryException;
import dev.mailrun.sdk.internal.migration.EarlierDecoder;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * A handler's position in its history. Below the history length it replays committed entries;
 * beyond it, it buffers new ones. It is confined to the handler's thread.
 *
 * <p>A page omits the task's skipped ranges. At the start of one, the next entry is therefore the
 * record at its end, and the position jumps when the handler passes that record.
 *
 * <p>When the handler needs an answer from the node, it unwinds if a replay is cheap, and blocks
 * its thread otherwise.
 */
final class HistoryCursor implements ScopedState {
  /** The replay cost from which a handler blocks. An entry, an event and 1 KiB each cost 1. */
  static final int BLOCKING_REPLAY_COST = 64;

  /** From this cost, a handler blocks even if it will probably be abandoned. */
  private static final int MAX_REPEATED_REPLAY_COST = 1024;

  private static final int NO_SCOPE = -1;

  private final String runId;
  private final CommitBuffer buffer;
  private final HandlerGate gate;
  private final EarlierDecoder earlierDecoder;
  private final SelectedVersions versions = new SelectedVersions();
  private final ReadTracker reads = new ReadTracker();
  private final HeaderTracker headers;
  private final List<MarkerEntry> skippedFailures = new ArrayList<>(0);
  private List<HistoryEntry> page;
  private int pageIndex;
  private int position;
  private int historyLength;
  private boolean reachedStep;
  private boolean isStepStartRecorded;

  /** The history length of the current task, and its constraints after the entries passed since. */
  private int taskHistoryLength;

  private VersionConstraints constraints;

  /** The first change whose version 0 stands only if the next discarded entry follows. */
  private @Nullable String replayedChangeId;

  private boolean hasVersionDependentValue;
  private long replayCost;
  private int replayCostFactor = 1;
  private SkippedRanges skippedRanges;
  private long passedBytes;
  private long heldBytes;
  private int scopeStartPosition = NO_SCOPE;
  private int lastScopeRecordPosition;
  private int lastRequiredVersionPosition = -1;
  private int unkeyedMarkerCount;
  private int trailingMarkerCount;

  HistoryCursor(
      String runId,
      CommitBuffer buffer,
      HandlerGate gate,
      HistorySlice history,
      EarlierDecoder earlierDecoder) {
    this.earlierDecoder = earlierDecoder;
    this.runId = runId;
    this.buffer = buffer;
    this.gate = gate;
    this.headers = new HeaderTracker(gate.getTask().getInput());
    this.page = history.entries();
    this.skippedRanges = SkippedRanges.of(gate.getTask());
    this.historyLength = history.historyLength();
    this.reachedStep = history.reachedStep();
    this.isStepStartRecorded = history.isStepStartRecorded();
    this.taskHistoryLength = gate.getTask().getHistoryLength();
    this.constraints = gate.getTask().getVersionConstraints();
  }

  int getPosition() {
    return position;
  }

  void setReplayCostFactor(int replayCostFactor) {
    this.replayCostFactor = replayCostFactor;
  }

  void markStrictHost() {
    if (getTask().getStateMachineVersion() >= 5) {
      buffer.markStrictHost();
    }
  }

  /**
   * Returns whether the host may use the lenient rules at this position, and notes that it does.
   */
  boolean requestLenientRules() {
    CodecRecord codec = getTask().getCodec();
    boolean hasStrictWriter =
        codec.hasStrictHostPosition() && position >= codec.getStrictHostPosition();
    if (hasStrictWriter || !isReplaying()) {
      return false;
    }
    buffer.markLenientRules(position);
    return true;
  }

  Task getTask() {
    return gate.getTask();
  }

  /** Returns the position without the markers that idempotency keys do not count. */
  int getKeyPosition() {
    return position - unkeyedMarkerCount;
  }

  /** Returns the start position of the innermost open scope, or a negative number. */
  int getScopeStartPosition() {
    return scopeStartPosition;
  }

  void setScopeStartPosition(int scopeStartPosition) {
    this.scopeStartPosition = scopeStartPosition;
  }

  /** Returns the position of the last record of a scope or loop that the handler has passed. */
  int getLastScopeRecordPosition() {
    return lastScopeRecordPosition;
  }

  /** Returns the size of the entries that the handler has passed inside scopes. */
  long getPassedBytes() {
    return passedBytes;
  }

  /** Returns whether a version marker that needs a call is at or after {@code firstPosition}. */
  boolean hasRequiredVersionFrom(int firstPosition) {
    return lastRequiredVersionPosition >= firstPosition;
  }

  @Override
  public void saveState(ScopeRecord.Builder scope) {
    scope.setUnkeyedMarkerCount(unkeyedMarkerCount);
    versions.saveState(scope);
    reads.saveState(scope);
    headers.saveState(scope);
  }

  @Override
  public void restoreState(ScopeRecord scope) {
    unkeyedMarkerCount = scope.getUnkeyedMarkerCount() + 1;
    versions.restoreState(scope);
    reads.restoreState(scope);
    headers.restoreState(scope);
  }

  ReadTracker.@Nullable Read getLastRead() {
    return reads.getLastRead();
  }

  HeaderTracker getHeaders() {
    return headers;
  }

  SelectedVersions getVersions() {
    return versions;
  }

  /** Returns whether the handler has passed nothing but markers from {@code firstPosition} on. */
  boolean hasOnlyMarkersFrom(int firstPosition) {
    return position - trailingMarkerCount <= firstPosition;
  }

  /** See {@link VersionRules#findRequiredVersion}. */
  int findRequiredVersion(String changeId) {
    return VersionRules.findRequiredVersion(constraints, changeId);
  }

  /**
   * Passes a call whose version is {@link VersionRules#UNKNOWN}, or parks the run. If the history
   * is a prefix of the discarded one, the call is replayed like any call without a marker before a
   * recorded entry: it has version 0, and the handler must then attempt that entry.
   */
  void replayDiscardedCall(String changeId) {
    if (constraints.getReplayableCount() == 0) {
      throw parkForUnknownVersion(replayedChangeId == null ? changeId : replayedChangeId);
    }
    if (replayedChangeId == null) {
      replayedChangeId = changeId;
    }
  }

  /**
   * Returns whether a call precedes a discarded marker of its change, and so has version 0 without
   * a marker, or parks the run. Only in an iteration does that version end before the marker.
   */
  boolean replayCallBeforeMarker(String changeId) {
    if (!UnrepeatedEntries.hasLaterMarker(constraints, changeId)) {
      return false;
    }
    if (!UnrepeatedEntries.allowsUnmarkedCalls(constraints, changeId)) {
      if (!versions.isInIteration()) {
        throw parkForUnknownVersion(changeId);
      }
      replayDiscardedCall(changeId);
    }
    return true;
  }

  /** Precedes a new attempt of the step {@code stepName}. */
  void matchDiscardedStep(String stepName) {
    if (constraints.getUnrepeatedEntriesCount() > 0 || replayedChangeId != null) {
      matchDiscardedEntry(
          HistoryEntry.newBuilder().setStep(StepEntry.newBuilder().setName(stepName)).build());
    }
  }

  /** Parks the run unless its versions are those with which it may attempt a new entry. */
  private void matchDiscardedEntry(HistoryEntry attempted) {
    if (replayedChangeId != null && UnrepeatedEntries.isNextEntry(constraints, attempted)) {
      replayedChangeId = null;
    }
    parkIfReplayIsIncomplete();
    for (UnrepeatedEntry entry : constraints.getUnrepeatedEntriesList()) {
      if (!entry.hasChangeId()) {
        break;
      }
      // The discarded marker was here, but a call without one has already given version 0.
      if (versions.getVersion(entry.getChangeId()) != null) {
        throw parkForUnknownVersion(entry.getChangeId());
      }
    }
  }

  private void parkIfReplayIsIncomplete() {
    if (replayedChangeId != null) {
      throw parkForUnknownVersion(replayedChangeId);
    }
  }

  private Suspension parkForUnknownVersion(String changeId) {
    Failure cause =
        Failure.newBuilder()
            .setType(VersionRules.UNKNOWN_FAILURE_TYPE)
            .setMessage(VersionRules.describeUnknownVersion(constraints, changeId))
            .build();
    return gate.unwind(createFailure(cause, true));
  }

  /** Returns whether this task committed the last entries, and has started no step since. */
  boolean hasReachedStep() {
    // An empty commit also sets reachedStep.
    return reachedStep && historyLength > getTask().getHistoryLength();
  }

  /** Returns whether an earlier execution already ran the code that the handler is running. */
  boolean isReplaying() {
    return position < historyLength || (reachedStep && position == historyLength);
  }

  /**
   * Returns the next committed entry, or null if the handler has passed them all. It skips the
   * version markers that need no call in the code, and the failure markers of scopes.
   */
  @Nullable HistoryEntry peek() {
    HistoryEntry entry = peekWithFailures();
    while (entry != null && ScopeRunner.isFailureMarker(entry)) {
      skippedFailures.add(entry.getMarker());
      advance();
      entry = peekWithFailures();
    }
    return entry;
  }

  /** Returns the failure markers that {@link #peek} has skipped since the last step or wait. */
  List<MarkerEntry> getSkippedFailures() {
    return skippedFailures;
  }

  /** Like {@link #peek}, but stops at the failure marker of a scope. */
  @Nullable HistoryEntry peekWithFailures() {
    gate.checkActive();
    while (position < historyLength) {
      if (pageIndex == page.size()) {
        awaitAnswer(List.of(), true);
      } else if (MarkerRecorder.isSkippable(page.get(pageIndex))) {
        MarkerEntry marker = page.get(pageIndex).getMarker();
        versions.addVersion(marker.getName(), (int) marker.getValue());
        advance();
      } else {
        return page.get(pageIndex);
      }
    }
    return null;
  }

  /** Passes the entry that {@link #peek} returned. */
  void advance() {
    position = skippedRanges.findKeptPosition(position);
    countEntry(page.get(pageIndex++));
  }

  /** Buffers an entry whose outcome the worker determined. */
  void append(HistoryEntry entry) {
    buffer.add(entry);
    countEntry(entry);
  }

  /** Commits a full buffer before a new reply, and returns whether it did. */
  boolean commitIfFull() {
    if (!buffer.isFull() || replayedChangeId != null) {
      return false;
    }
    awaitAnswer(drainBuffer(commit -> {}), true);
    return true;
  }

  long getHeldBytes() {
    return heldBytes;
  }

  void addHeldBytes(long sizeBytes) {
    heldBytes += sizeBytes;
  }

  /** Unwinds the handler if its worker has no memory for its held values and buffered replies. */
  void requireMemory() {
    if (!gate.getOwner().tryHoldBytes(heldBytes + buffer.getReplyBytes())) {
      buffer.discardAfterLastStep();
      throw gate.unwind(new Decision(buffer.drainSteps(historyLength), position, false));
    }
  }

  /** See {@link CommitBuffer#countDecodeError}. */
  void countDecodeError(int payloadBytes) {
    buffer.countDecodeError(payloadBytes);
  }

  private void countEntry(HistoryEntry entry) {
    replayCost += replayCostFactor * estimateReplayCost(entry);
    reads.addEntry(entry, position, scopeStartPosition);
    headers.addWait(entry.getWait());
    if (position >= taskHistoryLength) {
      constraints = VersionRules.passEntry(constraints, entry);
    }
    position++;
    if (!skippedFailures.isEmpty() && !entry.hasMarker()) {
      skippedFailures.clear();
    }
    trailingMarkerCount = entry.hasMarker() ? trailingMarkerCount + 1 : 0;
    passedBytes += scopeStartPosition == NO_SCOPE ? 0 : entry.getSerializedSize();
    switch (entry.getMarker().getKind()) {
      case MARKER_KIND_VERSION, MARKER_KIND_DECODE_FAILURE, MARKER_KIND_SCOPE, MARKER_KIND_LOOP ->
          unkeyedMarkerCount++;
      default -> {}
    }
    if (entry.getMarker().hasScope()) {
      lastScopeRecordPosition = position - 1;
    }
    if (MarkerRecorder.isVersionMarker(entry) && !MarkerRecorder.isSkippable(entry)) {
      lastRequiredVersionPosition = position - 1;
    }
  }

  /** Returns the commits that would record {@code entries} once the buffer is committed. */
  List<Command> createNextCommits(List<HistoryEntry> entries) {
    return buffer.createCommits(position, entries);
  }

  void setStatusValue(Payload statusValue) {
    buffer.setStatusValue(statusValue);
  }

  /** A replay skips the change, so the handler must not be able to catch its failure. */
  void changeLabel(String name, @Nullable String label) {
    try {
      buffer.changeLabel(name, label);
    } catch (IllegalStateException e) {
      throw crash(e);
    }
  }

  /** Commits an entry that the node resolves, and returns it as recorded without passing it. */
  HistoryEntry resolve(HistoryEntry request) {
    matchDiscardedEntry(request);
    buffer.add(request);
    boolean expectsResumption =
        gate.expectsResumption()
            || !Collections.disjoint(
                getTask().getUnreadEventNamesList(), request.getWait().getNamesList());
    int blockingCost = expectsResumption ? BLOCKING_REPLAY_COST : MAX_REPEATED_REPLAY_COST;
    awaitAnswer(drainBuffer(commit -> {}), replayCost >= blockingCost);
    HistoryEntry recorded = peek();
    if (recorded == null) {
      throw crash(new IllegalStateException("the node has no entry at position " + position));
    }
    return recorded;
  }

  /** Returns whether a worker of an earlier SDK may still get this generation. */
  boolean lacksCodecRecord() {
    Task task = getTask();
    return buffer.raisesCodecVersion(task)
        && historyLength == task.getHistoryLength()
        && !reachedStep;
  }

  /** Notes that an earlier SDK would decode an uncommitted value or the input differently. */
  void markVersionDependentValue() {
    hasVersionDependentValue = true;
  }

  /** Commits what must be durable before a step starts, or returns false if there is nothing. */
  boolean commitBeforeStep(boolean isParallel) {
    // The events of an earlier worker's history are not compared, because steps may decode them.
    boolean needsCodecRecord =
        (hasVersionDependentValue || historyLength > 0) && lacksCodecRecord();
    boolean needsKeyScheme =
        isParallel && historyLength == 0 && !reachedStep && StepKeys.isSelectingScheme(getTask());
    // Until a commit, a resume can discard the failed step that this one may compensate for.
    boolean racesResume =
        getTask().getHasReplacedFailure()
            && historyLength == getTask().getHistoryLength()
            && !reachedStep;
    boolean needsStartRecord = !isStepStartRecorded && recordsStepStarts();
    if (!buffer.needsCommitBeforeStep()
        && !needsKeyScheme
        && !needsCodecRecord
        && !racesResume
        && !needsStartRecord) {
      parkForSharedValue();
      return false;
    }
    awaitAnswer(drainBuffer(this::addStepStart), replayCost >= BLOCKING_REPLAY_COST);
    return true;
  }

  /** A step may be in the old branch of a change whose call the handler has not made. */
  private boolean recordsStepStarts() {
    return getTask().hasDeclaredChanges()
        && !versions.hasVersionOfEach(getTask().getDeclaredChanges());
  }

  private void addStepStart(CommitTask.Builder commit) {
    commit.setStartsStep(recordsStepStarts());
  }

  /** Returns the task's permit, unless it has none or an earlier call has used it. */
  @Nullable Permit findPermit() {
    Task task = getTask();
    return task.hasPermit() && hasOnlyMarkersFrom(task.getHistoryLength())
        ? task.getPermit()
        : null;
  }

  /** Ends the task with {@code request}. It returns if a later task resumes this handler. */
  void awaitPermit(PermitRequest request) {
    // If a replay has outlasted one permit, the next one should find the handler at its step.
    boolean prefersBlocking =
        findPermit() != null || (gate.expectsResumption() && replayCost >= BLOCKING_REPLAY_COST);
    awaitAnswer(
        drainBuffer(commit -> addStepStart(commit.setPermitRequest(request))), prefersBlocking);
  }

  void onStepStart() {
    reachedStep = false;
    buffer.markStepStarted();
  }

  /** Ends the run or its generation, unless committed entries remain. */
  Suspension finish(String description, Consumer<CommitTask.Builder> end) {
    HistoryEntry recorded = peek();
    if (recorded != null) {
      return diverge(recorded, description);
    }
    return gate.unwind(new Decision(drainBuffer(end), position, false));
  }

  /**
   * Parks the run because the handler attempted something other than {@code recorded}. If that is a
   * version marker, the node first tries other builds.
   */
  Suspension diverge(HistoryEntry recorded, String attempted) {
    return diverge(recorded, attempted, 0);
  }

  /** Like {@link #diverge(HistoryEntry, String)}, for code that has the change of a marker. */
  Suspension diverge(HistoryEntry recorded, String attempted, int latestVersion) {
    Failure cause =
        MarkerRecorder.isVersionMarker(recorded) && recorded.getMarker().getValue() != 0
            ? Failures.createVersionDivergence(runId, position, recorded, attempted, latestVersion)
            : Failures.createDivergence(runId, position, recorded, attempted);
    return gate.unwind(
        createFailure(
            FailTask.newBuilder()
                .setCause(cause)
                .setPark(true)
                .setUnknownVersion(MarkerRecorder.isVersionMarker(recorded))));
  }

  /** Parks the run for a {@code cause} that would fail it, unless committed entries remain. */
  Suspension parkInsteadOfFailing(String description, Failure cause) {
    HistoryEntry recorded = peek();
    if (recorded != null) {
      return diverge(recorded, description);
    }
    parkIfReplayIsIncomplete();
    return gate.unwind(
        createFailure(
            FailTask.newBuilder().setCause(cause).setPark(true).setReplacesFailure(true)));
  }

  /** Fails the task, so that the node retries it and eventually parks the run. */
  Suspension crash(Throwable cause) {
    return crash(cause, Failures.captureWithStackTrace(cause));
  }

  /** Like {@link #crash(Throwable)}, with the {@code description} that the run shows. */
  Suspension crash(Throwable cause, Failure description) {
    boolean park =
        cause instanceof ValueConverter.IncompatibleValueException
            || cause instanceof AmbiguousHistoryException
            || (cause instanceof ForeignFailure foreign && foreign.getDetails().parksRun());
    return gate.unwind(createFailure(description, park));
  }

  Decision createFailure(Failure cause, boolean park) {
    return createFailure(FailTask.newBuilder().setCause(cause).setPark(park));
  }

  private Decision createFailure(FailTask.Builder failure) {
    if (replayedChangeId != null) {
      buffer.discardAfterLastStep();
    }
    return new Decision(buffer.drainWithFailure(historyLength, failure), position, false);
  }

  private List<Command> drainBuffer(Consumer<CommitTask.Builder> end) {
    parkIfReplayIsIncomplete();
    parkForSharedValue();
    return buffer.drain(historyLength, end);
  }

  /**
   * The first commit of a generation precedes its first step, and makes this replay permanent. At
   * state machine version 3 no commit does, because a worker of 0.3.0 may get the next task.
   */
  private void parkForSharedValue() {
    try {
      if (lacksCodecRecord()) {
        earlierDecoder.requireNoSharedSet();
      }
      if (lacksCodecRecord() || getTask().getStateMachineVersion() < 4) {
        earlierDecoder.requireNoSharedValue();
      }
      earlierDecoder.requireNoCachedValue();
    } catch (AmbiguousHistoryException e) {
      throw crash(e);
    }
  }

  private void awaitAnswer(List<Command> commands, boolean prefersBlocking) {
    int resumePosition = skippedRanges.findKeptPosition(position);
    if (!prefersBlocking || !gate.canBlock()) {
      throw gate.unwind(new Decision(commands, resumePosition, false));
    }
    page = List.of();
    pageIndex = 0;
    HistorySlice answer = gate.block(new Decision(commands, resumePosition, true));
    page = answer.entries();
    skippedRanges = SkippedRanges.of(getTask());
    historyLength = answer.historyLength();
    reachedStep = answer.reachedStep();
    isStepStartRecorded = answer.isStepStartRecorded();
    if (position <= getTask().getHistoryLength()) {
      taskHistoryLength = getTask().getHistoryLength();
      constraints = getTask().getVersionConstraints();
    }
  }

  private static long estimateReplayCost(HistoryEntry entry) {
    if (entry.hasStep()) {
      return 1L + (entry.getStep().getResult().getData().size() >> 10);
    }
    long cost = 1L + (entry.getMarker().getScope().getValue().getData().size() >> 10);
    for (int index = 0; index < entry.getWait().getEventsCount(); index++) {
      cost += 1 + (entry.getWait().getEvents(index).getPayload().getData().size() >> 10);
    }
    return cost;
  }
}
