package dev.mailrun.bench.preload;

import dev.mailrun.engine.store.Table;
import dev.mailrun.engine.store.WriteBatch;
import dev.mailrun.protocol.Slots;
import java.util.function.IntFunction;
import java.util.function.IntPredicate;
import java.util.function.Predicate;
import java.util.stream.IntStream;

/**
 * Numbered runs whose rows can be generated in any order, on any thread.
 *
 * @param slots selects the runs that have rows
 */
record RunSeries(IntFunction<String> runIds, Copier copier, IntPredicate slots) {
  /** Adds the rows that one run has in some tables to a batch. */
  interface Copier {
    void addRows(int runIndex, String runId, Predicate<Table> tables, WriteBatch batch);
  }

  RunSeries(IntFunction<String> runIds, Copier copier) {
    this(runIds, copier, _ -> true);
  }

  RunSeries withSlots(IntPredicate newSlots) {
    return new RunSeries(runIds, copier, newSlots);
  }

  /** Returns the rows of the runs at {@code runIndexes}, as a checkpoint would have them. */
  WriteBatch generateRows(IntStream runIndexes) {
    return generateRows(runIndexes.filter(index -> slots.test(computeSlot(index))), _ -> true);
  }

  /** {@code runIndexes} are of the selected slots. */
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
    return slot -> generateRows(IntStream.of(indexesBySlot[slot]), _ -> true);
  }

  int[][] groupIndexesBySlot(int firstIndex, int endIndex) {
    var runSlots = new short[endIndex - firstIndex];
    IntStream.range(firstIndex, endIndex)
        .parallel()
        .forEach(index -> runSlots[index - firstIndex] = (short) computeSlot(index));
    var runCounts = new int[Slots.COUNT];
    for (short slot : runSlots) {
      runCounts[slot] += slots.test(slot) ? 1 : 0;
    }
    int[][] indexesBySlot = IntStream.of(runCounts).mapToObj(int[]::new).toArray(int[][]::new);
    for (int offset = runSlots.length - 1; offset >= 0; offset--) {
      if (slots.test(runSlots[offset])) {
        indexesBySlot[runSlots[offset]][--runCounts[runSlots[offset]]] = firstIndex + offset;
      }
    }
    return indexesBySlot;
  }

  private int computeSlot(int runIndex) {
    return Slots.computeSlot(runIds.apply(runIndex));
  }
}
