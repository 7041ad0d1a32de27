package dev.mailrun.sdk.internal.migration;

import dev.mailrun.sdk.workflow.ReplayAssumption;
import java.util.Arrays;
import java.util.stream.Collectors;

/**
 * A history of an earlier release permits two replays, and only the application knows the right
 * one.
 */
public final class AmbiguousHistoryException extends RuntimeException {
  private static final long serialVersionUID = 1;

  public AmbiguousHistoryException(String reason, ReplayAssumption... choices) {
    super(
        reason
            + ". To go on, deploy the workflow with withAssumption and "
            + Arrays.stream(choices)
                .map(choice -> "ReplayAssumption." + choice)
                .collect(Collectors.joining(" or "))
            + ", if that is true of the run");
  }
}
