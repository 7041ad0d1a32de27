package dev.mailrun.migration.record;

import static dev.mailrun.engine.Commands.createCommit;
import static dev.mailrun.engine.Commands.createPayload;
import static dev.mailrun.engine.Commands.createSend;
import static dev.mailrun.engine.Commands.createStep;
import static dev.mailrun.engine.Commands.createWait;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.mailrun.engine.PartitionEngine;
import dev.mailrun.engine.TestPartition;
import dev.mailrun.engine.TestRun;
import dev.mailrun.engine.outbox.Delivery;
import dev.mailrun.engine.restore.RunRowReader;
import dev.mailrun.engine.retention.PayloadLifetimeTest;
import dev.mailrun.engine.store.WriteBatch;
import dev.mailrun.migration.EarlierPartitions;
import dev.mailrun.protocol.BuildRecord;
import dev.mailrun.protocol.CommandBatch;
import dev.mailrun.protocol.RunRow;
import dev.mailrun.protocol.SlotRange;
import java.util.List;
import java.util.function.BiConsumer;
import org.junit.jupiter.api.Test;

/**
 * Each test has two histories that need different answers, and for which an earlier state machine
 * version stores equal bytes. So no later version can answer both rightly.
 */
class IndistinguishableHistoriesTest {
  private final TestPartition first = EarlierPartitions.createPartition(1);
  private final TestPartition second = EarlierPartitions.createPartition(1);

  @Test
  void purgedPayloadsWithEqualCrcs() {
    assertEqualState(
        (partition, run) -> {
          String value =
              partition.equals(first)
                  ? PayloadLifetimeTest.FIRST_VALUE
                  : PayloadLifetimeTest.COLLIDING_VALUE;
          switchToVersion2(partition);
          run.send(createSend("a", "r1").setPayload(createPayload(value + " ".repeat(5_000))));
          run.openWait(createWait("a"));
          run.complete();
          partition.now += PartitionEngine.DEFAULT_POLICY.getHistoryRetentionMs();
          partition.runBackgroundWork();
        });
  }

  @Test
  void commitsOfWorkersOfProtocols1And2() {
    assertEqualState(
        (partition, run) -> {
          switchToVersion2(partition);
          var build =
              BuildRecord.newBuilder()
                  .setWorkflow("shipment")
                  .setProtocolVersion(partition.equals(first) ? 0 : 2);
          recordBuild(partition, build.setActive(true));
          run.commit(createCommit(createStep("a", "1")));
          recordBuild(partition, build.setActive(false));
        });
  }

  @Test
  void resumedGenerationAndNewGeneration() {
    assertEqualState(
        (partition, run) -> {
          run.continueAsNew();
          if (partition.equals(first)) {
            run.continueAsNew();
            run.failTask(true);
            switchToVersion2(partition);
            run.resume();
          } else {
            switchToVersion2(partition);
            run.continueAsNew();
          }
        });
  }

  @Test
  void backupsOfLettersFromVersions1And2() {
    assertEqualRows(
        (partition, run) -> {
          if (partition.equals(second)) {
            partition.setPolicy(partition.engine.getPolicy().toBuilder().setStateMachineVersion(2));
          }
          run.send("payment", "r1");
          run.send("payment", "r2");
          run.complete();
          partition.now++;
          partition.startRun("target").send("payment", "r1");
          switchToVersion2(partition);
          run.acknowledge(2);
        });
  }

  @Test
  void backupsOfClustersWithDifferentSettings() {
    second.setPolicy(
        second.engine.getPolicy().toBuilder()
            .setRunRetentionMs(1L << 40)
            .setRunQuotaBytes(1L << 40));
    assertEqualRows((partition, run) -> run.complete());
  }

  /** A fork with an earlier copy of the receiver loses a delivery only in the first history. */
  @Test
  void acceptedAndRefusedSendsBeforeANewGeneration() {
    assertEqualState(
        (partition, run) -> {
          switchToVersion2(partition);
          var destination = EarlierPartitions.createPartition(2);
          TestRun receiver = destination.startRun("ledger");
          run.sendToRun(partition.equals(first) ? "ledger" : "absent", "entry");
          Delivery delivery = run.getNextDelivery();
          destination.now = partition.now + 1;
          run.completeDelivery(delivery, destination.apply(delivery.command()));
          run.continueAsNew();
          assertThat(receiver.listEvents()).hasSize(partition.equals(first) ? 1 : 0);
        });
  }

  private void assertEqualState(BiConsumer<TestPartition, TestRun> history) {
    assertEqualRows(history);
    assertThat(readMetadata(first)).isEqualTo(readMetadata(second));
  }

  private void assertEqualRows(BiConsumer<TestPartition, TestRun> history) {
    history.accept(first, first.startRun("order"));
    history.accept(second, second.startRun("order"));
    assertThat(readRows(first)).isNotEmpty().isEqualTo(readRows(second));
  }

  private static List<RunRow> readRows(TestPartition partition) {
    partition.writeCheckpoint();
    return new RunRowReader(partition.store, List.of(SlotRange.ALL)).readChunk().getRowsList();
  }

  private static ByteString readMetadata(TestPartition partition) {
    return partition.engine.drainWrites(new WriteBatch());
  }

  private static void switchToVersion2(TestPartition partition) {
    partition.now += 1_000;
    partition.setPolicy(partition.engine.getPolicy().toBuilder().setStateMachineVersion(2));
  }

  private static void recordBuild(TestPartition partition, BuildRecord.Builder build) {
    partition.engine.beginBatch(
        CommandBatch.newBuilder().setEarliest(partition.now).addBuilds(build).build());
  }
}
