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

  /** Returns whether the same command may get another answer if it is submitted again. */
  public static boolean isRetryable(CommandResult result) {
    return result.getCodeValue() >= ResultCode.RESULT_CODE_NOT_LEADER_VALUE
        && result.getCodeValue() <= ResultCode.RESULT_CODE_UNKNOWN_VALUE;
  }
}
