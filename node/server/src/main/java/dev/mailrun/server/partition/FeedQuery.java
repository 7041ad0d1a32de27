package dev.mailrun.server.partition;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import dev.mailrun.engine.PartitionEngine;
import dev.mailrun.engine.archive.ArchiveLedger;
import dev.mailrun.protocol.ChangeRange;
import dev.mailrun.protocol.ChangeSlice;
import dev.mailrun.protocol.FeedStatus;
import dev.mailrun.protocol.QueryResult;
import dev.mailrun.protocol.ReadChanges;
import dev.mailrun.protocol.ResultCode;
import dev.mailrun.protocol.Results;
import dev.mailrun.protocol.feed.FeedPositions;
import java.util.function.Consumer;

/**
 * One read of the change feed on a confirmed leader. A page can end only where every partition's
 * log has arrived, so an idle partition proposes an entry when a reader needs that, and only then.
 */
final class FeedQuery {
  private static final int MAX_PROPOSALS = 2;

  /** The longest wait for this node's time to pass that of another partition's change. */
  private static final long MAX_CLOCK_WAIT_MILLIS = 100;

  /** A cursor trails by at most this long, and by a twentieth of the retention, without changes. */
  private static final long MAX_IDLE_MILLIS = 10_000;

  private static final int IDLE_RETENTION_DIVISOR = 20;

  private final Leadership leadership;
  private final PartitionEngine engine;
  private final ReadChanges read;
  private final Consumer<QueryResult> callback;
  private int proposalCount;

  FeedQuery(Leadership leadership, ReadChanges read, Consumer<QueryResult> callback) {
    this.leadership = leadership;
    this.engine = leadership.getEngine();
    this.read = read;
    this.callback = callback;
  }

  /** Calls the callback exactly once. */
  void execute() {
    if (!leadership.isActive()) {
      callback.accept(Results.toQueryResult(NodeResults.NOT_LEADER));
    } else if (proposalCount < MAX_PROPOSALS && (isLineageOutdated() || isLogBehind())) {
      proposalCount++;
      leadership
          .getContext()
          .loop()
          .schedule(
              MILLISECONDS.toNanos(computeClockWaitMillis()),
              () -> leadership.getArchiveExpiry().runAfterEntry(this::execute));
    } else if (isLineageOutdated()) {
      callback.accept(Results.toQueryResult(NodeResults.UNAVAILABLE));
    } else {
      readSlice();
    }
  }

  /** Returns whether the log lacks the switch to version 4, a fork or a recovery. */
  private boolean isLineageOutdated() {
    return engine.getPolicy().getStateMachineVersion() < FeedPositions.FIRST_VERSION
        || !leadership.getDependencies().hasAppliedFork(leadership.getContext().policy().get())
        || leadership.getProposer().hasNewRecovery();
  }

  private boolean isLogBehind() {
    long retentionMillis = ArchiveLedger.getHistoryRetentionMillis(engine.getPolicy());
    long idleMillis = leadership.getClusterTime() - engine.getLogTime();
    return idleMillis > Math.min(retentionMillis / IDLE_RETENTION_DIVISOR, MAX_IDLE_MILLIS)
        || FeedPositions.precedes(engine.getFeedStatus().getEnd(), read.getRange().getEnd());
  }

  private long computeClockWaitMillis() {
    long feedTime =
        FeedPositions.encodeFeedTime(engine.getTimeEpoch(), leadership.getClusterTime());
    return Math.clamp(
        read.getRange().getEnd().getFeedTime() - feedTime + 1, 0, MAX_CLOCK_WAIT_MILLIS);
  }

  private void readSlice() {
    FeedStatus status = engine.getFeedStatus();
    ChangeRange range = read.getRange();
    if (read.hasRange() && status.getLastChangeTime() >= range.getStart().getFeedTime()) {
      leadership
          .getContext()
          .scanListing(engine.createFeedScan(range)::readSlice, this::answerQuery);
    } else {
      answerQuery(
          ChangeSlice.newBuilder().setEnd(FeedPositions.min(range.getEnd(), status.getEnd())));
    }
  }

  private void answerQuery(ChangeSlice.Builder slice) {
    // A former leader's slots may have been cleared during the scan.
    callback.accept(
        leadership.isActive()
            ? QueryResult.newBuilder()
                .setCode(ResultCode.RESULT_CODE_OK)
                .setChangeSlice(slice.setStatus(engine.getFeedStatus()))
                .build()
            : Results.toQueryResult(NodeResults.NOT_LEADER));
  }
}
