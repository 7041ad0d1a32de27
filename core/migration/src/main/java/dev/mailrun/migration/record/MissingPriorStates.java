package dev.mailrun.migration.record;

import static dev.mailrun.protocol.MarkerKind.MARKER_KIND_DECODE_FAILURE;
import static dev.mailrun.protocol.WaitResolution.WAIT_RESOLUTION_TIMEOUT;

import dev.mailrun.engine.context.RunUpgrader.DiscardedStates;
import dev.mailrun.engine.deadletter.ReadSearches;
import dev.mailrun.engine.record.Run;
import dev.mailrun.protocol.HistoryEntry;
import dev.mailrun.protocol.PriorState;
import dev.mailrun.protocol.WaitEntry;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;

/**
 * Derives from the entries that a reset keeps the prior states that versions before 4 did not
 * record. Without one, the reset would undo a closing or a decoding failure that a kept entry has
 * caused.
 */
final class MissingPriorStates {
  private final Run run;
  private final Set<String> closedNames = new HashSet<>();
  private final Set<Long> undecodableSequences = new HashSet<>();
  private boolean isMailboxClosed;

  /** Whether the read limit has left entries unread. */
  private boolean isPartial;

  private String uncertainEffect = "";

  private MissingPriorStates(Run run) {
    this.run = run;
  }

  /** {@code discarded} is the end of the history of {@code run}. */
  static DiscardedStates completeEntries(
      Run run, List<HistoryEntry> discarded, Predicate<HistoryEntry> isEarlier) {
    Predicate<HistoryEntry> lacksState =
        entry -> !entry.hasPriorState() && changesState(entry) && isEarlier.test(entry);
    if (discarded.stream().noneMatch(lacksState)) {
      return new DiscardedStates(discarded, null);
    }
    var states = new MissingPriorStates(run);
    states.readKeptEntries(run.history.getLength() - discarded.size());
    List<HistoryEntry> entries =
        discarded.stream()
            .map(entry -> lacksState.test(entry) ? states.addPriorState(entry) : entry)
            .toList();
    return new DiscardedStates(
        entries,
        states.uncertainEffect.isEmpty()
            ? null
            : "It would reopen %s, which the run may have closed before the position with a release before 0.4.0"
                .formatted(states.uncertainEffect));
  }

  private static boolean changesState(HistoryEntry entry) {
    return entry.hasCloseMailbox() || isDecodeFailure(entry) || !listClosedNames(entry).isEmpty();
  }

  private void readKeptEntries(int endPosition) {
    int position = endPosition;
    for (int itemCount = 0; position > 0 && itemCount < ReadSearches.MAX_SEARCHED_ITEMS; ) {
      for (HistoryEntry entry : run.history.readGroupUpTo(position - 1)) {
        position--;
        itemCount += ReadSearches.countItems(entry);
        isMailboxClosed |= entry.hasCloseMailbox();
        closedNames.addAll(listClosedNames(entry));
        if (isDecodeFailure(entry)) {
          undecodableSequences.add(entry.getMarker().getValue());
        }
      }
    }
    isPartial = position > 0;
  }

  private HistoryEntry addPriorState(HistoryEntry entry) {
    PriorState.Builder prior = PriorState.newBuilder();
    if (entry.hasCloseMailbox()) {
      prior.setWasInEffect(checkClosed(isMailboxClosed, "the mailbox"));
    } else if (isDecodeFailure(entry)) {
      // In doubt the event stays a dead letter, which an operator can resolve.
      prior.setWasInEffect(
          isPartial || undecodableSequences.contains(entry.getMarker().getValue()));
    }
    for (String name : listClosedNames(entry)) {
      if (checkClosed(closedNames.contains(name), "the event name \"%s\"".formatted(name))) {
        prior.addClosingsBuilder().setName(name);
      }
    }
    return prior.build().getSerializedSize() == 0
        ? entry
        : entry.toBuilder().setPriorState(prior).build();
  }

  /**
   * Returns {@code isClosed}, and records a doubt if an unread entry may have closed {@code
   * effect}.
   */
  private boolean checkClosed(boolean isClosed, String effect) {
    if (!isClosed && (isPartial || run.record.getGeneration() > 0)) {
      uncertainEffect = effect;
    }
    return isClosed;
  }

  private static boolean isDecodeFailure(HistoryEntry entry) {
    return entry.getMarker().getKind() == MARKER_KIND_DECODE_FAILURE;
  }

  private static List<String> listClosedNames(HistoryEntry entry) {
    WaitEntry wait = entry.getWait();
    return wait.getCloseOnTimeout() && wait.getResolution() == WAIT_RESOLUTION_TIMEOUT
        ? wait.getNamesList()
        : List.of();
  }
}
