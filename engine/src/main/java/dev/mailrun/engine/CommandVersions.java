package dev.mailrun.engine;

import dev.mailrun.protocol.Command;
import dev.mailrun.protocol.CommitTask;
import dev.mailrun.protocol.HistoryEntry;
import dev.mailrun.protocol.MarkerKind;
import dev.mailrun.protocol.SendEvent;

/**
 * The state machine version that each command needs. A replica of an earlier release would ignore a
 * newer field, so the leader refuses such a command until every node supports its version.
 */
public final class CommandVersions {
  private CommandVersions() {}

  public static int getRequiredVersion(Command command) {
    return switch (command.getKindCase()) {
      case START -> command.getStart().getInstanceId() == 0 ? 1 : 2;
      case SEND -> getRequiredVersion(command.getSend());
      case CANCEL, TERMINATE, RESUME, ACKNOWLEDGE_DEAD_LETTER -> 1;
      case COMMIT -> usesVersion2(command.getCommit()) ? 2 : 1;
      case FAIL_TASK -> 1;
      case EXPIRE, PURGE, COMPLETE_DELIVERY, RESTORE -> 1;
      default -> 2;
    };
  }

  private static int getRequiredVersion(SendEvent send) {
    boolean isStampedForward = send.getRemainingForwardCount() > 0 && send.getDeliveryStamp() != 0;
    return isStampedForward || send.hasTargetGeneration() || send.getStart().getInstanceId() != 0
        ? 2
        : 1;
  }

  static boolean usesVersion2(CommitTask commit) {
    for (int index = 0; index < commit.getEntriesCount(); index++) {
      if (usesVersion2(commit.getEntries(index))) {
        return true;
      }
    }
    return commit.getKeySchemeValue() != 0;
  }

  private static boolean usesVersion2(HistoryEntry entry) {
    return entry.getMarker().getKindValue() > MarkerKind.MARKER_KIND_VERSION_VALUE
        || entry.getMarker().getRetired()
        || entry.getMarker().hasScope()
        || entry.getStartChild().getFollowingCount() > 0
        || entry.getWait().getShielded();
  }
}
