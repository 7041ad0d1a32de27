package dev.mailrun.engine;

import static dev.mailrun.protocol.ResultCode.RESULT_CODE_OK;
import static dev.mailrun.protocol.ResultCode.RESULT_CODE_RUN_CLOSED;
import static dev.mailrun.protocol.ResultCode.RESULT_CODE_RUN_NOT_FOUND;
import static dev.mailrun.protocol.ResultCode.RESULT_CODE_SLOT_MOVED;

import dev.mailrun.protocol.CommandResult;
import dev.mailrun.protocol.QueryResult;
import dev.mailrun.protocol.ResultCode;

/** Factories for command and query results. */
final class Results {
  static final CommandResult OK = CommandResult.newBuilder().setCode(RESULT_CODE_OK).build();
  static final CommandResult RUN_NOT_FOUND =
      createRefusal(RESULT_CODE_RUN_NOT_FOUND, "The run does not exist");
  static final CommandResult SLOT_MOVED =
      createRefusal(RESULT_CODE_SLOT_MOVED, "The slot belongs to another partition");

  private Results() {}

  static CommandResult createRefusal(ResultCode code, String message) {
    return CommandResult.newBuilder().setCode(code).setMessage(message).build();
  }

  static CommandResult createRefusal(ResultCode code, String message, Run run) {
    return createBuilder(code, run).setMessage(message).build();
  }

  static CommandResult createRunClosed(Run run) {
    return createRefusal(RESULT_CODE_RUN_CLOSED, "The run is closed", run);
  }

  static CommandResult createSuccess(Run run) {
    return createBuilder(RESULT_CODE_OK, run).build();
  }

  static CommandResult.Builder createBuilder(ResultCode code, Run run) {
    return CommandResult.newBuilder().setCode(code).setRunStatus(run.getStatus());
  }

  static QueryResult toQueryResult(CommandResult refusal) {
    return QueryResult.newBuilder()
        .setCode(refusal.getCode())
        .setMessage(refusal.getMessage())
        .build();
  }
}
