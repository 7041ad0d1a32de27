package dev.mailrun.engine.key;

import static dev.mailrun.protocol.ResultCode.RESULT_CODE_RESET_REFUSED;

import dev.mailrun.engine.format.KeyRecord;
import dev.mailrun.engine.record.Run;
import dev.mailrun.protocol.CommandResult;
import dev.mailrun.protocol.KeyMember;
import dev.mailrun.protocol.Keys;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Tells a run that is being reset whether events of its key have gone elsewhere meanwhile. */
final class KeyRedirections {
  /** A holder that is forgotten needs force, although no event was redirected. */
  private static final int MAX_LATER_HOLDER_COUNT = 16;

  private KeyRedirections() {}

  /** Records that {@code member} has got events by the key, or as a subscriber may get some. */
  static void recordReceiver(KeyRecord.Builder state, KeyMember member) {
    state
        .setLastReceiverId(member.getRunId())
        .clearLaterHolderInstanceIds()
        .addLaterHolderInstanceIds(member.getInstanceId());
  }

  /**
   * Precedes a claim. Records that all earlier holders have missed an event if one has become a
   * dead letter since the last claim, unless a run has refused it. A holder's refusals precede the
   * expiries after it has left, so the last dead letter decides.
   *
   * @param member the last holder, or the claimant if the key has forgotten that
   */
  static void recordExpiredEvents(Run key, KeyMember member) {
    KeyRecord.Builder state = key.record.getKeyRecordBuilder();
    long letterCount = key.mailbox.getEventCount();
    if (letterCount > state.getExaminedLetterCount()) {
      String refusedByRunId = key.mailbox.getEvent(letterCount).getRefusedByRunId();
      if (refusedByRunId.isEmpty()) {
        state.setLastReceiverId(key.runId).clearLaterHolderInstanceIds();
      } else if (!state.hasExaminedLetterCount()) {
        recordEarlierRefusal(state, refusedByRunId, member);
      }
    }
    state.setExaminedLetterCount(letterCount);
  }

  /** Version 4 did not record the run with {@code runId} as a receiver when it refused an event. */
  private static void recordEarlierRefusal(
      KeyRecord.Builder state, String runId, KeyMember member) {
    if (!runId.equals(member.getRunId())) {
      state.setLastReceiverId(runId).clearLaterHolderInstanceIds();
    } else if (!isRedirected(state, member)) {
      recordReceiver(state, member);
    }
  }

  static void recordHolder(KeyRecord.Builder state, KeyMember member) {
    if (isRedirected(state, member)) {
      List<Long> earlier = List.copyOf(state.getLaterHolderInstanceIdsList());
      state
          .clearLaterHolderInstanceIds()
          .addAllLaterHolderInstanceIds(
              earlier.subList(earlier.size() / MAX_LATER_HOLDER_COUNT, earlier.size()))
          .addLaterHolderInstanceIds(member.getInstanceId());
    }
  }

  /** Returns the refusal of the earlier holder {@code member}, or null if it has missed nothing. */
  static @Nullable CommandResult findRefusal(KeyRecord.Builder state, KeyMember member) {
    if (!isRedirected(state, member)) {
      return null;
    }
    return CommandResult.newBuilder()
        .setCode(RESULT_CODE_RESET_REFUSED)
        .setPermanent(true)
        .setMessage(
            (Keys.isRecordId(state.getLastReceiverId())
                    ? "had buffered events that became dead letters of run \"%s\"; set force to claim it anyway, and then re-send those that were sent for this run"
                    : "has brought events to run \"%s\", or may have; set force to claim it anyway")
                .formatted(state.getLastReceiverId()))
        .build();
  }

  private static boolean isRedirected(KeyRecord.Builder state, KeyMember member) {
    return !state.getLastReceiverId().isEmpty()
        && !state.getLaterHolderInstanceIdsList().contains(member.getInstanceId());
  }
}
