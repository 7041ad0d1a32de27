package dev.mailrun.server.partition;

import dev.mailrun.engine.ItemPrefetch;
import dev.mailrun.engine.PartitionEngine;
import dev.mailrun.engine.RunHandle;
import dev.mailrun.protocol.CommandBatch;
import org.jspecify.annotations.Nullable;

/**
 * A log entry between its append and its application. It pins the runs of its commands, and loads
 * their records and then their items off the loop, while the entry is being replicated.
 *
 * <p>An entry never waits for the read budget, which later entries may hold. A command whose items
 * do not fit reads them when it is applied, one command at a time.
 */
final class AnnouncedEntry {
  final long index;
  final CommandBatch batch;
  private final PartitionEngine engine;
  private final RunLoader loader;
  private final RunHandle[] runs;
  private final @Nullable ItemRead[] itemReads;
  private final ReadBudget.Share budget;
  private boolean loaded;
  private boolean discarded;

  AnnouncedEntry(
      long index,
      CommandBatch batch,
      PartitionEngine engine,
      RunLoader loader,
      ReadBudget readBudget) {
    this.index = index;
    this.batch = batch;
    this.engine = engine;
    this.loader = loader;
    runs = new RunHandle[batch.getCommandsCount()];
    itemReads = new ItemRead[runs.length];
    budget = readBudget.getShare(ReadBudget.Purpose.COMMAND);
  }

  void startLoading() {
    boolean recordsLoaded = true;
    for (int position = 0; position < runs.length; position++) {
      runs[position] = engine.pinRun(batch.getCommands(position).getRunId());
      loader.prefetch(runs[position]);
      recordsLoaded &= runs[position].isLoaded();
    }
    if (recordsLoaded) {
      loadItems();
    } else {
      loader.afterLoads(this::loadItems);
    }
  }

  private void loadItems() {
    if (discarded) {
      return;
    }
    loaded = true;
    for (int position = 0; position < runs.length; position++) {
      ItemPrefetch prefetch =
          engine.createCommandPrefetch(runs[position], batch.getCommands(position));
      if (prefetch != null) {
        var read = new ItemRead(prefetch, budget.createEmptyReservation());
        itemReads[position] = read;
        loader.prefetchItems(read);
        loaded = false;
      }
    }
    if (!loaded) {
      loader.afterLoads(this::onItemsLoaded);
    }
  }

  private void onItemsLoaded() {
    loaded = true;
    if (discarded) {
      releaseItems();
    }
  }

  /** Returns the items' bytes to the budget, once the entry has been applied. */
  void releaseItems() {
    for (ItemRead read : itemReads) {
      if (read != null) {
        read.reservation.releaseBytes();
      }
    }
  }

  boolean isLoaded() {
    return loaded;
  }

  /** Returns the run of the command at {@code position}, which the caller unpins once applied. */
  RunHandle getRun(int position) {
    return runs[position];
  }

  @Nullable ItemPrefetch getItemPrefetch(int position) {
    ItemRead read = itemReads[position];
    return read == null ? null : read.prefetch;
  }

  /** Unpins the runs of an entry that will not be applied. */
  void discard() {
    discarded = true;
    if (loaded) {
      releaseItems();
    }
    for (RunHandle run : runs) {
      run.unpin();
    }
  }
}
