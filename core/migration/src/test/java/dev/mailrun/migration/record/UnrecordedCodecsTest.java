package dev.mailrun.migration.record;

import static dev.mailrun.engine.Commands.createCommit;
import static dev.mailrun.engine.Commands.createStep;
import static org.assertj.core.api.Assertions.assertThat;

import dev.mailrun.engine.PartitionEngine;
import dev.mailrun.engine.TestPartition;
import dev.mailrun.engine.TestRun;
import dev.mailrun.migration.EarlierPartitions;
import dev.mailrun.protocol.BuildRecord;
import dev.mailrun.protocol.CodecRecord;
import dev.mailrun.protocol.CommandBatch;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

class UnrecordedCodecsTest {
  private final TestPartition partition =
      EarlierPartitions.createPartition(PartitionEngine.STATE_MACHINE_VERSION);
  private final TestRun run = partition.startRun("order");

  @Test
  void firstRecordHoldsUntilTheGenerationEnds() {
    CodecRecord first = CodecRecord.newBuilder().setVersion(3).setFirstPosition(1).build();
    run.commit(createCommit(createStep("a", "1")).setCodec(first));
    run.commit(createCommit(createStep("b", "1")).setCodec(first.toBuilder().setFirstPosition(2)));
    assertThat(run.buildTask(0, 0).getCodec()).isEqualTo(first);

    run.continueAsNew();
    assertThat(run.buildTask(0, 0).hasCodec()).isFalse();
  }

  @Test
  void commitAfterTheLastWorkerOfProtocol1IsFoundBeyondTheFirstPage() {
    setProtocol1BuildActive(partition, true);
    for (int index = 0; index < 1100; index++) {
      run.commit(createCommit(createStep("a", "1")));
    }
    setProtocol1BuildActive(partition, false);
    partition.now += 1000;
    assertThat(run.buildTask(0, 0).getHasProtocol2Commit()).isFalse();

    run.commit(createCommit(createStep("b", "1")));
    assertThat(run.buildTask(0, 0).getHasProtocol2Commit()).isTrue();
  }

  @Test
  @ExpectedToFail("Version 2 forgets a build of protocol 1 that ends without a lost task")
  void commitOfAProtocol1WorkerAtVersion2IsNoProtocol2Commit() {
    var upgraded = EarlierPartitions.createPartition(1);
    TestRun order = upgraded.startRun("order");
    upgraded.setPolicy(PartitionEngine.DEFAULT_POLICY.toBuilder().setStateMachineVersion(2));
    setProtocol1BuildActive(upgraded, true);
    upgraded.now += 1000;
    order.commit(createCommit(createStep("a", "1")));
    setProtocol1BuildActive(upgraded, false);
    upgraded.setPolicy(PartitionEngine.DEFAULT_POLICY.toBuilder());

    assertThat(order.buildTask(0, 0).getHasProtocol2Commit()).isFalse();
  }

  private static void setProtocol1BuildActive(TestPartition partition, boolean active) {
    var build = BuildRecord.newBuilder().setWorkflow("leg").setActive(active);
    partition.engine.beginBatch(
        CommandBatch.newBuilder().setEarliest(partition.now).addBuilds(build).build());
  }
}
