package dev.mailrun.engine.reset;

import static dev.mailrun.protocol.MarkerKind.MARKER_KIND_DECODE_FAILURE;
import static dev.mailrun.protocol.WaitResolution.WAIT_RESOLUTION_TIMEOUT;

import dev.mailrun.engine.record.Run;
import dev.mailrun.protocol.HistoryEntry;
import dev.mailrun.protocol.MarkerEntry;
import dev.mailrun.protocol.PriorState;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Derives from the kept entries the prior states that versions before 4 did not record. Without
 * one, a reset would undo a closing or a decoding failure that a kept entry has already caused.
 */
final class MissingPriorStates {
  private final Run run;
  private final HistoryTail tail;
  private final int position;
  private @Nullable String uncertainEffect;
  private final Map<String, Boolean> answersByEffect = new HashMap<>();

  MissingPriorStates(Run run, HistoryTail tail, int position) {
    this.run = run;
    this.tail = tail;
    this.position = position;
  }

  /**
   * Returns {@code entry}, which is discarded, with the state at the position as its prior state.
   */
  HistoryEntry addPriorState(HistoryEntry entry) {
    PriorState.Builder prior = entry.getPriorState().toBuilder();
    MarkerEntry marker = entry.getMarker();
    if (entry.hasCloseMailbox() && !prior.getWasInEffect()) {
      prior.setWasInEffect(isInEffect("the mailbox", HistoryEntry::hasCloseMailbox));
    } else if (marker.getKind() == MARKER_KIND_DECODE_FAILURE && !prior.getWasInEffect()) {
      prior.setWasInEffect(isDecodeFailureKept(marker.getValue()));
    } else if (prior.getClosingsCount() == 0) {
      for (String name : listTimedOutNames(entry)) {
        if (isInEffect(
            "the event name \"%s\"".formatted(name),
            kept -> listTimedOutNames(kept).contains(name))) {
          prior.addClosingsBuilder().setName(name);
        }
      }
    }
    return prior.build().equals(entry.getPriorState())
        ? entry
        : entry.toBuilder().setPriorState(prior).build();
  }

  /** Returns why the reset needs force, or null if each derived state is certain. */
  @Nullable String findRisk() {
    return uncertainEffect == null
        ? null
        : "It would reopen %s, which the run may have closed before the position with a release before 0.4.0"
            .formatted(uncertainEffect);
  }

  private boolean isInEffect(String effect, Predicate<HistoryEntry> isCause) {
    return answersByEffect.computeIfAbsent(effect, absent -> searchCause(effect, isCause));
  }

  private boolean searchCause(String effect, Predicate<HistoryEntry> isCause) {
    boolean isWholeHistory = run.record.getGeneration() == 0;
    try {
      if (hasKeptEntry(isCause)) {
        return true;
      }
    } catch (Refusal tooLong) {
      isWholeHistory = false;
    }
    if (!isWholeHistory) {
      uncertainEffect = effect;
    }
    return false;
  }

  /** In doubt the event stays a dead letter, which an operator can resolve. */
  private boolean isDecodeFailureKept(long sequence) {
    try {
      return hasKeptEntry(
          kept ->
              kept.getMarker().getKind() == MARKER_KIND_DECODE_FAILURE
                  && kept.getMarker().getValue() == sequence);
    } catch (Refusal tooLong) {
      return true;
    }
  }

  private boolean hasKeptEntry(Predicate<HistoryEntry> matches) throws Refusal {
    for (int kept = position - 1; kept >= 0; kept--) {
      if (matches.test(tail.getEntry(kept))) {
        return true;
      }
    }
    return false;
  }

  private static List<String> listTimedOutNames(HistoryEntry entry) {
    return entry.getWait().getResolution() == WAIT_RESOLUTION_TIMEOUT
        ? PriorStates.listClosedNames(entry)
        : List.of();
  }
}
