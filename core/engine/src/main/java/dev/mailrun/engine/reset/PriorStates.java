package dev.mailrun.engine.reset;

import static dev.mailrun.engine.format.Cancellation.CANCELLATION_NONE;
import static dev.mailrun.protocol.EventState.EVENT_STATE_READ;
import static dev.mailrun.protocol.MarkerKind.MARKER_KIND_CLOSE_EVENT_AT;
import static dev.mailrun.protocol.MarkerKind.MARKER_KIND_DECODE_FAILURE;
import static dev.mailrun.protocol.WaitResolution.WAIT_RESOLUTION_TIMEOUT;

import dev.mailrun.engine.context.LogContext;
import dev.mailrun.engine.deadletter.Withdrawal;
import dev.mailrun.engine.format.FailureState;
import dev.mailrun.engine.format.Membership;
import dev.mailrun.engine.key.Memberships;
import dev.mailrun.engine.record.Run;
import dev.mailrun.engine.wait.EventDeadlines;
import dev.mailrun.protocol.CommitTask;
import dev.mailrun.protocol.HistoryEntry;
import dev.mailrun.protocol.MarkerEntry;
import dev.mailrun.protocol.NameClosing;
import dev.mailrun.protocol.PriorState;
import java.util.List;

/**
 * Records and restores the state outside the history that an entry changes. So a reset reads only
 * the entries that it discards. The usual case needs no record: a name or the mailbox was open, the
 * run lacked the key, and the undecodable event was read.
 */
public final class PriorStates {
  private PriorStates() {}

  /** Precedes the application of {@code entry}, which gets the record when it has its outcome. */
  public static void recordBefore(Run run, HistoryEntry entry, LogContext context) {
    if (entry.hasStep() || !context.rules().preparesResets()) {
      return;
    }
    for (String name : listClosedNames(entry)) {
      // A reset can reopen the mailbox too, so its state says nothing about the name.
      long closesAt =
          context.rules().restoresWholeState()
              ? EventDeadlines.findOwnClosingTime(run, name)
              : EventDeadlines.findClosingTime(run, name);
      if (closesAt != Long.MAX_VALUE) {
        run.record
            .getPriorStateBuilder()
            .addClosingsBuilder()
            .setName(name)
            .setClosesAt(Math.max(closesAt, 0));
      }
    }
    Membership membership =
        entry.hasKey() ? Memberships.findMembership(run, entry.getKey().getKey()) : null;
    if (membership != null) {
      run.record
          .getPriorStateBuilder()
          .setWasInEffect(true)
          .setWasSubscription(membership.getIsSubscription());
    } else if (entry.hasCloseMailbox()
        ? run.record.getMailboxClosed()
        : repeatsDecodeFailure(run, entry.getMarker())) {
      run.record.getPriorStateBuilder().setWasInEffect(true);
    }
  }

  /** Precedes the entries of {@code commit}, and records the position of its status value. */
  public static void recordStatusValue(Run run, CommitTask commit, LogContext context) {
    if (!commit.hasStatusValue() || !context.rules().removesDiscardedStatusValues()) {
      return;
    }
    // Without status_position the lower bound applies: a worker commits a value before its next
    // step.
    int precedingCount = commit.getEntriesCount();
    while (precedingCount > 0 && !commit.getEntries(precedingCount - 1).hasStep()) {
      precedingCount--;
    }
    run.record.setStatusPosition(
        Math.max(commit.getStatusPosition(), run.history.getLength() + precedingCount));
  }

  /**
   * Removes a status value that follows the first {@code keptCount} entries. No earlier one is
   * stored.
   */
  static void removeStatusValue(Run run, int keptCount) {
    if (run.record.hasStatusPosition() && run.record.getStatusPosition() >= keptCount) {
      run.payloads.release(run.record.getStatusValue());
      run.record.clearStatusValue().clearStatusPosition();
    }
  }

  /** Precedes the close of a failed run, which ends its memberships and stops its children. */
  public static void recordFailure(Run run, LogContext context) {
    if (context.rules().constrainsVersions()) {
      run.record.setRecordsLostTask(true);
    }
    if (run.record.getCompletedDeliveryCount() == 0 || !context.rules().preparesResets()) {
      return;
    }
    FailureState.Builder failure = run.record.getResetBuilder().getFailureBuilder();
    failure.setStoppedChildren(context.rules().assumesStoppedChildren(run));
    for (Membership membership : run.record.getKeysOrBuilder().getMembershipsList()) {
      failure
          .addMembershipsBuilder()
          .setKey(membership.getKey())
          .setIsSubscription(membership.getIsSubscription());
    }
  }

  /** Undoes {@code entry}, except for its events and its key. All later entries are undone. */
  static void restoreState(Run run, HistoryEntry entry) {
    PriorState prior = entry.getPriorState();
    restoreLabels(run, prior);
    if (!entry.hasWait() || entry.getWait().getResolution() == WAIT_RESOLUTION_TIMEOUT) {
      for (String name : listClosedNames(entry)) {
        long closesAt =
            prior.getClosingsList().stream()
                .filter(closing -> closing.getName().equals(name))
                .mapToLong(NameClosing::getClosesAt)
                .findFirst()
                .orElse(Long.MAX_VALUE);
        if (closesAt != 0) {
          EventDeadlines.restoreDeadline(run, name, closesAt);
        }
      }
    }
    if (prior.getWasInEffect()) {
      return;
    }
    if (entry.hasCloseMailbox()) {
      run.record
          .setMailboxClosed(run.record.getCancellation() != CANCELLATION_NONE)
          .clearDrainedSequence();
    } else if (entry.getMarker().getKind() == MARKER_KIND_DECODE_FAILURE) {
      Withdrawal.withdrawDecodeFailure(run, entry.getMarker().getValue());
    }
  }

  static void restoreLabels(Run run, PriorState prior) {
    if (prior.hasLabels()) {
      run.record.clearLabels().addAllLabels(prior.getLabels().getLabelsList());
    }
  }

  /** Returns the names that {@code entry} closes, now or at a deadline. */
  private static List<String> listClosedNames(HistoryEntry entry) {
    if (entry.getMarker().getKind() == MARKER_KIND_CLOSE_EVENT_AT) {
      return List.of(entry.getMarker().getName());
    }
    return entry.getWait().getCloseOnTimeout() ? entry.getWait().getNamesList() : List.of();
  }

  private static boolean repeatsDecodeFailure(Run run, MarkerEntry marker) {
    return marker.getKind() == MARKER_KIND_DECODE_FAILURE
        && run.mailbox.hasEvent(marker.getValue())
        && run.mailbox.getEvent(marker.getValue()).getState() != EVENT_STATE_READ;
  }
}
