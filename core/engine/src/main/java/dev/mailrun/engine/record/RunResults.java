package dev.mailrun.engine.record;

import static dev.mailrun.protocol.ResultCode.RESULT_CODE_OK;
import static dev.mailrun.protocol.ResultCode.RESULT_CODE_RUN_CLOSED;
import static dev.mailrun.protocol.ResultCode.RESULT_CODE_RUN_NOT_FOUND;
import static dev.mailrun.protocol.ResultCode.RESULT_CODE_SLOT_MOVED;
import static dev.mailrun.protocol.ResultCode.RESULT_CODE_UNKNOWN;

import dev.mailrun.protocol.CommandResult;
import dev.mailrun.protocol.ResultCode;
import dev.mailrun.protocol.Results;

/** The results of the state machine. Those that describe a run carry its status. */
public final class RunResults {
  public static final CommandResult OK = CommandResult.newBuilder().setCode(RESULT_CODE_OK).build();
  public static final CommandResult RUN_NOT_FOUND =
      Results.create(RESULT_CODE_RUN_NOT_FOUND, "The run does not exist");
  public static final CommandResult SLOT_MOVED =
      Results.create(RESULT_CODE_SLOT_MOVED, "The slot belongs to another partition");

  public static final CommandResult RECEIVER_MAY_BE_PURGED =
      Results.create(
          RESULT_CODE_UNKNOWN, "The target may have stored the event before its retention ended");

  private RunResults() {}

  public static CommandResult createRefusal(ResultCode code, String message, Run run) {
    return createBuilder(code, run).setMessage(message).build();
  }

  public static CommandResult createRunClosed(Run run) {
    return createRefusal(RESULT_CODE_RUN_CLOSED, "The run is closed", run);
  }

  public static CommandResult createSuccess(Run run) {
    return createBuilder(RESULT_CODE_OK, run).build();
  }

  public static CommandResult.Builder createBuilder(ResultCode code, Run run) {
    return CommandResult.newBuilder().setCode(code).setRunStatus(run.getStatus());
  }
}
