package dev.mailrun.migration.record;

import static dev.mailrun.engine.Commands.createCommit;
import static dev.mailrun.engine.Commands.createStep;
import static org.assertj.core.api.Assertions.assertThat;

import dev.mailrun.engine.PartitionEngine;
import dev.mailrun.engine.TestPartition;
import dev.mailrun.engine.TestRun;
import dev.mailrun.engine.cache.RunHandle;
import dev.mailrun.migration.EarlierPartitions;
import dev.mailrun.protocol.BuildRecord;
import dev.mailrun.protocol.CodecRecord;
import dev.mailrun.protocol.CommandBatch;
import org.junit.jupiter.api.Test;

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
  void laterVersionReplacesTheRecordAndExcludesEarlierWorkers() {
    CodecRecord earlier = CodecRecord.newBuilder().setVersion(3).build();
    CodecRecord later = CodecRecord.newBuilder().setVersion(4).setEarlierVersion(3).build();
    run.commit(createCommit(createStep("a", "1")).setCodec(earlier));
    assertThat(partition.callPinned("order", RunHandle::getMinWorkerProtocolVersion)).isEqualTo(3);

    run.commit(createCommit(createStep("b", "1")).setCodec(later));
    run.commit(createCommit(createStep("c", "1")).setCodec(earlier));

    assertThat(run.buildTask(0, 0).getCodec()).isEqualTo(later);
    assertThat(partition.callPinned("order", RunHandle::getMinWorkerProtocolVersion)).isEqualTo(4);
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

  /** A worker therefore takes the flag to mean that either release may have written the history. */
  @Test
  void commitOfAProtocol1WorkerAtVersion2LooksLikeOneOfProtocol2() {
    var upgraded = EarlierPartitions.createPartition(1);
    TestRun order = upgraded.startRun("order");
    upgraded.setPolicy(PartitionEngine.DEFAULT_POLICY.toBuilder().setStateMachineVersion(2));
    setProtocol1BuildActive(upgraded, true);
    upgraded.now += 1000;
    order.commit(createCommit(createStep("a", "1")));
    setProtocol1BuildActive(upgraded, false);
    upgraded.setPolicy(PartitionEngine.DEFAULT_POLICY.toBuilder());

    assertThat(order.buildTask(0, 0).getHasProtocol2Commit()).isTrue();
  }

  private static void setProtocol1BuildActive(TestPartition partition, boolean active) {
    var build = BuildRecord.newBuilder().setWorkflow("leg").setActive(active);
    partition.engine.beginBatch(
        CommandBatch.newBuilder().setEarliest(partition.now).addBuilds(build).build());
  }
}
