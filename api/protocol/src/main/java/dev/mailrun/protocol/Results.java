package dev.mailrun.protocol;

/** Creates and classifies the results of commands and queries. */
public final class Results {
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

  /**
   * Returns whether the state machine may have applied only the beginning of {@code commit}. It
   * drops label changes above the limit with all that follows them, and announcements above the
   * quota, and parks the run in both cases. The handler has then passed what is not recorded.
   */
  public static boolean mayBeTruncated(CommitTask commit, CommandResult result) {
    return isDroppable(commit) && hasParked(result);
  }

  /** Returns whether {@code commit} has a part that the state machine can drop. */
  public static boolean isDroppable(CommitTask commit) {
    int entryCount = commit.getEntriesCount();
    return commit.hasLabelChanges()
        || (entryCount > 0
            && commit.getEntries(entryCount - 1).getMarker().getKind()
                == MarkerKind.MARKER_KIND_STEP_START);
  }

  /** Returns whether {@code result} of a commit has ended its task with a parked run. */
  public static boolean hasParked(CommandResult result) {
    return result.getCode() == ResultCode.RESULT_CODE_OK
        && result.getRunStatus() == RunStatus.RUN_STATUS_PARKED
        && !result.getTaskContinues();
  }

  /** Returns whether the same command may get another answer if it is submitted again. */
  public static boolean isRetryable(CommandResult result) {
    return result.getCodeValue() >= ResultCode.RESULT_CODE_NOT_LEADER_VALUE
        && result.getCodeValue() <= ResultCode.RESULT_CODE_UNKNOWN_VALUE;
  }
}
