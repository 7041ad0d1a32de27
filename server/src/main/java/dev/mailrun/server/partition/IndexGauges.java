package dev.mailrun.server.partition;

import static java.util.concurrent.TimeUnit.SECONDS;

import dev.mailrun.engine.DeadLetterIndex;
import dev.mailrun.engine.store.KeyValueReader;
import dev.mailrun.engine.store.Table;
import dev.mailrun.protocol.SlotRange;
import dev.mailrun.protocol.Slots;
import java.util.List;

/** Gauges that count index entries of the led partitions, off the loop and up to a limit. */
public final class IndexGauges {
  private static final long REFRESH_PERIOD_NANOS = SECONDS.toNanos(10);
  private static final int MAX_COUNT = 100_000;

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

  private static long countEntries(KeyValueReader store, Table table, List<SlotRange> ranges) {
    long count = 0;
    for (SlotRange range : ranges) {
      try (KeyValueReader.Cursor cursor =
          store.openCursor(table, Slots.encodeKeyPrefix(range.endSlot()))) {
        boolean found = cursor.seek(Slots.encodeKeyPrefix(range.firstSlot()));
        for (; found && count < MAX_COUNT; found = cursor.next()) {
          count +=
              table == Table.DEAD_LETTERS ? DeadLetterIndex.countDeadLetters(store, cursor) : 1;
        }
      }
    }
    return count;
  }
}
