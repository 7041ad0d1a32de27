package dev.mailrun.server.rpc;

import dev.mailrun.engine.command.CommandValidator;
import dev.mailrun.protocol.Command;
import dev.mailrun.protocol.Query;

/** What an access token permits. */
public enum Right {
  /** Starts runs and sends events. */
  SEND,
  /** Executes tasks, and reads the histories that they need. */
  WORKER,
  READ,
  /** Cancels, terminates and resumes runs, resolves dead letters and manages the cluster. */
  ADMIN,
  /** Delivers the commands of an outbox and the steps of a restore. Only nodes have it. */
  NODE;

  /** Returns the right that {@code command} needs. */
  public static Right forCommand(Command command) {
    return switch (command.getKindCase()) {
      case START, SEND -> {
        if (CommandValidator.isOutboxCommand(command)) {
          yield NODE;
        }
        yield command.getSend().getIsVersion1Resend() ? ADMIN : SEND;
      }
      case CANCEL,
          TERMINATE,
          RESUME,
          SET_TIMEOUT_HOLD,
          ACKNOWLEDGE_DEAD_LETTER,
          RESEND_DEAD_LETTER ->
          ADMIN;
      case COMMIT, FAIL_TASK -> WORKER;
      case EXPIRE, PURGE, COMPLETE_DELIVERY, RESTORE, KIND_NOT_SET -> NODE;
    };
  }

  /** Returns whether this right is enough for {@code query}. */
  boolean permits(Query query) {
    if (query.hasFindReceiver()) {
      return this == NODE;
    }
    return this == READ || (this == WORKER && query.hasReadHistory());
  }
}
