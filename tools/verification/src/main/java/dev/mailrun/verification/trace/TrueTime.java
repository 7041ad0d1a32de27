package dev.mailrun.verification.trace;

import java.time.Duration;
import java.time.Instant;

/** The wall clock of the recording machine, which all its processes share and no fault disturbs. */
public final class TrueTime {
  private TrueTime() {}

  public static long getMicros() {
    Instant now = Instant.now();
    return now.getEpochSecond() * 1_000_000 + now.getNano() / 1_000;
  }

  public static long getMillis() {
    return System.currentTimeMillis();
  }

  /** Returns at once if {@code timeMicros} has passed. */
  public static void sleepUntilMicros(long timeMicros) throws InterruptedException {
    Thread.sleep(Duration.ofNanos((timeMicros - getMicros()) * 1_000));
  }
}
