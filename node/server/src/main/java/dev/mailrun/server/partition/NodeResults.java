package dev.mailrun.server.partition;

import dev.mailrun.protocol.CommandResult;
import dev.mailrun.protocol.ResultCode;
import dev.mailrun.protocol.Results;

/** The answers that a node gives without applying a command. */
public final class NodeResults {
  public static final CommandResult NOT_LEADER =
      Results.create(
          ResultCode.RESULT_CODE_NOT_LEADER, "This node does not lead the run's partition");
  public static final CommandResult SLOT_MOVED =
      Results.create(
          ResultCode.RESULT_CODE_SLOT_MOVED, "This node has no replica of the run's slot");
  public static final CommandResult OVERLOADED =
      Results.create(ResultCode.RESULT_CODE_OVERLOADED, "The node is overloaded");
  public static final CommandResult DISK_FULL =
      Results.create(ResultCode.RESULT_CODE_DISK_FULL, "The node's disk is nearly full");
  public static final CommandResult UNAVAILABLE =
      Results.create(
          ResultCode.RESULT_CODE_UNAVAILABLE, "The partition cannot append to its log now");
  public static final CommandResult DELIVERIES_BLOCKED =
      Results.create(ResultCode.RESULT_CODE_UNAVAILABLE, "A backup is taking its snapshots");
  static final CommandResult FORK_UNVERIFIED =
      Results.create(
          ResultCode.RESULT_CODE_UNAVAILABLE,
          "The forked copies may have lost deliveries between runs; see the log of the leader");
  static final CommandResult RESTORING =
      Results.create(ResultCode.RESULT_CODE_UNAVAILABLE, "A backup is being restored");
  public static final CommandResult UNKNOWN =
      Results.create(
          ResultCode.RESULT_CODE_UNKNOWN, "The leader changed before the command was applied");
  public static final CommandResult TASK_LOST =
      Results.create(
          ResultCode.RESULT_CODE_TASK_LOST, "The task is no longer assigned to this worker");

  private NodeResults() {}
}
