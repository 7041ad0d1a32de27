package dev.mailrun.sdk.internal.worker;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.mailrun.protocol.NodeFrame;
import org.junit.jupiter.api.Test;

class ArrivalClockTest {
  private final ArrivalClock clock = new ArrivalClock();

  @Test
  void gainOfAFastClockIsNoTransitTime() {
    for (long nodeMillis = 1_000; nodeMillis <= 60_000; nodeMillis += 100) {
      long workerMillis = nodeMillis * 108 / 100;
      recordFrame(nodeMillis, workerMillis - 2, workerMillis);
    }
    assertThat(clock.getLastArrivalTime()).isBetween(60_000L, 60_002L);

    // The acknowledgement is old, but the frame is as prompt as the previous one.
    recordFrame(60_100, 64_798, 64_908);
    assertThat(clock.getLastArrivalTime()).isBetween(60_100L, 60_110L);
  }

  @Test
  void delayWithinTheRoundTripIsTransitTime() {
    recordFrame(1_000, 998, 1_000);
    recordFrame(1_100, 1_098, 2_400);

    assertThat(clock.getLastArrivalTime()).isBetween(2_395L, 2_400L);
  }

  private void recordFrame(long nodeMillis, long acknowledgedMillis, long workerMillis) {
    clock.recordFrame(
        NodeFrame.newBuilder()
            .setEarliestMillis(nodeMillis)
            .setNodeMillis(nodeMillis)
            .setAcknowledgedNanos(MILLISECONDS.toNanos(acknowledgedMillis))
            .build(),
        MILLISECONDS.toNanos(workerMillis));
  }
}
