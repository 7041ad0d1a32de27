package dev.mailrun.engine;

import dev.mailrun.protocol.CommandResult;
import dev.mailrun.protocol.QueryResult;
import dev.mailrun.protocol.SetTimeoutHold;
import dev.mailrun.protocol.WaitEntryOrBuilder;
import java.util.List;

/**
 * An operator's hold on the timeouts of a cluster or of one run. A held wait keeps its deadline and
 * its TIMERS entry, but stays open, so any matching event wins. Sleeps, and thus the backoff of
 * steps, are never held, because no event can end them.
 */
final class TimeoutHolds {
  private static final int MAX_REQUEST_TOKENS = 8;

  private TimeoutHolds() {}

  static boolean isHeld(Run run, WaitEntryOrBuilder wait, LogContext context) {
    return (context.policy().getTimeoutsHeld() || run.record.getTimeoutsHeld())
        && wait.getNamesCount() > 0;
  }

  static boolean isOpenWaitHeld(Run run, LogContext context) {
    return isHeld(run, run.record.getOpenWaitOrBuilder(), context);
  }

  /** Shows the holds of an open run in the description that {@code result} may have. */
  static QueryResult addHolds(QueryResult result, Run run, LogContext context) {
    boolean clusterHeld = context.policy().getTimeoutsHeld();
    if (!result.hasRun() || run.isClosed() || !(clusterHeld || run.record.getTimeoutsHeld())) {
      return result;
    }
    return result.toBuilder()
        .setRun(
            result.getRun().toBuilder()
                .setTimeoutsHeld(run.record.getTimeoutsHeld())
                .setClusterTimeoutsHeld(clusterHeld))
        .build();
  }

  static CommandResult setHold(Run run, SetTimeoutHold command) {
    List<Long> tokens = run.record.getTimeoutHoldTokensList();
    if (command.getRequestToken() != 0 && tokens.contains(command.getRequestToken())) {
      return RunResults.createSuccess(run);
    }
    if (run.isClosed()) {
      return RunResults.createRunClosed(run);
    }
    List<Long> retained =
        List.copyOf(tokens.subList(tokens.size() < MAX_REQUEST_TOKENS ? 0 : 1, tokens.size()));
    run.record
        .setTimeoutsHeld(command.getHeld())
        .clearTimeoutHoldTokens()
        .addAllTimeoutHoldTokens(retained)
        .addTimeoutHoldTokens(command.getRequestToken());
    return RunResults.createSuccess(run);
  }
}
