package dev.mailrun.engine.wait;

import static dev.mailrun.protocol.Limits.HOLD_TOKEN_RETENTION_MILLIS;
import static dev.mailrun.protocol.ResultCode.RESULT_CODE_OK;
import static dev.mailrun.protocol.ResultCode.RESULT_CODE_OVERLOADED;

import dev.mailrun.engine.context.LogContext;
import dev.mailrun.engine.record.Run;
import dev.mailrun.engine.record.RunResults;
import dev.mailrun.engine.time.PartitionClock;
import dev.mailrun.protocol.CommandResult;
import dev.mailrun.protocol.Results;
import dev.mailrun.protocol.SetTimeoutHold;
import dev.mailrun.protocol.WaitEntryOrBuilder;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;

/**
 * An operator's hold on the timeouts of a cluster or of one run. A held wait keeps its deadline and
 * its TIMERS entry, but stays open, so any matching event wins. Sleeps, and thus the backoff of
 * steps, are never held, because no event can end them. Neither is a wait without a deadline of its
 * own whose names had all closed before the hold.
 */
public final class TimeoutHolds {
  /** The last tokens are kept at any age. */
  private static final int MIN_TOKEN_COUNT = 8;

  private static final int MAX_TOKEN_COUNT = 2_048;

  private TimeoutHolds() {}

  static boolean isHeld(Run run, WaitEntryOrBuilder wait, LogContext context) {
    return isRunHeld(run, context)
        && wait.getNamesCount() > 0
        && !EventDeadlines.isEndedByClosing(run, wait, context);
  }

  public static boolean isRunHeld(Run run, LogContext context) {
    return context.policy().getTimeoutsHeld() || run.record.getTimeoutsHeld();
  }

  public static boolean isOpenWaitHeld(Run run, LogContext context) {
    return isHeld(run, run.record.getOpenWaitOrBuilder(), context);
  }

  static CommandResult setHold(Run run, SetTimeoutHold command, LogContext context) {
    List<Long> tokens = run.record.getTimeoutHoldTokensList();
    if (command.getRequestToken() != 0 && tokens.contains(command.getRequestToken())) {
      return RunResults.createSuccess(run);
    }
    if (run.isClosed()) {
      return RunResults.createRunClosed(run);
    }
    boolean keepsTimes = context.rules().keepsHoldTokenTimes();
    long now = PartitionClock.toIndexTime(run.record, context.now());
    List<Long> times = new ArrayList<>(run.record.getTimeoutHoldTimesList());
    times.addAll(0, Collections.nCopies(tokens.size() - times.size(), now));
    int expiredCount = 0;
    while (tokens.size() - expiredCount >= MIN_TOKEN_COUNT
        && (!keepsTimes || now - times.get(expiredCount) >= HOLD_TOKEN_RETENTION_MILLIS)) {
      expiredCount++;
    }
    if (tokens.size() - expiredCount >= MAX_TOKEN_COUNT) {
      return Results.create(
          RESULT_CODE_OVERLOADED,
          "The run has had %d holds and releases within %d ms"
              .formatted(MAX_TOKEN_COUNT, HOLD_TOKEN_RETENTION_MILLIS));
    }
    boolean isUnchanged =
        run.record.getTimeoutsHeld() == command.getHeld() && context.rules().reportsOnlyChanges();
    List<Long> retained = List.copyOf(tokens.subList(expiredCount, tokens.size()));
    run.record
        .setTimeoutsHeld(command.getHeld())
        .clearTimeoutHoldTokens()
        .addAllTimeoutHoldTokens(retained)
        .addTimeoutHoldTokens(command.getRequestToken());
    if (keepsTimes) {
      run.record
          .clearTimeoutHoldTimes()
          .addAllTimeoutHoldTimes(times.subList(expiredCount, times.size()))
          .addTimeoutHoldTimes(now);
    }
    return RunResults.createBuilder(RESULT_CODE_OK, run).setUnchanged(isUnchanged).build();
  }
}
