package dev.mailrun.examples;

import java.time.Instant;
import java.util.zip.CRC32C;

/** The values that example steps record, so that a load generator can check and time them. */
final class Measurements {
  private Measurements() {}

  static long getWallClockMicros() {
    return toMicros(Instant.now());
  }

  static long toMicros(Instant now) {
    return now.getEpochSecond() * 1_000_000 + now.getNano() / 1_000;
  }

  static long computeChecksum(byte[] payload) {
    var checksum = new CRC32C();
    checksum.update(payload);
    return checksum.getValue();
  }
}
