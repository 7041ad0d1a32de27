package dev.mailrun.engine;

import static org.assertj.core.api.Assertions.assertThat;

import dev.mailrun.engine.cache.RunHandle;
import dev.mailrun.engine.item.InlineLimits;
import dev.mailrun.protocol.Task;
import dev.mailrun.protocol.WaitEntry;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class PreparedTaskTest {
  private final TestPartition partition = new TestPartition(InlineLimits.DEFAULT);
  private final TestRun run = partition.startRun("run");
  private RunHandle handle;

  @BeforeEach
  void wakeRun() {
    run.openWait(WaitEntry.newBuilder().addNames("payment"));
    run.send("payment", "first");
    handle = partition.engine.pinRun("run");
  }

  @Test
  void aPreparedTaskEqualsTheBuiltOneAndIsKeptOnlyUntilItsUse() {
    Task expected = run.buildTask(0, 0).build();

    partition.engine.prepareTask(handle, 0, 0);
    assertThat(handle.findPreparedTask(0)).isNotNull();
    assertThat(run.buildTask(0, 0).build()).isEqualTo(expected);
    assertThat(handle.findPreparedTask(0)).isNull();
  }

  @Test
  void aTaskForACachedHandlerIsNotGivenToAnotherWorker() {
    Task expected = run.buildTask(0, 0).build();

    partition.engine.prepareTask(handle, expected.getGeneration(), 1);
    assertThat(handle.findPreparedTask(1)).isNotNull();
    assertThat(run.buildTask(0, 0).build()).isEqualTo(expected);
  }

  @Test
  void aChangeOfTheRunDiscardsItsPreparedTask() {
    partition.engine.prepareTask(handle, 0, 0);
    run.cancel();
    assertThat(run.buildTask(0, 0).getCancelRequested()).isTrue();
  }
}
