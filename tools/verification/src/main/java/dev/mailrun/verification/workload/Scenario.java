package dev.mailrun.verification.workload;

import java.util.Locale;

/** The kinds of run in the workload. A run's ID names its scenario. */
public enum Scenario {
  RACE(500),
  DUPLICATES(25),
  MAILBOX(25),
  STORM(200),
  HOT(0.2),
  READS(25),
  FAMILY(20),
  EDGE(20),
  RECOVERY(12),
  LIMITS(0.1),
  STEPS(10),
  PIPELINE(1),
  LONG(1),
  KEYS(4),
  COMBINED(2);

  private final double defaultRate;

  Scenario(double defaultRate) {
    this.defaultRate = defaultRate;
  }

  /** Returns the default number of runs per second. */
  public double getDefaultRate() {
    return defaultRate;
  }

  @Override
  public String toString() {
    return name().toLowerCase(Locale.ROOT);
  }
}
