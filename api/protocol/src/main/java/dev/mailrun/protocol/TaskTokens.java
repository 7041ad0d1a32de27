package dev.mailrun.protocol;

/** Orders the leaderships that have served one run. */
public final class TaskTokens {
  private TaskTokens() {}

  /**
   * Returns whether {@code token} is from a later leadership than the given one. A split moves a
   * run only to a partition with a higher ID.
   */
  public static boolean isAfter(TaskToken token, int partitionId, long term) {
    return token.getPartitionId() == partitionId
        ? token.getTerm() > term
        : token.getPartitionId() > partitionId;
  }
}
