package dev.mailrun.engine.key;

import static dev.mailrun.protocol.ResultCode.RESULT_CODE_RESET_REFUSED;

import dev.mailrun.engine.format.KeyRecord;
import dev.mailrun.protocol.CommandResult;
import dev.mailrun.protocol.KeyMember;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Tells a run that is being reset whether its key has brought events to another run meanwhile. */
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
            "has brought events to run \"%s\", or may have; set force to claim it anyway"
                .formatted(state.getLastReceiverId()))
        .build();
  }

  private static boolean isRedirected(KeyRecord.Builder state, KeyMember member) {
    return !state.getLastReceiverId().isEmpty()
        && !state.getLaterHolderInstanceIdsList().contains(member.getInstanceId());
  }
}
