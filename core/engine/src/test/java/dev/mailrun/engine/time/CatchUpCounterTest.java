package dev.mailrun.engine.time;

import static org.assertj.core.api.Assertions.assertThat;

import dev.mailrun.engine.format.CatchUpState;
import dev.mailrun.protocol.CommandBatch;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class CatchUpCounterTest {
  @Test
  void wideIntervalOfARestartedLeaderIsNoChangeOfTheLag() {
    var counter = new CatchUpCounter(CatchUpState.newBuilder().setGapMs(3_600_000).build());

    counter.recordEntry(
        CommandBatch.newBuilder().setElapsedMs(2_000).build(), 20_000, 3_600_102, 3_600_040);

    assertThat(counter.getState().getTotalMs()).isZero();
  }

  @Test
  void stallsThatLogTimeRecoversCancelNoPendingCatchUp() {
    var counter = new CatchUpCounter(CatchUpState.newBuilder().setGapMs(1_005).build());
    CommandBatch batch =
        CommandBatch.newBuilder().setElapsedMs(10).setElapsedIsComplete(true).build();
    counter.recordEntry(batch, 50, 965, 960);
    for (int index = 0; index < 40; index++) {
      counter.recordEntry(batch, index % 2 == 0 ? 9 : 11, 965, 960);
    }

    counter.recordEntry(batch, 50, 925, 920);

    assertThat(counter.getState().getTotalMs()).isEqualTo(80);
  }

  @Test
  void storedUptimeSeparatesAnOutageFromTheCatchUpThatEndsIt() {
    var counter = new CatchUpCounter(CatchUpState.getDefaultInstance());
    counter.recordEntry(createBatch(0).build(), 0, 60_000, 60_000);
    var restarted = new CatchUpCounter(counter.getState());

    restarted.recordEntry(createBatch(20_000).build(), 80_000, 0, 0);

    assertThat(restarted.getState().getTotalMs()).isEqualTo(60_010);
  }

  @ParameterizedTest(name = "{0}")
  @CsvSource({
    "a wrong clock is outvoted, 3600000, 69, 106, 106, true, 0",
    "the bound rises with a catch-up, 1000, 1500, 818, 100, true, 718",
    "the same under a restarted leader, 1000, 1500, 818, 100, false, 718",
    "the bound falls by less than the catch-up, 1000, 800, 818, 100, false, 718",
    "an outage during a quarantined step, 1000, 1000, 818, 100, false, 0",
    "an outage before a lag, 0, 1000, 818, 100, false, 0",
  })
  void entryCountsOnlyWhatMayBeACatchUp(
      String description,
      long gapMillis,
      long newGapMillis,
      long advanceMillis,
      long elapsedMillis,
      boolean isComplete,
      long expectedMillis) {
    var counter = new CatchUpCounter(CatchUpState.newBuilder().setGapMs(gapMillis).build());
    var batch = CommandBatch.newBuilder().setElapsedMs(elapsedMillis);

    counter.recordEntry(
        batch.setElapsedIsComplete(isComplete).build(), advanceMillis, newGapMillis, newGapMillis);

    assertThat(counter.getState().getTotalMs()).as(description).isEqualTo(expectedMillis);
  }

  @ParameterizedTest
  @CsvSource({"2, 7", "1, 8"})
  void uptimeOfAnotherMachineOrBootMeasuresNothing(int nodeId, long bootId) {
    var counter = new CatchUpCounter(CatchUpState.getDefaultInstance());
    counter.recordEntry(createBatch(0).build(), 0, 60_000, 60_000);
    CommandBatch.Builder batch = createBatch(80_000);
    batch.getUptimesBuilder(0).setNodeId(nodeId).setBootId(bootId);

    counter.recordEntry(batch.build(), 80_000, 0, 0);

    assertThat(counter.getState().getTotalMs()).isEqualTo(80_000);
  }

  @ParameterizedTest
  @CsvSource({"20600, 1", "19900, 1000"})
  void ageOfAnUptimeCountsOnlyIfItWasReadAfterThePreviousEntry(
      long uptimeMillis, long expectedMillis) {
    var counter = new CatchUpCounter(CatchUpState.getDefaultInstance());
    counter.recordEntry(createBatch(20_000).build(), 0, 3_000, 3_000);
    CommandBatch.Builder batch = createBatch(uptimeMillis);
    batch.getUptimesBuilder(0).setAgeMs(400);

    counter.recordEntry(batch.build(), 1_000, 0, 0);

    assertThat(counter.getState().getTotalMs()).isEqualTo(expectedMillis);
  }

  private static CommandBatch.Builder createBatch(long uptimeMillis) {
    CommandBatch.Builder batch = CommandBatch.newBuilder().setElapsedMs(0);
    batch
        .addUptimesBuilder()
        .setNodeId(1)
        .setBootId(7)
        .setMinMs(uptimeMillis)
        .setMaxMs(uptimeMillis);
    return batch;
  }
}
