package dev.mailrun.server.limit;

import static dev.mailrun.server.limit.PermitValidity.DEFAULT_VALIDITY_NANOS;
import static dev.mailrun.server.limit.PermitValidity.MAX_SINGLE_MISS_VALIDITY_NANOS;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class StartScheduleTest {
  private static final long SECOND_NANOS = 1_000_000_000;

  private record Window(long startNanos, long expiryNanos) {}

  @ParameterizedTest
  @ValueSource(doubles = {0.5, 0.8, 1, 7, 100})
  void noSecondOverlapsTooManyPermitsOfMixedValiditiesAndLeaders(double perSecond) {
    var random = new SplittableRandom(1);
    long intervalNanos = (long) Math.ceil(SECOND_NANOS / perSecond);
    var schedule = new StartSchedule(0, MAX_SINGLE_MISS_VALIDITY_NANOS);
    List<Window> windows = new ArrayList<>();
    for (int phase = 0; phase < 40; phase++) {
      long validityNanos =
          random.nextBoolean()
              ? DEFAULT_VALIDITY_NANOS
              : random.nextLong(DEFAULT_VALIDITY_NANOS, MAX_SINGLE_MISS_VALIDITY_NANOS + 1);
      for (int count = random.nextInt(1, 3 + (int) (2 * perSecond)); count > 0; count--) {
        long startNanos = schedule.getNextStartNanos(intervalNanos);
        schedule.addStart(startNanos, validityNanos);
        windows.add(new Window(startNanos, startNanos + validityNanos));
      }
      if (random.nextInt(4) == 0) {
        schedule =
            new StartSchedule(windows.getLast().startNanos(), MAX_SINGLE_MISS_VALIDITY_NANOS);
      }
    }

    for (Window first : windows) {
      long count =
          windows.stream()
              .filter(window -> window.expiryNanos() >= first.expiryNanos())
              .filter(window -> window.startNanos() <= first.expiryNanos() + SECOND_NANOS)
              .count();
      assertThat((double) count).isLessThanOrEqualTo(1.2 * perSecond + 1);
    }
  }

  @Test
  void longValidityDoesNotSlowARateWhoseIntervalIsLonger() {
    var schedule = new StartSchedule(0, MAX_SINGLE_MISS_VALIDITY_NANOS);
    schedule.addStart(2 * SECOND_NANOS, MAX_SINGLE_MISS_VALIDITY_NANOS);

    assertThat(schedule.getNextStartNanos(10 * SECOND_NANOS)).isEqualTo(12 * SECOND_NANOS);
  }
}
