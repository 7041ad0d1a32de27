package dev.mailrun.verification.workload;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.Map;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class WorkloadSettingsTest {
  /** The full rate is 100 runs a second. */
  @ParameterizedTest
  @CsvSource({
    "0, 0, 0",
    "0, 250, 2500",
    "10, 0, 0",
    "10, 125, 5000",
    "10, 500, 10000",
    "10, 600, 11000"
  })
  void rateRisesLinearlyDuringRampUp(long rampUpSeconds, long index, long expectedMillis) {
    Duration minute = Duration.ofMinutes(1);
    var settings =
        new WorkloadSettings(Map.of(), Duration.ofSeconds(rampUpSeconds), minute, minute);

    assertThat(settings.getDueOffsetMicros(index, 100)).isEqualTo(expectedMillis * 1_000);
  }
}
