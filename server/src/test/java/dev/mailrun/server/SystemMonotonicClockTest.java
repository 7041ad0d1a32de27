package dev.mailrun.server;

import static dev.mailrun.server.SystemMonotonicClock.CLOCK_BOOTTIME;
import static dev.mailrun.server.SystemMonotonicClock.CLOCK_MONOTONIC;
import static dev.mailrun.server.SystemMonotonicClock.CLOCK_MONOTONIC_RAW;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;

class SystemMonotonicClockTest {
  private final long[] nanosByClockId = new long[CLOCK_BOOTTIME + 1];
  private final SystemMonotonicClock clock = new SystemMonotonicClock(id -> nanosByClockId[id]);

  @Test
  @EnabledOnOs(OS.LINUX)
  void bootIdIsKnownAndStable() {
    assertThat(SystemMonotonicClock.createMachineClocks().bootId())
        .isNotZero()
        .isEqualTo(SystemMonotonicClock.createMachineClocks().bootId());
  }

  @Test
  void countsSuspension() {
    nanosByClockId[CLOCK_BOOTTIME] = 5_000;

    assertThat(clock.getAsLong()).isEqualTo(5_000);
  }

  @Test
  void ignoresSlewingAndPreemptionBetweenReads() {
    nanosByClockId[CLOCK_MONOTONIC_RAW] = 1_000;
    nanosByClockId[CLOCK_BOOTTIME] = 1_080;
    nanosByClockId[CLOCK_MONOTONIC] = 1_090;

    assertThat(clock.getAsLong()).isEqualTo(1_000);
  }
}
