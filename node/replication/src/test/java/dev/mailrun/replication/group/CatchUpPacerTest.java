package dev.mailrun.replication.group;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import dev.mailrun.transport.ManualEventLoop;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Tests the pacer on a link whose queue delays live proposals. */
class CatchUpPacerTest {
  private static final long TICK_NANOS = MILLISECONDS.toNanos(100);
  private static final int CHECKPOINT_BYTES = 10_000;
  private static final int NEW_BYTES_PER_TICK = 100_000;

  private final ManualEventLoop loop = new ManualEventLoop();
  private final CatchUpPacer pacer = new CatchUpPacer(loop, 1_000, TICK_NANOS);
  private long sentBytes;
  private long queuedBytes;
  private long maxQueueNanos;

  @BeforeEach
  void learnBaseline() {
    for (int count = 0; count < 100; count++) {
      loop.advance(TICK_NANOS);
      endTick(0);
    }
  }

  private void endTick(long queueNanos) {
    pacer.recordProposal(MILLISECONDS.toNanos(5) + queueNanos);
    pacer.recordNewCheckpoint(NEW_BYTES_PER_TICK);
    pacer.tick();
  }

  private void submitSend(int sizeBytes, int backlogCount, Runnable action) {
    pacer.submitSend(new CatchUpPacer.Send(sizeBytes, backlogCount, () -> true, action));
  }

  private void sendCheckpoints() {
    submitSend(
        CHECKPOINT_BYTES,
        1,
        () -> {
          sentBytes += CHECKPOINT_BYTES;
          queuedBytes += CHECKPOINT_BYTES;
          loop.execute(this::sendCheckpoints);
        });
  }

  /** Returns the mean bytes of catch-up in a tick. */
  private long runCatchUp(int tickCount, long spareBytesPerTick) {
    sendCheckpoints();
    for (int count = 0; count < tickCount; count++) {
      loop.advance(TICK_NANOS);
      queuedBytes = Math.max(0, queuedBytes - spareBytesPerTick);
      long queueNanos = TICK_NANOS * queuedBytes / spareBytesPerTick;
      maxQueueNanos = Math.max(maxQueueNanos, queueNanos);
      endTick(queueNanos);
    }
    return sentBytes / tickCount;
  }

  @Test
  void largeCheckpointDelaysTheNextOnlyUntilTheRateHasGrown() {
    submitSend(1_000 * NEW_BYTES_PER_TICK, 1, () -> {});

    assertThat(runCatchUp(30, Integer.MAX_VALUE)).isPositive();
  }

  @Test
  void shortestBacklogGoesFirstAndACancelledSendNever() {
    List<Integer> sentCounts = new ArrayList<>();
    submitSend(NEW_BYTES_PER_TICK, 1, () -> {});
    for (int count : List.of(30, 10, 20)) {
      submitSend(CHECKPOINT_BYTES, count, () -> sentCounts.add(count));
    }
    pacer.submitSend(new CatchUpPacer.Send(1, 5, () -> false, () -> sentCounts.add(5)));

    endTick(0);
    loop.advance(TICK_NANOS);

    assertThat(sentCounts).containsExactly(10, 20, 30);
  }

  @Test
  void usesMostOfTheSpareCapacityWithAShortQueue() {
    assertThat(runCatchUp(200, 2_000_000)).isBetween(1_200_000L, 2_000_000L);
    assertThat(maxQueueNanos).isLessThan(MILLISECONDS.toNanos(40));
  }

  @Test
  void jitterDoesNotSlowTheCatchUp() {
    sendCheckpoints();
    for (int count = 0; count < 20; count++) {
      loop.advance(TICK_NANOS);
      pacer.recordProposal(MILLISECONDS.toNanos(60));
      endTick(0);
    }

    assertThat(sentBytes / 20).isGreaterThan(10L * NEW_BYTES_PER_TICK);
  }

  @Test
  void outpacesNewCheckpointsWithoutSpareCapacity() {
    assertThat(runCatchUp(200, 1_000)).isCloseTo(5L * NEW_BYTES_PER_TICK / 4, withinPercentage(5));
  }
}
