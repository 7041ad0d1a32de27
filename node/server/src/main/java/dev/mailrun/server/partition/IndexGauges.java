package dev.mailrun.server.partition;

import static dev.mailrun.server.environment.WorkflowMetrics.OTHER_WORKFLOWS;
import static java.util.concurrent.TimeUnit.SECONDS;

import dev.mailrun.engine.deadletter.DeadLetterIndex;
import dev.mailrun.engine.index.DueIndex;
import dev.mailrun.engine.store.KeyValueReader;
import dev.mailrun.engine.store.Table;
import dev.mailrun.protocol.SlotRange;
import dev.mailrun.protocol.Slots;
import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;

/**
 * Gauges that count index entries of the led partitions, off the loop. A scan must stay short, so
 * beyond a partition's share of {@link #MAX_SCANNED_KEYS}, its count is extrapolated from the slots
 * scanned so far. Run IDs are hashed to slots, which makes those a random sample.
 */
public final class IndexGauges {
  private static final long REFRESH_PERIOD_NANOS = SECONDS.toNanos(10);
  private static final int MAX_SCANNED_KEYS = 100_000;

  private static final int MAX_COUNTED_WORKFLOWS = 256;

  /** The maps have the number of runs by workflow. */
  private record Counts(Map<String, Long> runnable, Map<String, Long> parked, long deadLetters) {}

  private final Partitions partitions;
  private final Predicate<String> hasNoWorker;
  private Counts counts = new Counts(Map.of(), Map.of(), 0);

  public IndexGauges(Partitions partitions, Predicate<String> hasNoWorker) {
    this.hasNoWorker = hasNoWorker;
    this.partitions = partitions;
  }

  public void start() {
    var metrics = partitions.getContext().metrics();
    metrics.addGauge(
        "mailrun.backlog", "Runs that need a worker", () -> sumCounts(counts.runnable()));
    metrics.addGauge("mailrun.parked.runs", "Parked runs", () -> sumCounts(counts.parked()));
    metrics.addGauge("mailrun.dead.letters", "Dead letters", () -> counts.deadLetters());
    scheduleRefresh();
  }

  private void scheduleRefresh() {
    partitions.getContext().loop().schedule(REFRESH_PERIOD_NANOS, this::refresh);
  }

  private void refresh() {
    List<SlotRange> ranges =
        partitions.getLeaderships().stream().map(l -> l.getReplica().getSlots()).toList();
    partitions
        .getContext()
        .scanStore(
            store ->
                new Counts(
                    countByWorkflow(store, Table.RUNNABLE, ranges),
                    countByWorkflow(store, Table.PARKED, ranges),
                    countEntries(store, Table.DEAD_LETTERS, ranges)),
            result -> {
              counts = result;
              partitions
                  .getContext()
                  .metrics()
                  .getWorkflows()
                  .setRunCounts(result.runnable(), result.parked(), hasNoWorker);
              scheduleRefresh();
            });
  }

  static long countEntries(KeyValueReader store, Table table, List<SlotRange> ranges) {
    return sumCounts(countByWorkflow(store, table, ranges));
  }

  private static long sumCounts(Map<String, Long> counts) {
    return counts.values().stream().mapToLong(Long::longValue).sum();
  }

  /** The key of a dead letter has no workflow, so all count as {@code OTHER_WORKFLOWS}. */
  static Map<String, Long> countByWorkflow(
      KeyValueReader store, Table table, List<SlotRange> ranges) {
    Map<String, Long> counts = new HashMap<>();
    for (SlotRange range : ranges) {
      Map<String, Long> sample = new HashMap<>();
      int slotCount =
          sampleRange(store, table, range, Math.ceilDiv(MAX_SCANNED_KEYS, ranges.size()), sample);
      sample.forEach(
          (workflow, count) -> addCount(counts, workflow, count * range.size() / slotCount));
    }
    return counts;
  }

  /**
   * Adds the entries of the first slots of {@code range} to {@code sample}, and returns the number
   * of those slots.
   */
  private static int sampleRange(
      KeyValueReader store,
      Table table,
      SlotRange range,
      int maxKeyCount,
      Map<String, Long> sample) {
    int lastSlot = -1;
    try (KeyValueReader.Cursor cursor =
        store.openCursor(table, Slots.encodeKeyPrefix(range.endSlot()))) {
      boolean found = cursor.seek(Slots.encodeKeyPrefix(range.firstSlot()));
      for (int keyCount = 0; found; found = cursor.next(), keyCount++) {
        byte[] key = cursor.getKey();
        int slot = ByteBuffer.wrap(key).getShort();
        if (keyCount >= maxKeyCount && slot != lastSlot) {
          return slot - range.firstSlot();
        }
        lastSlot = slot;
        if (table == Table.DEAD_LETTERS) {
          addCount(sample, OTHER_WORKFLOWS, DeadLetterIndex.countDeadLetters(store, cursor));
        } else {
          addCount(sample, DueIndex.decodeKey(key).workflow(), 1);
        }
      }
    }
    return range.size();
  }

  private static void addCount(Map<String, Long> counts, String workflow, long count) {
    boolean fits = counts.size() < MAX_COUNTED_WORKFLOWS || counts.containsKey(workflow);
    counts.merge(fits ? workflow : OTHER_WORKFLOWS, count, Long::sum);
  }
}
