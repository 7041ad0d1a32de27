package dev.mailrun.server.partition;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import dev.mailrun.engine.index.DueIndex;
import dev.mailrun.engine.store.Table;
import dev.mailrun.engine.store.WriteBatch;
import dev.mailrun.protocol.SlotRange;
import dev.mailrun.protocol.Slots;
import dev.mailrun.storage.MemoryStateStore;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class IndexGaugesTest {
  @ParameterizedTest
  @CsvSource({"1000, 0", "300000, 1"})
  void backlogIsCountedOrExtrapolated(long runCount, int tolerancePercent) {
    var batch = new WriteBatch();
    for (int index = 0; index < runCount; index++) {
      int slot = Slots.computeSlot("run-" + index);
      batch.put(Table.RUNNABLE, DueIndex.encodeSeekKey(slot, "workflow", index), new byte[0]);
    }
    var store = new MemoryStateStore();
    store.write(batch);
    var ranges = List.of(new SlotRange(0, 4_000), new SlotRange(4_000, Slots.COUNT));

    assertThat(IndexGauges.countEntries(store, Table.RUNNABLE, ranges))
        .isCloseTo(runCount, withinPercentage(tolerancePercent));
  }
}
