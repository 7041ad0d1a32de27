package dev.mailrun.sdk.internal.replay;

import static dev.mailrun.protocol.MarkerKind.MARKER_KIND_STEP_START;

import dev.mailrun.protocol.Failure;
import dev.mailrun.protocol.HistoryEntry;
import dev.mailrun.protocol.MarkerEntry;
import dev.mailrun.protocol.Permit;
import dev.mailrun.protocol.StepEntry;
import dev.mailrun.protocol.StepFailures;
import dev.mailrun.sdk.workflow.Step;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ExecutionException;
import org.jspecify.annotations.Nullable;

/**
 * Replays or executes a group of steps, in rounds of one attempt each. The entries are recorded in
 * branch order, so a history does not depend on which attempt finished first.
 *
 * <p>An at-most-once attempt is announced by a marker, and only the task that has just committed
 * the marker starts it. A later task that finds the marker without an outcome records "unknown".
 *
 * <p>A cancelled attempt is recorded as one to retry. Its backoff then delivers the cancellation,
 * but only once no step that is not cancellable still retries.
 */
record StepRunner(
    HistoryCursor cursor,
    HandlerGate gate,
    WaitRunner waits,
    StepSignals signals,
    EventDecoder decoder,
    StepKeys keys,
    AttemptExecutor executor) {
  static boolean announcesStep(HistoryEntry entry) {
    return entry.getMarker().getKind() == MARKER_KIND_STEP_START;
  }

  /** Returns the last attempt of each step. */
  StepEntry[] runSteps(List<StepBranch> steps) {
    var outcomes = new StepEntry[steps.size()];
    Set<Long> undecodableSequences = new HashSet<>(0);
    for (var branches = steps; !branches.isEmpty(); branches = awaitBackoff(branches, outcomes)) {
      Throwable error = runRound(branches, outcomes, undecodableSequences);
      decoder.recordStepErrors(undecodableSequences);
      if (error != null) {
        throw cursor.crash(error);
      }
    }
    return outcomes;
  }

  /** Returns the error of an attempt that fails the task, or null. */
  private @Nullable Throwable runRound(
      List<StepBranch> branches, StepEntry[] outcomes, Set<Long> undecodableSequences) {
    var announcedIndexes = new BitSet();
    List<StepBranch> remaining = branches;
    while (!remaining.isEmpty()) {
      HistoryEntry recorded = cursor.peek();
      if (recorded == null) {
        keys.requireKnownKeys(cursor);
        if (keys.lacksRecordedScope()) {
          StepBranch branch = remaining.getFirst();
          Failure cause =
              Failures.createDivergence(
                  branch.run().runId(),
                  cursor.getPosition(),
                  "a loop or scope that the code has not entered",
                  Failures.describeStep(branch.step().name(), branch.index()));
          throw gate.unwind(cursor.createFailure(cause, true));
        }
        cursor.matchDiscardedStep(remaining.getFirst().step().name());
        List<StepBranch> batch = selectBatch(remaining, announcedIndexes);
        if (batch.isEmpty()) {
          cursor.awaitPermit(
              StepBatch.createRequest(
                  remaining,
                  isCancellable(remaining.getFirst()),
                  gate.getTask().getStateMachineVersion()));
          continue;
        }
        if (announcedIndexes.isEmpty() && !gate.isStopping()) {
          if (gate.mustYieldHandler() && cursor.commitBeforeStep(remaining.size() > 1)) {
            continue;
          }
          announceAtMostOnceSteps(batch, announcedIndexes);
        }
        // While this handler waits for a commit, another worker may record the steps.
        if (!cursor.commitBeforeStep(remaining.size() > 1)) {
          Throwable error = record(batch, announcedIndexes, outcomes, undecodableSequences);
          if (error != null) {
            return error;
          }
          announcedIndexes.clear(0, batch.getLast().index() + 1);
          remaining = remaining.subList(batch.size(), remaining.size());
        }
      } else if (EventDecoder.precedesStep(recorded)) {
        undecodableSequences.add(recorded.getMarker().getValue());
        cursor.advance();
      } else if (announcesStep(recorded)) {
        announcedIndexes.set(replayAnnouncement(remaining, recorded));
      } else {
        outcomes[remaining.getFirst().index()] = replay(remaining.getFirst(), recorded);
        announcedIndexes.clear(remaining.getFirst().index());
        remaining = remaining.subList(1, remaining.size());
      }
    }
    return null;
  }

  /** Returns no steps if the first of {@code remaining} lacks a permit. */
  private List<StepBranch> selectBatch(List<StepBranch> remaining, BitSet announcedIndexes) {
    boolean isAnnounced = !announcedIndexes.isEmpty();
    boolean wasAnnouncedEarlier = wasAnnouncedEarlier(announcedIndexes);
    Permit permit = cursor.findPermit();
    // An announced step needs an outcome from this task, even if that is the permit's expiry.
    if (permit != null && !isAnnounced && gate.getOwner().isPermitExpired()) {
      permit = null;
    }
    List<StepBranch> candidates =
        isAnnounced ? excludeUnannouncedBatches(remaining, announcedIndexes) : remaining;
    return StepBatch.selectPrefix(
        candidates,
        permit,
        branch ->
            branch.hasLimit()
                && !(wasAnnouncedEarlier && isInDoubt(branch, announcedIndexes))
                && !(isCancellable(branch) && signals.isCancellationRequested()));
  }

  /** This task's own announcements are the last entries, and it has just committed them. */
  private boolean wasAnnouncedEarlier(BitSet announcedIndexes) {
    return !announcedIndexes.isEmpty()
        && !(cursor.hasReachedStep() && cursor.hasOnlyMarkersFrom(cursor.getPosition() - 1));
  }

  /** A limited step after all announcements may belong to a later batch, which has none yet. */
  private static List<StepBranch> excludeUnannouncedBatches(
      List<StepBranch> remaining, BitSet announcedIndexes) {
    return remaining.stream()
        .takeWhile(branch -> branch.index() < announcedIndexes.length() || !branch.hasLimit())
        .toList();
  }

  private static boolean isInDoubt(StepBranch branch, BitSet announcedIndexes) {
    return announcedIndexes.get(branch.index()) || branch.step().options().isAtMostOnce();
  }

  /** Sleeps for the longest backoff of the branches that retry, and returns their next attempts. */
  private List<StepBranch> awaitBackoff(List<StepBranch> branches, StepEntry[] outcomes) {
    List<StepBranch> retries = new ArrayList<>(0);
    StepBranch reported = null;
    long backoffMillis = 0;
    for (StepBranch branch : branches) {
      if (outcomes[branch.index()].getWillRetry()) {
        boolean hasFailed = StepFailures.countsAsAttempt(outcomes[branch.index()]);
        retries.add(branch.toNextAttempt(outcomes[branch.index()]));
        backoffMillis =
            Math.max(
                backoffMillis,
                hasFailed ? branch.computeBackoffMillis(outcomes[branch.index()]) : 0);
        reported = reported == null || isCancellable(reported) ? branch : reported;
      }
    }
    if (reported != null) {
      waits.awaitBackoff(reported.step().name(), backoffMillis, isCancellable(reported));
    }
    return retries;
  }

  private boolean isCancellable(StepBranch branch) {
    return branch.step().options().isCancellable() && waits.canDeliverCancellation();
  }

  private void announceAtMostOnceSteps(List<StepBranch> branches, BitSet announcedIndexes) {
    List<Step<?>> group = listSteps(branches);
    for (StepBranch branch : branches) {
      // No other worker may start an announced step, so it must not wait for admission.
      if (branch.step().options().isAtMostOnce() && gate.admitStep(group)) {
        announcedIndexes.set(branch.index());
        cursor.append(
            MarkerRecorder.createEntry(
                MARKER_KIND_STEP_START, branch.step().name(), branch.index()));
      }
    }
    if (!announcedIndexes.isEmpty()) {
      gate.setWithdrawal(
          cursor.createNextCommits(
              branches.stream()
                  .map(
                      branch ->
                          HistoryEntry.newBuilder().setStep(branch.createWithdrawal()).build())
                  .toList()));
    }
  }

  /** {@code branches} is ordered by index. */
  private int replayAnnouncement(List<StepBranch> branches, HistoryEntry recorded) {
    MarkerEntry marker = recorded.getMarker();
    int low = 0;
    int high = branches.size() - 1;
    while (low < high) {
      int middle = (low + high) >>> 1;
      if (branches.get(middle).index() < marker.getValue()) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    StepBranch branch = branches.get(low);
    if (!branch.matches(marker.getName(), marker.getValue())) {
      throw diverge(recorded, branches.getFirst());
    }
    cursor.advance();
    return branch.index();
  }

  private StepEntry replay(StepBranch branch, HistoryEntry recorded) {
    StepEntry entry = recorded.getStep();
    if (!branch.matches(entry.getName(), entry.getBranchIndex())) {
      throw diverge(recorded, branch);
    }
    cursor.advance();
    return entry;
  }

  private Suspension diverge(HistoryEntry recorded, StepBranch branch) {
    return cursor.diverge(recorded, Failures.describeStep(branch.step().name(), branch.index()));
  }

  private @Nullable Throwable record(
      List<StepBranch> branches,
      BitSet announcedIndexes,
      StepEntry[] outcomes,
      Set<Long> undecodableSequences) {
    boolean wasAnnouncedEarlier = wasAnnouncedEarlier(announcedIndexes);
    List<StepAttempt> attempts = new ArrayList<>(branches.size());
    for (StepBranch branch : branches) {
      if (wasAnnouncedEarlier && isInDoubt(branch, announcedIndexes)) {
        outcomes[branch.index()] = branch.createUnknownOutcome();
      } else {
        attempts.add(
            new StepAttempt(
                branch,
                signals,
                isCancellable(branch),
                cursor.getHeaders().getCurrentHeaders(),
                gate.getOwner()));
      }
    }
    AttemptExecutor.Round round = execute(listSteps(branches), attempts);
    for (StepEntry entry : round.entries()) {
      outcomes[entry.getBranchIndex()] = omitUnsupportedFlag(entry);
    }
    if (signals.isAborted()) {
      throw gate.releaseTask();
    }
    decoder.recordErrorsBeforeSteps(undecodableSequences);
    for (StepBranch branch : branches) {
      cursor.append(HistoryEntry.newBuilder().setStep(outcomes[branch.index()]).build());
    }
    return round.error();
  }

  private StepEntry omitUnsupportedFlag(StepEntry entry) {
    return entry.hasFailure()
            && gate.getTask().getStateMachineVersion() < StepFailures.FIRST_FLAG_VERSION
        ? entry.toBuilder()
            .setFailure(entry.getFailure().toBuilder().clearCountsAsAttempt())
            .build()
        : entry;
  }

  private static List<Step<?>> listSteps(List<StepBranch> branches) {
    List<Step<?>> steps = new ArrayList<>(branches.size());
    branches.forEach(branch -> steps.add(branch.step()));
    return steps;
  }

  private AttemptExecutor.Round execute(List<Step<?>> group, List<StepAttempt> attempts) {
    gate.enterStep(group);
    cursor.onStepStart();
    try {
      return executor.executeAll(attempts, signals);
    } catch (ExecutionException e) {
      throw cursor.crash(e.getCause() == null ? e : e.getCause());
    } catch (InterruptedException | RuntimeException | Error e) {
      // A handler that caught this would go on without the step's entry.
      throw cursor.crash(e);
    } finally {
      gate.exitStep();
    }
  }
}
