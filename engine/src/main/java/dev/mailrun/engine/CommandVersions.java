package dev.mailrun.engine;

import dev.mailrun.protocol.Command;

/**
 * The state machine version that each command needs. A replica of an earlier release would ignore a
 * newer field, so the leader refuses such a command until every node supports its version.
 */
public final class CommandVersions {
  private CommandVersions() {}

  public static int getRequiredVersion(Command command) {
    return switch (command.getKindCase()) {
      case START, SEND, CANCEL, TERMINATE, RESUME, ACKNOWLEDGE_DEAD_LETTER -> 1;
      case COMMIT, FAIL_TASK -> 1;
      case EXPIRE, PURGE, COMPLETE_DELIVERY, RESTORE -> 1;
      default -> 2;
    };
  }
}
