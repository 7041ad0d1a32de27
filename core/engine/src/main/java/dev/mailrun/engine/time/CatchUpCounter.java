package dev.mailrun.engine.time;

import dev.mailrun.engine.format.CatchUpState;
import dev.mailrun.protocol.CommandBatch;
import dev.mailrun.protocol.MachineUptime;
import java.util.List;

/**
 * Sums the time by which log time may have advanced faster than true time.
 *
 * <p>After a suspension of most machines, log time lags and later catches up in one step, which
 * must not shorten a relative timeout. Each entry states an upper bound of true time, and a
 * catch-up reduces the gap between log time and that bound. The correction of wrong wall clocks
 * reduces the gap too, but then log time does not jump, so only the part of its advance that
 * exceeds the elapsed time is counted. The bound may also rise with the catch-up, so a jump that
 * the leader has measured in full counts whatever the gap does.
 *
 * <p>After a reboot of all machines, nothing tells the outage from a catch-up. It counts as one
 * unless a machine's two clocks disputed the lag. One fast wall clock then explains the lag, and
 * that must not let an event win after its deadline.
 */
public class CatchUpCounter {
  /**
   * A smaller reduction of the gap is jitter. Timeouts that start during a possible lag are longer
   * by this amount, since it is not counted.
   */
  public static final long TOLERANCE_MILLIS = 50;

  /** A monotonic clock gains less than 1 in this. */
  private static final long DRIFT_DIVISOR = 2_000;

  private long gapMillis;
  protected long totalMillis;
  private long pendingMillis;
  private long stallMillis;
  private List<MachineUptime> uptimes;
  private boolean isLagDisputed;

  public CatchUpCounter(CatchUpState state) {
    this.gapMillis = state.getGapMs();
    this.totalMillis = state.getTotalMs();
    this.pendingMillis = state.getPendingMs();
    this.stallMillis = state.getStallMs();
    this.uptimes = state.getUptimesList();
    this.isLagDisputed = state.getLagIsDisputed();
  }

  public CatchUpState getState() {
    return CatchUpState.newBuilder()
        .setGapMs(gapMillis)
        .setTotalMs(totalMillis)
        .setPendingMs(pendingMillis)
        .setStallMs(stallMillis)
        .addAllUptimes(uptimes)
        .setLagIsDisputed(isLagDisputed)
        .build();
  }

  public boolean isLagPossible() {
    return gapMillis > 0;
  }

  /**
   * Records a log entry.
   *
   * @param advanceMillis how far the entry advanced log time
   * @param newGapMillis its upper bound of true time, including the possible lag, minus log time
   */
  public void recordEntry(
      CommandBatch batch, long advanceMillis, long newGapMillis, long possibleLagMillis) {
    boolean isMeasured = batch.getElapsedIsComplete() || measureUptimeMillis(uptimes, batch) > 0;
    boolean isOutage = isLagDisputed && !isMeasured;
    long measuredMillis = isOutage ? advanceMillis : measureElapsedMillis(batch);
    uptimes = batch.getUptimesList();
    isLagDisputed = batch.getLagIsDisputed();
    if (!isLagPossible() && possibleLagMillis <= TOLERANCE_MILLIS) {
      return;
    }
    long widthMillis = newGapMillis - possibleLagMillis;
    long netAdvanceMillis = subtractStall(advanceMillis, measuredMillis, widthMillis);
    long reductionMillis = gapMillis - newGapMillis;
    long jumpMillis =
        batch.hasElapsedMs()
            ? Math.max(pendingMillis + netAdvanceMillis - measuredMillis, 0)
            : TOLERANCE_MILLIS + netAdvanceMillis;
    // A restarted leader cannot tell its outage from a catch-up. Only an unchanged gap excludes
    // one. Its slow first round trips widen both its interval and its range of the wall clocks.
    long jitterMillis = TOLERANCE_MILLIS + 2 * widthMillis;
    boolean hasGapChanged = isLagPossible() && Math.abs(reductionMillis) > jitterMillis;
    boolean countsWholeJump =
        (batch.getElapsedIsComplete() || (batch.hasElapsedMs() && hasGapChanged))
            && advanceMillis - batch.getElapsedMs() > TOLERANCE_MILLIS;
    long catchUpMillis = countsWholeJump ? jumpMillis : Math.min(reductionMillis, jumpMillis);
    boolean lagEnded = newGapMillis <= TOLERANCE_MILLIS;
    if (lagEnded || countsWholeJump || reductionMillis > TOLERANCE_MILLIS) {
      totalMillis += catchUpMillis;
      pendingMillis = 0;
      gapMillis = lagEnded ? 0 : newGapMillis;
    } else {
      pendingMillis = batch.hasElapsedMs() ? Math.max(catchUpMillis, 0) : 0;
      gapMillis = Math.max(gapMillis, newGapMillis);
    }
    if (!isLagPossible()) {
      stallMillis = 0;
    }
  }

  /**
   * Returns {@code advanceMillis} without the part that only makes up for a stall. Log time stalls
   * while the interval widens and jumps when it narrows, which together shorten no timeout.
   */
  protected long subtractStall(long advanceMillis, long measuredMillis, long widthMillis) {
    long recoveredMillis = Math.min(advanceMillis - measuredMillis, stallMillis);
    long previousStallMillis = stallMillis;
    stallMillis = Math.min(stallMillis - recoveredMillis, widthMillis);
    return advanceMillis
        - Math.max(recoveredMillis, 0)
        + getCountedStallMillis(Math.max(stallMillis - previousStallMillis, 0));
  }

  /** A stall whose recovery will be subtracted must not also cancel a pending catch-up. */
  protected long getCountedStallMillis(long addedStallMillis) {
    return addedStallMillis;
  }

  /**
   * Returns the part of the advance of log time that is certainly no jump. Unlike the leader's
   * measurement, an uptime spans restarts and pauses of processes. The width of the interval is
   * subtracted, because that much of a jump may reach log time only later.
   */
  protected final long measureElapsedMillis(CommandBatch batch) {
    long elapsedMillis = measureUptimeMillis(uptimes, batch);
    long widthMillis = Math.max(batch.getLatest() - batch.getEarliest(), 0);
    return Math.max(
        batch.getElapsedMs(),
        elapsedMillis - Math.ceilDiv(elapsedMillis, DRIFT_DIVISOR) - widthMillis);
  }

  protected long measureUptimeMillis(List<MachineUptime> previousUptimes, CommandBatch batch) {
    long elapsedMillis = 0;
    for (MachineUptime previous : previousUptimes) {
      elapsedMillis = Math.max(elapsedMillis, measureMillisSince(previous, batch));
    }
    return elapsedMillis;
  }

  protected static long measureMillisSince(MachineUptime previous, CommandBatch batch) {
    for (MachineUptime current : batch.getUptimesList()) {
      if (current.getNodeId() == previous.getNodeId()
          && current.getBootId() == previous.getBootId()
          && current.getWorkerInstanceId() == previous.getWorkerInstanceId()) {
        // The age of a reading that may precede the previous entry could include a suspension.
        long untilReadingMillis = current.getMinMs() - previous.getMaxMs();
        return untilReadingMillis < 0 ? 0 : untilReadingMillis + current.getAgeMs();
      }
    }
    return 0;
  }
}
