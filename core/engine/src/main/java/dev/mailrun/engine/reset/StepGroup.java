package dev.mailrun.engine.reset;

import static dev.mailrun.protocol.MarkerKind.MARKER_KIND_DECODE_FAILURE;
import static dev.mailrun.protocol.MarkerKind.MARKER_KIND_STEP_START;

import dev.mailrun.protocol.EventReads;
import dev.mailrun.protocol.Failure;
import dev.mailrun.protocol.HistoryEntry;
import dev.mailrun.protocol.StepEntry;
import dev.mailrun.protocol.StepFailures;
import java.util.ArrayList;
import java.util.List;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The entries of one step, or of steps that ran in parallel. They are rounds of attempts in branch
 * order, with backoffs between the rounds, and announcements and decoding errors around each.
 *
 * @param endPosition the position after the last attempt
 * @param attempts the last attempt of each step, in branch order
 */
record StepGroup(int firstPosition, int endPosition, List<HistoryEntry> attempts) {
  /** Returns the last group in which a step has used up its attempts, or null. */
  static @Nullable StepGroup findLastFailed(HistoryTail tail) throws Refusal {
    for (int position = tail.getLength() - 1; position >= 0; position--) {
      StepEntry step = tail.getEntry(position).getStep();
      if (step.hasFailure() && !step.getWillRetry()) {
        return readGroup(tail, position);
      }
    }
    return null;
  }

  /** Returns the group that {@code position} is in, or null if it is in none. */
  static @Nullable StepGroup findEnclosing(HistoryTail tail, int position) throws Refusal {
    int stepPosition = position;
    while (isAuxiliary(tail.getEntry(stepPosition)) || isBackoff(tail.getEntry(stepPosition))) {
      stepPosition++;
    }
    StepGroup group = tail.getEntry(stepPosition).hasStep() ? readGroup(tail, stepPosition) : null;
    return group != null && group.firstPosition <= position ? group : null;
  }

  private static StepGroup readGroup(HistoryTail tail, int stepPosition) throws Refusal {
    int first = stepPosition;
    for (int previous = first; previous >= 0; previous = findAdjacentAttempt(tail, previous, -1)) {
      first = previous;
    }
    var attemptsByBranch = new TreeMap<Integer, HistoryEntry>();
    int last = first;
    for (int next = first; next >= 0; next = findAdjacentAttempt(tail, next, 1)) {
      attemptsByBranch.put(tail.getEntry(next).getStep().getBranchIndex(), tail.getEntry(next));
      last = next;
    }
    // An announcement belongs to its step. A decoding error may be the handler's.
    for (int position = first - 1; isAuxiliary(tail.getEntry(position)); position--) {
      first = isAnnouncement(tail.getEntry(position)) ? position : first;
    }
    return new StepGroup(first, last + 1, List.copyOf(attemptsByBranch.values()));
  }

  /** Returns the position of the group's next attempt in {@code direction}, or -1. */
  private static int findAdjacentAttempt(HistoryTail tail, int stepPosition, int direction)
      throws Refusal {
    int position = stepPosition + direction;
    boolean crossesBackoff = false;
    while (isAuxiliary(tail.getEntry(position)) || isBackoff(tail.getEntry(position))) {
      crossesBackoff |= isBackoff(tail.getEntry(position));
      position += direction;
    }
    HistoryEntry adjacent = tail.getEntry(position);
    int branchDelta =
        adjacent.getStep().getBranchIndex()
            - tail.getEntry(stepPosition).getStep().getBranchIndex();
    return adjacent.hasStep() && (crossesBackoff || branchDelta * direction > 0) ? position : -1;
  }

  boolean isCompleted(long branchIndex) {
    return attempts.stream()
        .map(HistoryEntry::getStep)
        .anyMatch(step -> step.getBranchIndex() == branchIndex && step.hasResult());
  }

  /** Returns whether one step has completed and another has failed. */
  boolean isPartlyCompleted() {
    return attempts.stream().map(attempt -> attempt.getStep().hasResult()).distinct().count() == 2;
  }

  /** Returns one round with the results, in which the failed steps have not yet had an attempt. */
  List<HistoryEntry> createFirstRound() {
    List<HistoryEntry> round = new ArrayList<>();
    for (HistoryEntry attempt : attempts) {
      HistoryEntry.Builder entry = attempt.toBuilder().clearPriorState();
      if (!attempt.getStep().hasResult()) {
        entry
            .getStepBuilder()
            .setWillRetry(true)
            .setFailure(
                Failure.newBuilder()
                    .setType(StepFailures.RESET_TYPE)
                    .setMessage("the attempts so far are discarded"));
      }
      round.add(entry.build());
    }
    return round;
  }

  static boolean isAnnouncement(HistoryEntry entry) {
    return entry.getMarker().getKind() == MARKER_KIND_STEP_START;
  }

  static boolean isErrorInNextStep(HistoryEntry entry) {
    return entry.getMarker().getKind() == MARKER_KIND_DECODE_FAILURE
        && entry.getMarker().getName().equals(EventReads.NEXT_STEP_MARKER_NAME);
  }

  static boolean isBackoff(HistoryEntry entry) {
    return !entry.getWait().getRetriedStep().isEmpty();
  }

  private static boolean isAuxiliary(HistoryEntry entry) {
    return isAnnouncement(entry) || entry.getMarker().getKind() == MARKER_KIND_DECODE_FAILURE;
  }
}
