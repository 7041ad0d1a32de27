package dev.mailrun.replication.fitness;

/** A period after a fault in which a node takes on no load. It doubles with each early relapse. */
public final class RelapseBackoff {
  /** A fault within this many periods of the previous period's end is a relapse. */
  private static final int RELAPSE_PERIODS = 4;

  private final int minTicks;
  private final int maxTicks;
  private int periodTicks;
  private long endTick;

  public RelapseBackoff(int minTicks, int maxTicks) {
    this.minTicks = minTicks;
    this.maxTicks = maxTicks;
    this.periodTicks = minTicks;
  }

  /** Starts the period again, and doubles it if the fault at {@code tick} is a relapse. */
  public void recordFault(long tick) {
    if (!isActive(tick)) {
      boolean isRelapse = endTick > 0 && tick - endTick < (long) RELAPSE_PERIODS * periodTicks;
      periodTicks = isRelapse ? Math.min(2 * periodTicks, maxTicks) : minTicks;
    }
    restartPeriod(tick, 0);
  }

  /** Makes the period last for its length from {@code tick}, and for at least {@code tickCount}. */
  public void restartPeriod(long tick, int tickCount) {
    endTick = Math.max(endTick, tick + Math.max(periodTicks, tickCount));
  }

  public boolean isActive(long tick) {
    return tick < endTick;
  }
}
