package dev.mailrun.server;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class MachineCpuTimesTest {
  @TempDir Path procDirectory;

  /**
   * Core 1 is always busy. The others have 40 busy ticks and 60 that are idle or of low priority.
   */
  private void writeStat(int seconds) throws IOException {
    String mixed =
        "%d %d %d %d %d %d %d %d 0 0"
            .formatted(
                10 * seconds,
                30 * seconds,
                5 * seconds,
                20 * seconds,
                10 * seconds,
                seconds,
                9 * seconds,
                15 * seconds);
    Files.writeString(
        procDirectory.resolve("stat"),
        """
        cpu  1 1 1 1 1 1 1 1 0 0
        cpu0 %1$s
        cpu1 %2$d 0 0 0 0 0 0 0 0 0
        cpu2 %1$s
        cpu10 %1$s
        intr 5 0 0
        """
            .formatted(mixed, 100 * seconds));
  }

  private double measureCores(String allowedCores) throws IOException {
    Files.writeString(
        Files.createDirectories(procDirectory.resolve("self")).resolve("status"),
        "Name:\tjava\nCpus_allowed:\t2\nCpus_allowed_list:\t" + allowedCores + "\n");
    writeStat(7);
    var times = new MachineCpuTimes(procDirectory);
    writeStat(8);
    return times.pollUtilization();
  }

  @Test
  void onlyTheAllowedCoresCount() throws IOException {
    assertThat(measureCores("0,2-10")).isEqualTo(0.4);
    assertThat(measureCores("0-1")).isEqualTo(0.7);
    assertThat(measureCores("1")).isEqualTo(1);
  }

  @Test
  void aSystemWithoutTheFilesIsIdle() {
    assertThat(new MachineCpuTimes(procDirectory).pollUtilization()).isZero();
  }
}
