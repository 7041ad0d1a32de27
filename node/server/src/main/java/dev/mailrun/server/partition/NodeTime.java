package dev.mailrun.server.partition;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import dev.mailrun.cluster.time.ClusterClock;
import dev.mailrun.cluster.time.MachineClocks;
import dev.mailrun.engine.PartitionEngine;
import dev.mailrun.protocol.MachineUptime;
import dev.mailrun.transport.EventLoop;
import dev.mailrun.transport.TurnScheduler;
import java.util.List;
import java.util.Objects;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/** Cluster time as sampled once per turn, and an alarm that starts a turn when work falls due. */
public final class NodeTime {
  /** Bounds the effect of a correction of cluster time on a scheduled alarm. */
  private static final long MAX_ALARM_DELAY_MILLIS = 200;

  private static final long UNCONFIRMED_RETRY_MILLIS = 20;

  private final EventLoop loop;
  private final TurnScheduler turns;
  private final LongSupplier monotonicNanos;
  private @Nullable ClusterClock clock;
  private long sampleNanos;
  private long sampleEndNanos;
  private ClusterClock.@Nullable Interval interval;
  private long earliest;
  private long epoch;

  /** The highest time of a local log, which the clock gets with the next sample. */
  private long logEpoch;

  private long logTime;
  private boolean hasNewLogTime;
  private EventLoop.@Nullable ScheduledTask alarm;
  private long alarmNanos;

  public NodeTime(EventLoop loop, TurnScheduler turns, LongSupplier monotonicNanos) {
    this.loop = loop;
    this.turns = turns;
    this.monotonicNanos = monotonicNanos;
  }

  void sample(ClusterClock clock) {
    this.clock = clock;
    if (hasNewLogTime) {
      hasNewLogTime = false;
      clock.recordLogTime(logEpoch, logTime);
    }
    sampleNanos = readMonotonicNanos();
    interval = clock.getInterval();
    sampleEndNanos = readMonotonicNanos();
    if (interval != null) {
      long upperBound = interval.latest() + interval.possibleLagMillis();
      long previous = epoch == clock.getEpoch() ? Math.min(earliest, upperBound) : 0;
      earliest = Math.max(previous, interval.earliest());
      epoch = clock.getEpoch();
    }
  }

  /** Keeps cluster time from being established below the log time of {@code engine}. */
  void recordLogTime(PartitionEngine engine) {
    if (engine.getTimeEpoch() > logEpoch
        || (engine.getTimeEpoch() == logEpoch && engine.getLogTime() > logTime)) {
      logEpoch = engine.getTimeEpoch();
      logTime = engine.getLogTime();
      hasNewLogTime = true;
      turns.requestTurn();
    }
  }

  /** Returns false if the bounds of this turn must not stamp a log entry. */
  boolean isConfirmed() {
    return interval != null;
  }

  /** Returns a lower bound of true time that decreases only if cluster time is corrected. */
  long getEarliest() {
    return earliest;
  }

  long getLatest() {
    return interval == null ? earliest : Math.max(earliest, interval.latest());
  }

  /** Returns how far true time may be beyond {@link #getLatest}. */
  public long getPossibleLagMillis() {
    return interval == null
        ? 0
        : Math.max(interval.latest() + interval.possibleLagMillis() - getLatest(), 0);
  }

  boolean isLagDisputed() {
    return interval != null && interval.possibleLagMillis() > 0 && interval.isLagDisputed();
  }

  /** Reads the clock that cluster time is held on. Unlike the loop's, NTP does not slew it. */
  long readMonotonicNanos() {
    return monotonicNanos.getAsLong();
  }

  /** Returns a lower bound on the time from a {@link #readMonotonicNanos} to this turn's sample. */
  long getNanosSince(long startNanos) {
    long elapsedNanos = Math.max(sampleNanos - startNanos, 0);
    return elapsedNanos - MachineClocks.getMaxDrift(elapsedNanos);
  }

  /** Returns a {@link #readMonotonicNanos} at which this turn's sample had been taken. */
  long getSampleEndNanos() {
    return sampleEndNanos;
  }

  /** Returns the time epoch of the bounds. */
  long getEpoch() {
    return epoch;
  }

  /** Returns the uptimes at this turn's sample. */
  List<MachineUptime> listUptimes() {
    return Objects.requireNonNull(clock).listUptimes(sampleNanos, sampleEndNanos);
  }

  /** Ensures that a turn starts no later than about {@code clusterTime}. */
  public void requestTurnAt(long clusterTime) {
    requestTurnAfter(interval == null ? UNCONFIRMED_RETRY_MILLIS : clusterTime - earliest);
  }

  public void requestTurnAfter(long delayMillis) {
    long delayNanos = MILLISECONDS.toNanos(Math.clamp(delayMillis, 1, MAX_ALARM_DELAY_MILLIS));
    long dueNanos = loop.getNanoTime() + delayNanos;
    if (alarm != null) {
      if (alarmNanos - dueNanos < MILLISECONDS.toNanos(1)) {
        return;
      }
      alarm.cancel();
    }
    alarmNanos = dueNanos;
    alarm =
        loop.schedule(
            delayNanos,
            () -> {
              alarm = null;
              turns.requestTurn();
            });
  }
}
