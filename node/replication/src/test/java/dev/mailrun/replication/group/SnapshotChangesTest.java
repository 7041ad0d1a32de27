package dev.mailrun.replication.group;

import static org.assertj.core.api.Assertions.assertThat;

import dev.mailrun.engine.store.Table;
import dev.mailrun.engine.store.WriteBatch;
import dev.mailrun.protocol.SlotRange;
import dev.mailrun.protocol.Slots;
import dev.mailrun.replication.ReplicationSettings;
import dev.mailrun.replication.log.Records;
import dev.mailrun.replication.proto.AppliedState;
import dev.mailrun.storage.StoreKeys;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

/** Each slot is a counter. A change names its new value, so a gap or a repetition shows. */
class SnapshotChangesTest {
  private static final SlotRange SLOTS = new SlotRange(0, 64);

  private int abandonedRangeCount;
  private int deferredSlotCount;

  @Test
  void eachSlotGetsItsRowsAndThenExactlyTheLaterChanges() {
    for (long seed = 0; seed < 500; seed++) {
      transferSnapshot(new SplittableRandom(seed));
    }

    assertThat(abandonedRangeCount).isPositive();
    assertThat(deferredSlotCount).isPositive();
  }

  @Test
  void copiedSlotIsDeferredIfOneCheckpointOfItExceedsAChunk() {
    AppliedState state = AppliedState.newBuilder().setSlots(Records.encodeSlots(SLOTS)).build();
    var changes = new SnapshotChanges(ReplicationSettings.TINY, state, 8 << 20);
    changes.beginRange();
    changes.finishRange();
    var checkpoint = new WriteBatch();
    checkpoint.put(Table.RUNS, Slots.encodeKeyPrefix(1), new byte[9 << 20]);

    changes.addCheckpoint(state.toBuilder().setIndex(1).build(), checkpoint);

    List<SlotRange> lastRanges = List.of();
    while (!changes.isComplete()) {
      assertThat(changes.getSizeBytes()).isZero();
      lastRanges = changes.beginRange();
      changes.finishRange();
    }
    assertThat(lastRanges).containsExactly(new SlotRange(1, 2));
  }

  private void transferSnapshot(SplittableRandom random) {
    int[] sender = new int[SLOTS.endSlot()];
    int[] receiver = new int[SLOTS.endSlot()];
    Arrays.fill(receiver, -1);
    AppliedState state = AppliedState.newBuilder().setSlots(Records.encodeSlots(SLOTS)).build();
    var changes = new SnapshotChanges(ReplicationSettings.TINY, state, random.nextInt(8 << 20));
    while (!changes.areAllSlotsCopied()) {
      List<SlotRange> ranges = changes.beginRange();
      while (changes.isCopyingDeferredSlots() && changes.getSizeBytes() > 0) {
        applyChanges(changes.takeChanges(), receiver);
      }
      for (SlotRange range : ranges) {
        System.arraycopy(sender, range.firstSlot(), receiver, range.firstSlot(), range.size());
      }
      deferredSlotCount += changes.isCopyingDeferredSlots() ? ranges.size() : 0;
      for (int count = random.nextInt(20);
          count > 0 && !changes.isCopyingDeferredSlots();
          count--) {
        state = state.toBuilder().setIndex(state.getIndex() + 1).build();
        changes.addCheckpoint(state, incrementCounters(sender, random));
        applyChanges(random.nextBoolean() ? changes.takeChanges() : new WriteBatch(), receiver);
      }
      changes.finishRange();
      SlotRange abandoned = changes.takeAbandonedSlots();
      if (abandoned != null) {
        abandonedRangeCount++;
        Arrays.fill(receiver, abandoned.firstSlot(), abandoned.endSlot(), -1);
      }
    }
    while (!changes.isComplete()) {
      applyChanges(changes.takeChanges(), receiver);
    }

    assertThat(receiver).isEqualTo(sender);
    assertThat(changes.getState()).isEqualTo(state);
    assertThat(changes.getSizeBytes()).isZero();
  }

  private static WriteBatch incrementCounters(int[] counters, SplittableRandom random) {
    var batch = new WriteBatch();
    for (int count = 0; count < 8; count++) {
      int slot = random.nextBoolean() ? 21 : random.nextInt(counters.length);
      byte[] value = ByteBuffer.allocate(2_000).putInt(++counters[slot]).array();
      batch.put(Table.RUNS, Slots.encodeKeyPrefix(slot), value);
    }
    return batch;
  }

  private static void applyChanges(WriteBatch changes, int[] counters) {
    for (WriteBatch.Mutation change : changes.getMutations()) {
      assertThat(ByteBuffer.wrap(change.value()).getInt())
          .isEqualTo(++counters[StoreKeys.decodeSlot(change.key())]);
    }
  }
}
