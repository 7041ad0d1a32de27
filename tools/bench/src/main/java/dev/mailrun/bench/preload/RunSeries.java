package dev.mailrun.bench.preload;

import dev.mailrun.engine.store.Table;
import dev.mailrun.engine.store.WriteBatch;
import dev.mailrun.protocol.Slots;
import java.util.function.IntFunction;
import java.util.function.Predicate;
import java.util.stream.IntStream;

/** Numbered runs whose rows can be generated in any order, on any thread. */
record RunSeries(IntFunction<String> runIds, Copier copier) {
  /** Adds the rows that one run has in some tables to a batch. */
  interface Copier {
    void addRows(int runIndex, String runId, Predicate<Table> tables, WriteBatch batch);
  }

  /** Returns the rows of the runs at {@code runIndexes}, as a checkpoint would have them. */
  WriteBatch generateRows(IntStream runIndexes) {
    return generateRows(runIndexes, _ -> true);
  }

  WriteBatch generateRows(IntStream runIndexes, Predicate<Table> tables) {
    var batch = new WriteBatch();
    runIndexes.forEach(index -> copier.addRows(index, runIds.apply(index), tables, batch));
    batch.allowCompression();
    batch.compressRecords();
    return batch;
  }

  /** Returns a function from a slot to the rows of its runs in a range of indexes. */
  IntFunction<WriteBatch> groupBySlot(int firstIndex, int endIndex) {
    int[][] indexesBySlot = groupIndexesBySlot(firstIndex, endIndex);
    return slot -> generateRows(IntStream.of(indexesBySlot[slot]));
  }

  int[][] groupIndexesBySlot(int firstIndex, int endIndex) {
    var slots = new short[endIndex - firstIndex];
    IntStream.range(firstIndex, endIndex)
        .parallel()
        .forEach(
            index -> slots[index - firstIndex] = (short) Slots.computeSlot(runIds.apply(index)));
    var runCounts = new int[Slots.COUNT];
    for (short slot : slots) {
      runCounts[slot]++;
    }
    int[][] indexesBySlot = IntStream.of(runCounts).mapToObj(int[]::new).toArray(int[][]::new);
    for (int offset = slots.length - 1; offset >= 0; offset--) {
      indexesBySlot[slots[offset]][--runCounts[slots[offset]]] = firstIndex + offset;
    }
    return indexesBySlot;
  }
}
