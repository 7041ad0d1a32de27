package dev.mailrun.verification.faults;

import java.util.EnumSet;
import java.util.Locale;

/** The faults that the runner injects. {@code docs/internals/fault-runner.md} describes each. */
public enum FaultKind {
  KILL_NODE,
  KILL_LEADER,
  KILL_IN_STORM,
  KILL_TWO,
  KILL_ALL,
  PAUSE_LEADER,
  PAUSE_FOLLOWERS,
  ISOLATE_LEADER,
  ONE_WAY_PARTITION,
  DELAYED_LINK,
  CONGESTED_LINK,
  NO_CLIENT_PATH,
  CUT_ZONE,
  DROP_CONNECTIONS,
  EMPTY_DISK,
  RESTORED_DISK,
  ROLLED_BACK_DISK,
  CORRUPT_DISK,
  KILL_WORKERS,
  PAUSE_WORKER,
  STOP_ALL_WORKERS,
  KILL_WORKER_EACH_SECOND,
  KILL_SEVERAL_WORKERS,
  ROLLING_RESTART,
  ROLLING_DEPLOY,
  REBALANCE;

  /** Returns whether the fault needs all traffic to pass through the runner's TCP proxy. */
  public boolean needsProxy() {
    return EnumSet.range(ISOLATE_LEADER, DROP_CONNECTIONS).contains(this);
  }

  @Override
  public String toString() {
    return name().toLowerCase(Locale.ROOT).replace('_', '-');
  }
}
