package dev.mailrun.server.partition;

import dev.mailrun.protocol.CommandResult;
import dev.mailrun.protocol.QueryResult;
import dev.mailrun.protocol.ResultCode;

/** The answers that a node gives without applying a command. */
public final class Results {
  public static final CommandResult NOT_LEADER =
      create(ResultCode.RESULT_CODE_NOT_LEADER, "This node does not lead the run's partition");
  public static final CommandResult SLOT_MOVED =
      create(ResultCode.RESULT_CODE_SLOT_MOVED, "This node has no replica of the run's slot");
  public static final CommandResult OVERLOADED =
      create(ResultCode.RESULT_CODE_OVERLOADED, "The node is overloaded");
  public static final CommandResult DISK_FULL =
      create(ResultCode.RESULT_CODE_DISK_FULL, "The node's disk is nearly full");
  public static final CommandResult UNAVAILABLE =
      create(ResultCode.RESULT_CODE_UNAVAILABLE, "The partition cannot append to its log now");
  public static final CommandResult DELIVERIES_BLOCKED =
      create(ResultCode.RESULT_CODE_UNAVAILABLE, "A backup is taking its snapshots");
  static final CommandResult RESTORING =
      create(ResultCode.RESULT_CODE_UNAVAILABLE, "A backup is being restored");
  public static final CommandResult UNKNOWN =
      create(ResultCode.RESULT_CODE_UNKNOWN, "The leader changed before the command was applied");
  public static final CommandResult TASK_LOST =
      create(ResultCode.RESULT_CODE_TASK_LOST, "The task is no longer assigned to this worker");

  private Results() {}

  public static CommandResult create(ResultCode code, String message) {
    return CommandResult.newBuilder().setCode(code).setMessage(message).build();
  }

  public static QueryResult toQueryResult(CommandResult refusal) {
    return QueryResult.newBuilder()
        .setCode(refusal.getCode())
        .setMessage(refusal.getMessage())
        .build();
  }

  /** Returns whether the same command may get another answer if it is submitted again. */
  static boolean isRetryable(CommandResult result) {
    return result.getCodeValue() >= ResultCode.RESULT_CODE_NOT_LEADER_VALUE;
  }
}
