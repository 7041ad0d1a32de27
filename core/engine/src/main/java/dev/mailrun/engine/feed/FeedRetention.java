package dev.mailrun.engine.feed;

import dev.mailrun.engine.archive.ArchiveLedger;
import dev.mailrun.engine.context.LogContext;
import dev.mailrun.engine.format.FeedEpoch;
import dev.mailrun.engine.format.FeedState;
import dev.mailrun.protocol.feed.FeedPositions;

/**
 * Translates the retention into feed time. The archive expires a row by a time that stands still
 * after a correction of cluster time, so each time epoch records where its rows begin.
 */
final class FeedRetention {
  /**
   * A first page starts this far from the expiry, so that its reader has time to get the second.
   */
  private static final long MAX_START_MARGIN_MILLIS = 60_000;

  private static final int START_MARGIN_DIVISOR = 10;

  private FeedRetention() {}

  static void recordEpoch(FeedState.Builder state, LogContext context) {
    long timeEpoch = context.clock().getTimeEpoch();
    int count = state.getEpochsCount();
    if (count == 0 || state.getEpochs(count - 1).getTimeEpoch() != timeEpoch) {
      long rowTime = ArchiveLedger.computeRowTime(context.now(), context.clock());
      state.addEpochs(FeedEpoch.newBuilder().setTimeEpoch(timeEpoch).setFirstRowTime(rowTime));
    }
    if (count > 1 && state.getEpochs(1).getFirstRowTime() <= context.horizons().historyTime()) {
      state.removeEpochs(0);
    }
  }

  /** Returns a feed time that follows every expired change. */
  static long computeMinTime(FeedState.Builder state, LogContext context) {
    return computeTimeAfter(
        state, context, ArchiveLedger.getHistoryRetentionMillis(context.policy()));
  }

  static long computeStartTime(FeedState.Builder state, LogContext context) {
    long retentionMillis = ArchiveLedger.getHistoryRetentionMillis(context.policy());
    long marginMillis = Math.min(retentionMillis / START_MARGIN_DIVISOR, MAX_START_MARGIN_MILLIS);
    return computeTimeAfter(state, context, retentionMillis - marginMillis);
  }

  private static long computeTimeAfter(
      FeedState.Builder state, LogContext context, long ageMillis) {
    long rowTime = Math.max(context.horizons().historyTime(), context.now() - ageMillis);
    long timeEpoch = 0;
    for (FeedEpoch epoch : state.getEpochsList()) {
      if (epoch.getFirstRowTime() <= rowTime) {
        timeEpoch = epoch.getTimeEpoch();
      }
    }
    // No change has a log time after the time of its row.
    return FeedPositions.encodeFeedTime(timeEpoch, rowTime + 1);
  }
}
