package dev.mailrun.server.partition;

import static java.util.concurrent.TimeUnit.SECONDS;

import dev.mailrun.engine.deadletter.DeadLetterIndex;
import dev.mailrun.engine.store.KeyValueReader;
import dev.mailrun.engine.store.Table;
import dev.mailrun.protocol.SlotRange;
import dev.mailrun.protocol.Slots;
import java.nio.ByteBuffer;
import java.util.List;

/**
 * Gauges that count index entries of the led partitions, off the loop. A scan must stay short, so
 * beyond a partition's share of {@link #MAX_SCANNED_KEYS}, its count is extrapolated from the slots
 * scanned so far. Run IDs are hashed to slots, which makes those a random sample.
 */
public final class IndexGauges {
  private static final long REFRESH_PERIOD_NANOS = SECONDS.toNanos(10);
  private static final int MAX_SCANNED_KEYS = 100_000;

  private record Counts(long runnable, long parked, long deadLetters) {}

  private final Partitions partitions;
  private Counts counts = new Counts(0, 0, 0);

  public IndexGauges(Partitions partitions) {
    this.partitions = partitions;
  }

  public void start() {
    var metrics = partitions.getContext().metrics();
    metrics.addGauge("mailrun.backlog", "Runs that need a worker", () -> counts.runnable());
    metrics.addGauge("mailrun.parked.runs", "Parked runs", () -> counts.parked());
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
                    countEntries(store, Table.RUNNABLE, ranges),
                    countEntries(store, Table.PARKED, ranges),
                    countEntries(store, Table.DEAD_LETTERS, ranges)),
            result -> {
              counts = result;
              scheduleRefresh();
            });
  }

  static long countEntries(KeyValueReader store, Table table, List<SlotRange> ranges) {
    return ranges.stream()
        .mapToLong(
            range ->
                countEntries(store, table, range, Math.ceilDiv(MAX_SCANNED_KEYS, ranges.size())))
        .sum();
  }

  private static long countEntries(
      KeyValueReader store, Table table, SlotRange range, int maxKeyCount) {
    long count = 0;
    int lastSlot = -1;
    try (KeyValueReader.Cursor cursor =
        store.openCursor(table, Slots.encodeKeyPrefix(range.endSlot()))) {
      boolean found = cursor.seek(Slots.encodeKeyPrefix(range.firstSlot()));
      for (int keyCount = 0; found; found = cursor.next(), keyCount++) {
        int slot = ByteBuffer.wrap(cursor.getKey()).getShort();
        if (keyCount >= maxKeyCount && slot != lastSlot) {
          return count * range.size() / (slot - range.firstSlot());
        }
        lastSlot = slot;
        count += table == Table.DEAD_LETTERS ? DeadLetterIndex.countDeadLetters(store, cursor) : 1;
      }
    }
    return count;
  }
}
