package dev.mailrun.cluster.time;

import static dev.mailrun.cluster.time.WorkerUptimes.LIFETIME_NANOS;
import static dev.mailrun.cluster.time.WorkerUptimes.MAX_WORKER_COUNT;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.mailrun.protocol.MachineUptime;
import org.junit.jupiter.api.Test;

class WorkerUptimesTest {
  private final WorkerUptimes uptimes = new WorkerUptimes();

  @Test
  void upperBoundIncludesTheRoundTripAndTheAgeOfTheReading() {
    uptimes.recordReading(7, MILLISECONDS.toNanos(1_000), 200, 0);
    long now = MILLISECONDS.toNanos(500);

    assertThat(uptimes.listUptimes(now, now))
        .containsExactly(
            MachineUptime.newBuilder()
                .setWorkerInstanceId(7)
                .setMinMs(1_000)
                .setMaxMs(1_702)
                .build());
  }

  @Test
  void noWorkerIsListedBesideOneWithoutAReading() {
    uptimes.recordReading(7, 0, 0, 0);
    uptimes.recordReading(0, 0, 0, 0);

    assertThat(uptimes.listUptimes(0, 0)).isEmpty();
  }

  @Test
  void noWorkerIsListedAboveTheLimit() {
    for (long instanceId = 1; instanceId <= MAX_WORKER_COUNT + 1; instanceId++) {
      uptimes.recordReading(instanceId, 0, 0, 0);
    }

    assertThat(uptimes.listUptimes(0, 0)).isEmpty();
  }

  @Test
  void noWorkerIsListedShortlyAfterOneHasExpired() {
    uptimes.recordReading(7, 0, 0, 0);
    uptimes.recordReading(8, 0, 0, LIFETIME_NANOS);

    assertThat(uptimes.listUptimes(LIFETIME_NANOS + 1, LIFETIME_NANOS + 1)).isEmpty();
    assertThat(uptimes.listUptimes(2 * LIFETIME_NANOS, 2 * LIFETIME_NANOS)).hasSize(1);
  }
}
