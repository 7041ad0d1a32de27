package dev.mailrun.engine;

import static dev.mailrun.engine.Commands.createWait;
import static dev.mailrun.protocol.ResultCode.RESULT_CODE_ACCEPTED;
import static dev.mailrun.protocol.ResultCode.RESULT_CODE_SLOT_MOVED;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.mailrun.engine.cache.RunHandle;
import dev.mailrun.engine.format.RunRecord;
import dev.mailrun.engine.index.DueIndex;
import dev.mailrun.engine.item.InlineLimits;
import dev.mailrun.engine.item.RunKeys;
import dev.mailrun.engine.store.Table;
import dev.mailrun.protocol.CommandBatch;
import dev.mailrun.protocol.PermitBounds;
import dev.mailrun.protocol.Query;
import dev.mailrun.protocol.SlotRange;
import dev.mailrun.protocol.Slots;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class PartitionEngineTest {
  private final TestPartition partition = new TestPartition(InlineLimits.DEFAULT);

  @Test
  void prefetchedRecordAvoidsASynchronousRead() {
    partition.startRun("a");
    partition.restart(SlotRange.ALL);
    RunHandle handle = partition.engine.pinRun("a");

    assertThat(List.of(handle.beginLoad(), handle.beginLoad())).containsExactly(true, false);
    handle.completeLoad(partition.store.get(Table.RUNS, handle.getKey()));
    partition.store.readCount = 0;

    assertThat(partition.getRun("a").send("a", "r1").getCode()).isEqualTo(RESULT_CODE_ACCEPTED);
    assertThat(partition.store.readCount).isZero();
  }

  @Test
  void latePrefetchDoesNotOverwriteNewerState() {
    RunHandle handle = partition.engine.pinRun("a");
    handle.beginLoad();
    partition.startRun("a");
    partition.writeCheckpoint();

    handle.completeLoad(null);

    assertThat(handle.exists()).isTrue();
  }

  @Test
  void onlyStoredAndUnpinnedRunsAreEvicted() {
    partition.engine.setCacheBytes(0);
    partition.startRun("stored");
    partition.startRun("pinned");
    partition.engine.pinRun("pinned");
    partition.writeCheckpoint();
    partition.startRun("in-flight");
    partition.beginCheckpoint();
    partition.startRun("dirty");

    assertThat(Stream.of("stored", "pinned", "in-flight", "dirty").filter(this::isLoaded))
        .containsExactly("pinned", "in-flight", "dirty");
  }

  @Test
  void leastRecentlyUsedRunsAreEvictedFirst() {
    IntStream.range(0, 100).forEach(index -> partition.startRun("run-" + index));
    partition.writeCheckpoint();
    partition.getRun("run-0").describe();

    partition.engine.setCacheBytes(2000);

    assertThat(Stream.of("run-0", "run-1", "run-50", "run-99").filter(this::isLoaded))
        .containsExactly("run-0", "run-99");
  }

  @Test
  void newLeaderLearnsTheEntriesThatTheStoreLacks() {
    partition.startRun("stored");
    partition.writeCheckpoint();
    partition.startRun("in-flight").openWait(createWait("a").setTimeoutMs(10));
    partition.beginCheckpoint();
    partition.startRun("dirty");
    partition.notifications.clear();

    partition.engine.forEachUnstoredEntry(partition::recordNotification);

    assertThat(partition.notifications)
        .containsExactlyInAnyOrder(
            new TestPartition.Notification(Table.TIMERS, "in-flight", partition.now + 10),
            new TestPartition.Notification(Table.RUNNABLE, "dirty", partition.now));
  }

  @Test
  void halfOfASplitInheritsTimeAndPolicyAndRedirectsOtherSlots() {
    partition.setPolicy(PartitionEngine.DEFAULT_POLICY.toBuilder().setRunQuotaBytes(777));
    TestRun kept = partition.startRun("kept");
    TestRun moved = partition.startRun("moved");
    int slot = Slots.computeSlot("kept");

    partition.restart(new SlotRange(slot, slot + 1));

    assertThat(partition.engine.getLogTime()).isEqualTo(partition.now);
    assertThat(partition.engine.getPolicy().getRunQuotaBytes()).isEqualTo(777);
    assertThat(kept.send("a", "r1").getCode()).isEqualTo(RESULT_CODE_ACCEPTED);
    assertThat(moved.send("a", "r1").getCode()).isEqualTo(RESULT_CODE_SLOT_MOVED);
    assertThat(moved.query(Query.newBuilder()).getCode()).isEqualTo(RESULT_CODE_SLOT_MOVED);
  }

  @Test
  void unsupportedVersionsAreFatal() {
    assertThatThrownBy(
            () ->
                partition.setPolicy(
                    PartitionEngine.DEFAULT_POLICY.toBuilder().setStateMachineVersion(99)))
        .hasMessageContaining("state machine version 99");

    RunHandle handle = partition.engine.pinRun("a");
    handle.completeLoad(RunRecord.newBuilder().setFormatVersion(4).build().toByteArray());
    assertThatThrownBy(handle::exists).hasMessageContaining("format 4");
  }

  @Test
  void dueKeysSortByTimeWithinAPrefix() {
    byte[] runKey = RunKeys.encodeRunKey("é/1");
    int slot = Slots.computeSlot("é/1");
    byte[] key = DueIndex.encodeKey(runKey, "shipment", 256);

    assertThat(DueIndex.decodeKey(key)).isEqualTo(new DueIndex.Entry(slot, "shipment", 256, "é/1"));
    assertThat(key)
        .startsWith(
            Arrays.copyOf(
                DueIndex.encodeSeekKey(slot, "shipment", 0), 2 + 2 + "shipment".length()));
    assertThat(
            List.of(
                DueIndex.encodeKey(runKey, "shipment", 255),
                DueIndex.encodeSeekKey(slot, "shipment", 256),
                key,
                DueIndex.encodeSeekKey(slot, "shipment", 257)))
        .isSortedAccordingTo(Arrays::compareUnsigned);
  }

  private boolean isLoaded(String runId) {
    return partition.callPinned(runId, RunHandle::isLoaded);
  }

  @Test
  void upperHalfOfASplitInheritsThePermitBounds() {
    PermitBounds bounds = PermitBounds.newBuilder().setValidityNanos(1).build();
    partition.engine.beginBatch(
        CommandBatch.newBuilder()
            .setEarliest(partition.now)
            .setLatest(partition.now)
            .setPermitBounds(bounds)
            .build());
    partition.beginBatch();

    partition.restart(new SlotRange(Slots.COUNT / 2, Slots.COUNT));

    assertThat(partition.engine.getPermitBounds()).isEqualTo(bounds);
  }
}
