package dev.mailrun.engine.item;

import dev.mailrun.engine.format.RunRecord;
import dev.mailrun.engine.format.RunRecordOrBuilder;
import dev.mailrun.protocol.CodecRecordOrBuilder;
import dev.mailrun.protocol.Command;
import dev.mailrun.protocol.CommitTask;
import dev.mailrun.protocol.Payload;
import dev.mailrun.protocol.SendEvent;
import dev.mailrun.protocol.StartRun;

/**
 * Sets {@code Payload.codec_unknown}. The SDKs before 0.4.0 write some classes as JSON that means
 * another value to later ones, so a worker must know which payloads can come from them.
 */
public final class CodecMarks {
  /** The first state machine version that stores marks, and the first codec that needs none. */
  public static final int FIRST_VERSION = 4;

  private CodecMarks() {}

  public static Payload markIf(boolean isUnknown, Payload payload) {
    return isUnknown ? payload.toBuilder().setCodecUnknown(true).build() : payload;
  }

  /** Marks the event and the input that {@code command} has. */
  public static Command markCommand(Command command) {
    if (command.hasStart()) {
      return command.toBuilder().setStart(markInput(command.getStart())).build();
    }
    if (!command.hasSend()) {
      return command;
    }
    SendEvent.Builder send = command.getSend().toBuilder();
    send.setPayload(markIf(true, send.getPayload()));
    if (send.hasStart()) {
      send.setStart(markInput(send.getStart()));
    }
    return command.toBuilder().setSend(send).build();
  }

  private static StartRun markInput(StartRun start) {
    return start.hasInput()
        ? start.toBuilder().setInput(markIf(true, start.getInput())).build()
        : start;
  }

  /** Maintains {@code CodecRecord.strict_host_position}, which a reset can leave too high. */
  public static void recordHostRules(RunRecord.Builder record, CommitTask commit) {
    CodecRecordOrBuilder codec = record.getCodecOrBuilder();
    if (!commit.getHasStrictHost()) {
      if (codec.hasStrictHostPosition()) {
        record.getCodecBuilder().clearStrictHostPosition();
      }
    } else if (record.hasCodec()
        && (!codec.hasStrictHostPosition()
            || commit.getPosition() < codec.getStrictHostPosition())) {
      record.getCodecBuilder().setStrictHostPosition(commit.getPosition());
    }
  }

  /** Returns whether the last worker of the generation wrote by the rules of an earlier SDK. */
  public static boolean hasEarlierWriter(RunRecordOrBuilder record) {
    return record.getCodec().getVersion() < FIRST_VERSION;
  }
}
