package dev.mailrun.sdk.internal.replay;

import java.time.Duration;
import java.time.Instant;

/** Converts times to milliseconds, rounding up and saturating at 0 and {@link Long#MAX_VALUE}. */
final class Millis {
  private static final long MAX_SECONDS = Long.MAX_VALUE / 1000 - 1;

  private Millis() {}

  static long roundUp(Duration duration) {
    return roundUp(duration.toSeconds(), duration.toNanosPart());
  }

  static long roundUp(Instant instant) {
    return roundUp(instant.getEpochSecond(), instant.getNano());
  }

  private static long roundUp(long seconds, int nanos) {
    if (seconds < 0) {
      return 0;
    }
    return seconds > MAX_SECONDS ? Long.MAX_VALUE : seconds * 1000 + Math.ceilDiv(nanos, 1_000_000);
  }
}
