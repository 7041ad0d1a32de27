package dev.mailrun.engine.lifecycle;

import static dev.mailrun.engine.Commands.createPayload;
import static dev.mailrun.engine.Commands.createSend;
import static dev.mailrun.engine.Commands.createStart;
import static org.assertj.core.api.Assertions.assertThat;

import dev.mailrun.engine.EngineTestBase;
import dev.mailrun.engine.PartitionEngine;
import dev.mailrun.engine.TestRun;
import dev.mailrun.protocol.StartRun;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class StartConflictTest extends EngineTestBase {
  @Test
  void startAfterASendWithStartReportsThatItsInputWasDropped() {
    TestRun order = partition.getRun("order-18");
    StartRun.Builder start = StartRun.newBuilder().setWorkflow("shipment");
    order.send(createSend("payment", "r1").setStart(start));

    assertThat(order.start(createStart("shipment")).getConflict()).isTrue();
    assertThat(order.start(start).getConflict()).isFalse();
    assertThat(order.start(start.setInput(createPayload("null"))).getConflict()).isFalse();
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 2})
  void startIsComparedWithTheFirstInputForAsLongAsTheRunExists(int generation) {
    for (int index = 0; index < generation; index++) {
      run.continueAsNew();
    }
    assertOnlyDifferentStartsConflict();
    run.complete();
    partition.now += PartitionEngine.DEFAULT_POLICY.getHistoryRetentionMs();
    partition.runBackgroundWork();
    assertOnlyDifferentStartsConflict();
  }

  private void assertOnlyDifferentStartsConflict() {
    assertThat(run.start(createStart("shipment")).getConflict()).isFalse();
    assertThat(run.start(createStart("refund")).getConflict()).isTrue();
    assertThat(
            run.start(createStart("shipment").setInput(createPayload("the next input")))
                .getConflict())
        .isTrue();
  }
}
