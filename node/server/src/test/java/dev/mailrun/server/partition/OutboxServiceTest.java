package dev.mailrun.server.partition;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.mailrun.protocol.CommitTask;
import dev.mailrun.protocol.ResultCode;
import dev.mailrun.protocol.Results;
import dev.mailrun.protocol.StartChildEntry;
import dev.mailrun.protocol.Task;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;

class OutboxServiceTest {
  private final LeaderHarness harness = new LeaderHarness();
  private final TestWorker worker = new TestWorker(harness, "build", 60_000);

  /** 10,000 deliveries exceed the memory of the queue, and 40 large ones the read budget. */
  @ParameterizedTest
  @CsvSource({"1, 2000, 0", "1, 10000, 0", "12, 300, 0", "1, 40, 500000"})
  void unavailablePartitionsDoNotDelayDeliveriesToOthers(
      int partitionCount, int childCount, int inputBytes) {
    for (int partitionIndex = 1; partitionIndex <= partitionCount; partitionIndex++) {
      harness.router.unavailablePartitions.add(partitionIndex);
      startChildren(partitionIndex, childCount, inputBytes);
    }

    startChildren(0, 3, inputBytes);
    harness.advanceMillis(50);

    assertThat(harness.router.deliveredRunIds).containsExactlyInAnyOrder("0/0", "0/1", "0/2");

    harness.router.unavailablePartitions.clear();
    harness.advanceMillis(10_000);

    assertThat(harness.router.deliveredRunIds)
        .hasSize(3 + partitionCount * childCount)
        .doesNotHaveDuplicates();
  }

  @Test
  void unavailablePartitionDoesNotExhaustTheReadBudgetOfTheNode() {
    harness.router.unavailablePartitions.addAll(List.of(0, 1));
    startChildren(0, 1, 500_000);
    startChildren(1, 60, 500_000);
    harness.advanceMillis(1_000);
    harness.reelect();
    harness.advanceMillis(10_000);
    harness.router.unavailablePartitions.remove(0);

    long maxHeldBytes = 0;
    for (int sample = 0; sample < 70; sample++) {
      harness.advanceMillis(100);
      maxHeldBytes = Math.max(maxHeldBytes, harness.readBudget.getReservedBytes());
      maxHeldBytes = Math.max(maxHeldBytes, harness.router.unansweredBytes);
    }

    long shareBytes = LeaderHarness.READ_BUDGET_BYTES / 8;
    assertThat(maxHeldBytes).isBetween(1L, shareBytes / 2 + 1_000_000);
    assertThat(harness.router.deliveredRunIds).containsExactly("0/0");
  }

  @ParameterizedTest
  @EnumSource(names = {"RESULT_CODE_UNAUTHENTICATED", "RESULT_CODE_PERMISSION_DENIED"})
  void deniedDeliveryIsRepeated(ResultCode denial) {
    harness.router.unavailableAnswer = Results.create(denial, "");
    harness.router.unavailablePartitions.add(1);
    startChildren(1, 1, 0);
    harness.advanceMillis(10_000);

    harness.router.unavailablePartitions.clear();
    harness.advanceMillis(10_000);

    assertThat(harness.router.deliveredRunIds).containsExactly("1/0");
  }

  @Test
  void batchWithAnUnavailableDestinationDoesNotDelayDeliveriesToItsOtherDestinations() {
    harness.router.unavailablePartitions.add(1);
    IntStream.range(0, 12).forEach(index -> harness.submit(TestCommands.createStart("p" + index)));
    for (Task task : worker.takeTasksAfter(100)) {
      CommitTask.Builder commit = CommitTask.newBuilder();
      StartChildEntry.Builder first = commit.addEntriesBuilder().getStartChildBuilder();
      first.setRunId("0/" + task.getRunId()).setWorkflow("child");
      for (int index = 1; index < 256; index++) {
        String runId = index % 2 + "/" + task.getRunId() + "-" + index;
        first.addFollowingBuilder().setRunId(runId).setWorkflow("child");
      }
      worker.commit(TestCommands.createCommit(task, commit));
    }

    startChildren(0, 1, 0);
    harness.advanceMillis(50);
    assertThat(harness.router.deliveredRunIds).contains("0/0");

    harness.router.unavailablePartitions.clear();
    harness.advanceMillis(10_000);
    assertThat(harness.router.deliveredRunIds).hasSize(1 + 12 * 256).doesNotHaveDuplicates();
  }

  @ParameterizedTest
  @CsvSource({"8, 4", "16, 2", "30, 1"})
  void largestStuckDeliveriesDoNotDelayReads(int partitionCount, int childCount) {
    assertReadsAreNotDelayed(partitionCount, childCount);
  }

  @Test
  void manyUnavailablePartitionsLeaveRoomInTheReadBudget() {
    assertReadsAreNotDelayed(90, 1);
  }

  @Test
  void largeDeliveryLeavesOnceItsPartitionAnswersBesideManyThatDoNot() {
    storeStuckDeliveries(90, 1);

    harness.router.unavailablePartitions.removeIf(partitionIndex -> partitionIndex % 3 == 0);
    harness.advanceMillis(4_000);

    assertThat(harness.router.deliveredRunIds).hasSize(30).doesNotHaveDuplicates();
  }

  @Test
  void stuckDeliveriesOccupyABoundedHeap() {
    storeStuckDeliveries(90, 1);

    for (int sample = 0; sample < 40; sample++) {
      harness.advanceMillis(100);
      assertThat(harness.router.unansweredBytes)
          .isLessThanOrEqualTo(5 * LeaderHarness.READ_BUDGET_BYTES / 8);
    }
  }

  private void assertReadsAreNotDelayed(int partitionCount, int childCount) {
    storeStuckDeliveries(partitionCount, childCount);
    ReadBudget.Share share = harness.readBudget.getShare(ReadBudget.Purpose.DELIVERY);
    for (int sample = 0; sample < 40; sample++) {
      harness.advanceMillis(100);
      ReadBudget.Reservation reservation = share.createEmptyReservation();
      assertThat(share.hasWaiters()).as("waiters of the read budget").isFalse();
      assertThat(reservation.tryGrowTo(4 << 20)).isTrue();
      reservation.releaseBytes();
    }
  }

  /** The new leadership must read each payload from the store. */
  private void storeStuckDeliveries(int partitionCount, int childCount) {
    for (int partitionIndex = 1; partitionIndex <= partitionCount; partitionIndex++) {
      harness.router.unavailablePartitions.add(partitionIndex);
      startChildren(partitionIndex, childCount, 1_000_000);
    }
    harness.advanceMillis(1_000);
    harness.reelect();
    harness.advanceMillis(10_000);
  }

  /** Starts {@code childCount} runs, and commits the start of one child in each. */
  private void startChildren(int partitionIndex, int childCount, int inputBytes) {
    for (int index = 0; index < childCount; index++) {
      harness.submit(TestCommands.createStart("parent-" + partitionIndex + "/" + index));
    }
    for (Task task : worker.takeTasksAfter(2_000)) {
      CommitTask.Builder commit = CommitTask.newBuilder();
      StartChildEntry.Builder child = commit.addEntriesBuilder().getStartChildBuilder();
      child.setRunId(task.getRunId().substring("parent-".length())).setWorkflow("child");
      child.getInputBuilder().setData(ByteString.copyFrom(new byte[inputBytes]));
      worker.commit(TestCommands.createCommit(task, commit));
    }
  }
}
