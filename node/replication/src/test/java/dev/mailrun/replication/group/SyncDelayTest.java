package dev.mailrun.replication.group;

import static org.assertj.core.api.Assertions.assertThat;

import dev.mailrun.transport.ManualEventLoop;
import dev.mailrun.transport.TurnScheduler;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class SyncDelayTest {
  private static final long LINGER_NANOS = 100;

  private final ManualEventLoop loop = new ManualEventLoop();
  private final TurnScheduler turns = new TurnScheduler(loop);
  private final SyncDelay delay = new SyncDelay(loop, turns);
  private final List<Long> syncTimes = new ArrayList<>();
  private boolean hasEntries;

  @BeforeEach
  void addWriteStage() {
    turns.setLingerNanos(LINGER_NANOS);
    turns.addStage(
        TurnScheduler.Phase.WRITE,
        () -> {
          if (hasEntries && delay.tryEndBatch()) {
            hasEntries = false;
            syncTimes.add(loop.getNanoTime());
          }
        });
  }

  /** Delivers entries of the leaders 1, 2 and so on, at the given times. */
  private void deliverEntries(long... times) {
    for (int index = 0; index < times.length; index++) {
      loop.advance(times[index] - loop.getNanoTime());
      hasEntries = true;
      delay.recordUnwritten(index + 1);
      turns.requestPartialTurn();
      loop.advance(0);
    }
  }

  @Test
  void theLeadersOfThePreviousPeriodShareASyncAsSoonAsTheLastHasArrived() {
    deliverEntries(0, 3, 6);
    deliverEntries(100, 104, 105);
    deliverEntries(199, 202, 210);

    assertThat(syncTimes).containsExactly(0L, 3L, 6L, 105L, 210L);
  }

  @Test
  void aMissingLeaderDelaysOneSyncByAQuarterOfTheLinger() {
    deliverEntries(0, 3);
    deliverEntries(100);
    deliverEntries(200);

    assertThat(syncTimes).containsExactly(0L, 3L, 125L, 200L);
  }

  @Test
  void aLeaderOfAnotherPhaseIsNotAwaited() {
    deliverEntries(0, 50);
    deliverEntries(100, 150);

    assertThat(syncTimes).containsExactly(0L, 50L, 100L, 150L);
  }

  @Test
  void theEntriesOfAnAwaitedTurnAreNotDelayed() {
    deliverEntries(0, 3);
    turns.recordAwaitedTurn();
    deliverEntries(100);

    assertThat(syncTimes).containsExactly(0L, 3L, 100L);
  }

  @Test
  void nothingIsDelayedWithoutALinger() {
    turns.setLingerNanos(0);
    deliverEntries(0, 0, 1);
    deliverEntries(1, 2, 2);

    assertThat(syncTimes).containsExactly(0L, 0L, 1L, 1L, 2L, 2L);
  }
}
