package dev.mailrun.engine.key;

import static dev.mailrun.protocol.ResultCode.RESULT_CODE_OK;
import static dev.mailrun.protocol.ResultCode.RESULT_CODE_RUN_NOT_FOUND;

import dev.mailrun.protocol.Command;
import dev.mailrun.protocol.CommandResult;
import dev.mailrun.protocol.KeyMember;
import dev.mailrun.protocol.KeyReceipt;
import dev.mailrun.protocol.MaintainKey;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The next queued events of one member. The command may be sent any number of times.
 *
 * @param firstNumber the member's position in the queue
 * @param endNumber its position once the answer is recorded
 */
public record KeyDelivery(KeyMember member, long firstNumber, long endNumber, Command command) {
  /** Returns null unless {@code result} is an answer of the member's state machine. */
  public @Nullable KeyReceipt createReceipt(CommandResult result) {
    if (result.getCode() != RESULT_CODE_OK && result.getCode() != RESULT_CODE_RUN_NOT_FOUND) {
      return null;
    }
    return KeyReceipt.newBuilder()
        .setMember(member)
        .setFirstNumber(firstNumber)
        .setEndNumber(endNumber)
        .setResult(result)
        .build();
  }

  /** Returns the command that records {@code receipts}, which are of one bucket or none. */
  public static Command createMaintenance(String recordId, List<KeyReceipt> receipts) {
    return Command.newBuilder()
        .setRunId(recordId)
        .setMaintainKey(MaintainKey.newBuilder().addAllReceipts(receipts))
        .build();
  }
}
