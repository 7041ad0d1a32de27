package dev.mailrun.engine;

import static dev.mailrun.engine.command.Checks.check;
import static dev.mailrun.engine.command.Checks.checkSize;

import dev.mailrun.engine.command.Checks;
import dev.mailrun.engine.command.CommandHandler;
import dev.mailrun.engine.command.UnknownCommandHandler;
import dev.mailrun.engine.deadletter.AcknowledgeHandler;
import dev.mailrun.engine.deadletter.ResendHandler;
import dev.mailrun.engine.erasure.EraseLabelsHandler;
import dev.mailrun.engine.key.ClaimKeyHandler;
import dev.mailrun.engine.key.MaintainKeyHandler;
import dev.mailrun.engine.lifecycle.CancelHandler;
import dev.mailrun.engine.lifecycle.TerminateHandler;
import dev.mailrun.engine.outbox.CompleteDeliveryHandler;
import dev.mailrun.engine.reset.ResetHandler;
import dev.mailrun.engine.restore.RestoreHandler;
import dev.mailrun.engine.retention.EraseHandler;
import dev.mailrun.engine.retention.PurgeHandler;
import dev.mailrun.engine.send.DeliverKeyEventsHandler;
import dev.mailrun.engine.send.SendHandler;
import dev.mailrun.engine.start.StartHandler;
import dev.mailrun.engine.task.CommitHandler;
import dev.mailrun.engine.task.FailTaskHandler;
import dev.mailrun.engine.task.ResumeHandler;
import dev.mailrun.engine.wait.ExpireHandler;
import dev.mailrun.engine.wait.TimeoutHoldHandler;
import dev.mailrun.protocol.Command;
import dev.mailrun.protocol.CommandResult;
import dev.mailrun.protocol.Limits;
import dev.mailrun.protocol.Slots;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** The handler of each kind of command. */
public final class CommandHandlers {
  private static final CommandHandler[] HANDLERS =
      Arrays.stream(Command.KindCase.values())
          .map(CommandHandlers::createHandler)
          .toArray(CommandHandler[]::new);

  private CommandHandlers() {}

  private static CommandHandler createHandler(Command.KindCase kind) {
    return switch (kind) {
      case START -> new StartHandler();
      case SEND -> new SendHandler();
      case CANCEL -> new CancelHandler();
      case TERMINATE -> new TerminateHandler();
      case RESUME -> new ResumeHandler();
      case RESET -> new ResetHandler();
      case ERASE -> new EraseHandler();
      case ERASE_LABELS -> new EraseLabelsHandler();
      case SET_TIMEOUT_HOLD -> new TimeoutHoldHandler();
      case ACKNOWLEDGE_DEAD_LETTER -> new AcknowledgeHandler();
      case RESEND_DEAD_LETTER -> new ResendHandler();
      case COMMIT -> new CommitHandler();
      case FAIL_TASK -> new FailTaskHandler();
      case EXPIRE -> new ExpireHandler();
      case PURGE -> new PurgeHandler();
      case COMPLETE_DELIVERY -> new CompleteDeliveryHandler();
      case RESTORE -> new RestoreHandler();
      case CLAIM_KEY -> new ClaimKeyHandler();
      case DELIVER_KEY_EVENTS -> new DeliverKeyEventsHandler();
      case MAINTAIN_KEY -> new MaintainKeyHandler();
      case KIND_NOT_SET -> new UnknownCommandHandler();
    };
  }

  @SuppressWarnings({"EnumOrdinal", "ProtocolBufferOrdinal"})
  public static CommandHandler getHandler(Command.KindCase kind) {
    return HANDLERS[kind.ordinal()];
  }

  public static CommandHandler getHandler(Command command) {
    return getHandler(command.getKindCase());
  }

  /** Returns the refusal of {@code command}, or null if it is valid. */
  public static @Nullable CommandResult validateCommand(Command command) {
    try {
      Checks.checkRunId(command.getRunId());
      check(
          command.getSenderSlot() >= 0 && command.getSenderSlot() < Slots.COUNT,
          "senderSlot is not a slot");
      Checks.checkText("The name of the token", command.getTokenName(), Limits.MAX_NAME_BYTES);
      getHandler(command).validateCommand(command);
      checkSize(
          "The command",
          command.getSerializedSize(),
          Limits.MAX_COMMIT_BYTES + 2 * Limits.MAX_NAME_BYTES);
      return null;
    } catch (Checks.RefusalException e) {
      return e.toResult();
    }
  }
}
