package dev.mailrun.server;

import static dev.mailrun.server.SystemMonotonicClock.CLOCK_BOOTTIME;
import static dev.mailrun.server.SystemMonotonicClock.CLOCK_MONOTONIC;
import static dev.mailrun.server.SystemMonotonicClock.CLOCK_MONOTONIC_RAW;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;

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
  void uptimeExcludesTheOffsetOfATimeNamespace(@TempDir Path directory) throws IOException {
    Path offsetsFile = directory.resolve("timens_offsets");
    Duration uptimeWithoutFile = readUptime(offsetsFile);
    Files.writeString(
        offsetsFile, "monotonic        -100         0\nboottime      -129600         5\n");

    assertThat(readUptime(offsetsFile).minus(uptimeWithoutFile))
        .isCloseTo(Duration.ofHours(36), Duration.ofHours(1));
  }

  private static Duration readUptime(Path offsetsFile) {
    return Duration.ofNanos(
        SystemMonotonicClock.createMachineClocks(offsetsFile).monotonicNanos().getAsLong());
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
