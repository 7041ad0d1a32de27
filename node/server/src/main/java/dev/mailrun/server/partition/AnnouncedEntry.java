package dev.mailrun.server.partition;

import dev.mailrun.engine.cache.ItemPrefetch;
import dev.mailrun.engine.cache.RunHandle;
import dev.mailrun.protocol.CommandBatch;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * A log entry between its append and its application. It waits for the records of its runs, and
 * then loads their items off the loop, while the entry is being replicated.
 *
 * <p>An entry never waits for the read budget, which later entries may hold. A command whose items
 * do not fit reads them when it is applied, one command at a time.
 */
final class AnnouncedEntry {
  final long index;

  /** The fields of the entry other than its commands. */
  final CommandBatch header;

  final PinnedCommands commands;

  private final RunLoader loader;

  private final @Nullable ItemRead[] itemReads;
  private final ReadBudget.Share budget;
  private boolean loaded;
  private boolean discarded;

  AnnouncedEntry(
      long index,
      CommandBatch header,
      PinnedCommands commands,
      RunLoader loader,
      ReadBudget readBudget) {
    this.index = index;
    this.header = header;
    this.commands = commands;

    this.loader = loader;
    itemReads = new ItemRead[commands.getCount()];
    budget = readBudget.getShare(ReadBudget.Purpose.COMMAND);
  }

  void startLoading() {
    boolean recordsLoaded = true;
    for (int position : commands.listReadingPositions()) {
      recordsLoaded = recordsLoaded && commands.getRun(position).isLoaded();
    }
    if (recordsLoaded) {
      loadItems();
    } else {
      loader.afterLoads(commands, this::loadItems);
    }
  }

  private void loadItems() {
    if (discarded) {
      return;
    }
    Map<RunHandle, ItemRead> readsByRun = new HashMap<>();
    for (int position : commands.listReadingPositions()) {
      ItemPrefetch prefetch = commands.createPrefetch(position);
      if (prefetch != null) {
        ItemRead read = readsByRun.get(commands.getRun(position));
        if (read == null || !read.prefetch.tryMerge(prefetch)) {
          read = new ItemRead(prefetch, budget.createEmptyReservation());
          readsByRun.put(commands.getRun(position), read);
          loader.prefetchItems(read);
        }
        itemReads[position] = read;
      }
    }
    loaded = readsByRun.isEmpty();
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

  @Nullable ItemPrefetch getItemPrefetch(int position) {
    ItemRead read = itemReads[position];
    return read == null
        ? commands.getRun(position).findCompletedPrefetch(commands.getCommand(position))
        : read.prefetch;
  }

  /** Unpins the runs of an entry that will not be applied. */
  void discard() {
    discarded = true;
    if (loaded) {
      releaseItems();
    }
    commands.unpinRuns();
  }
}
