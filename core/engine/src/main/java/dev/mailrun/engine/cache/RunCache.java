package dev.mailrun.engine.cache;

import static java.util.Objects.requireNonNull;

import dev.mailrun.engine.context.RunUpgrader;
import dev.mailrun.engine.index.IndexEntries;
import dev.mailrun.engine.index.IndexSchema;
import dev.mailrun.engine.item.InlineLimits;
import dev.mailrun.engine.item.ItemKey;
import dev.mailrun.engine.item.RunItems;
import dev.mailrun.engine.item.WriteBuffer;
import dev.mailrun.engine.record.Run;
import dev.mailrun.engine.store.ArchiveRows;
import dev.mailrun.engine.store.KeyValueReader;
import dev.mailrun.engine.store.WriteBatch;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The write-behind cache of a partition. A dirty run holds a pin until the store shows its record.
 * Unpinned entries are evicted in LRU order above the capacity.
 *
 * <p>A run stays decoded while a command or a task pins it, so a send and its commit share one
 * decoding and one encoding. It is encoded as soon as only the checkpoint waits for it, while its
 * objects are still in the processor's cache.
 */
public final class RunCache {
  /** The heap of an idle entry besides its record and its two copies of the run ID. */
  private static final int IDLE_OVERHEAD_BYTES = 180;

  /** The heap of a dirty entry besides its stored record: its index entries and its growth. */
  private static final int DIRTY_OVERHEAD_BYTES = 1024;

  /**
   * Covers a log entry, and the runs between a send and its commit. Older ones belong to slow steps
   * or queues.
   */
  private static final int MAX_DECODED_RUNS = 512;

  private final KeyValueReader store;
  private final WriteBuffer writeBuffer;
  private final InlineLimits limits;
  private final IndexSchema indexes;
  private final MemoryPrefetcher prefetcher = new MemoryPrefetcher();
  private long capacityBytes;
  private final Map<String, RunHandle> handles = new HashMap<>();
  private List<RunHandle> dirtyHandles = new ArrayList<>();
  private @Nullable List<RunHandle> inFlightHandles;
  private long dirtyBytes;
  private long idleBytes;
  private int idleCount;
  private @Nullable RunHandle oldestIdle;
  private @Nullable RunHandle newestIdle;

  /** The handles of the latest decodings, oldest first. No other handle has a decoded run. */
  private final ArrayDeque<RunHandle> decodedHandles = new ArrayDeque<>();

  private String lastWorkflow = "";
  private RunUpgrader upgrader = RunUpgrader.NONE;
  private long runHorizon;

  public RunCache(
      KeyValueReader store, long capacityBytes, InlineLimits limits, IndexSchema indexes) {
    this.indexes = indexes;
    this.store = store;
    this.writeBuffer = new WriteBuffer(store);
    this.capacityBytes = capacityBytes;
    this.limits = limits;
  }

  public RunHandle pin(String runId) {
    RunHandle handle = handles.get(runId);
    if (handle == null) {
      handle = new RunHandle(this, runId);
      handles.put(runId, handle);
    } else if (handle.pinCount == 0) {
      unlinkIdle(handle);
    }
    handle.pinCount++;
    return handle;
  }

  void unpin(RunHandle handle) {
    checkPinned(handle);
    if (--handle.pinCount > 0) {
      if (handle.isPinnedOnlyByCheckpoint()) {
        handle.encodeRun();
      }
      return;
    }
    if (!handle.isLoaded()) {
      handles.remove(handle.getRunId());
      return;
    }
    handle.onIdle();
    linkIdle(handle);
    evictExcess();
  }

  public void setCapacityBytes(long capacityBytes) {
    this.capacityBytes = capacityBytes;
    evictExcess();
  }

  /** Selects the conversion of each record that is decoded from now on, which is every record. */
  public void setUpgrader(RunUpgrader upgrader) {
    this.upgrader = upgrader;
    decodedHandles.forEach(RunHandle::encodeRun);
  }

  /** Makes the archived runs up to {@code time} absent. */
  public void setRunHorizon(long time) {
    runHorizon = time;
  }

  public KeyValueReader getStore() {
    return store;
  }

  long getRunHorizon() {
    return runHorizon;
  }

  private void evictExcess() {
    while (idleBytes > capacityBytes && oldestIdle != null) {
      handles.remove(oldestIdle.getRunId());
      unlinkIdle(oldestIdle);
    }
  }

  byte @Nullable [] readRecord(byte[] runKey) {
    return ArchiveRows.readRun(store, runKey);
  }

  IndexEntries deriveIndexEntries(@Nullable Run run) {
    return new IndexEntries(indexes, run);
  }

  InlineLimits getInlineLimits() {
    return limits;
  }

  public RunItems openItems(RunHandle handle) {
    return new RunItems(handle.getKey(), writeBuffer);
  }

  public Run decodeRun(RunHandle handle, byte[] encoded) {
    prefetcher.prefetchBytes(encoded);
    addDecodedHandle(handle);
    Run run = Run.decode(handle.getRunId(), encoded, openItems(handle), limits);
    // Runs that share the string compare and hash it without reading it.
    if (!run.record.getWorkflow().equals(lastWorkflow)) {
      lastWorkflow = run.record.getWorkflow();
    }
    run.record.setWorkflow(lastWorkflow);
    upgrader.upgradeRecord(run.record);
    return run;
  }

  public Run createRun(RunHandle handle) {
    addDecodedHandle(handle);
    return Run.createEmpty(handle.getRunId(), openItems(handle), limits);
  }

  private void addDecodedHandle(RunHandle handle) {
    while (!decodedHandles.isEmpty()
        && (decodedHandles.size() == MAX_DECODED_RUNS || !decodedHandles.getFirst().isDecoded())) {
      decodedHandles.removeFirst().encodeRun();
    }
    decodedHandles.add(handle);
  }

  void setPrefetchedItems(Map<ItemKey, byte @Nullable []> values) {
    writeBuffer.setPrefetchedItems(values);
  }

  void addDirty(RunHandle handle) {
    checkPinned(handle);
    handle.pinCount++;
    dirtyHandles.add(handle);
    dirtyBytes += DIRTY_OVERHEAD_BYTES + handle.getEncodedSize();
  }

  public int getPinnedCount() {
    return handles.size() - idleCount;
  }

  public long getDirtyBytes() {
    return dirtyBytes + writeBuffer.getDirtyBytes();
  }

  public void drainWrites(WriteBatch batch) {
    if (inFlightHandles != null) {
      throw new IllegalStateException("drainWrites was called again before onWritesStored");
    }
    for (int index = 0; index < dirtyHandles.size(); index++) {
      prefetcher.prefetchHandles(dirtyHandles, index);
      dirtyHandles.get(index).drainWrites(batch);
    }
    writeBuffer.drainWrites(batch);
    inFlightHandles = dirtyHandles;
    dirtyHandles = new ArrayList<>();
    dirtyBytes = 0;
  }

  public void onWritesStored() {
    List<RunHandle> stored =
        requireNonNull(inFlightHandles, "onWritesStored was called without drainWrites");
    for (int index = 0; index < stored.size(); index++) {
      prefetcher.prefetchHandles(stored, index);
      stored.get(index).onWritesStored();
    }
    inFlightHandles = null;
    writeBuffer.onWritesStored();
  }

  /** Returns the runs whose current state is not visible in the store. */
  public Set<RunHandle> getUnstoredRuns() {
    Set<RunHandle> unstored = new LinkedHashSet<>(dirtyHandles);
    if (inFlightHandles != null) {
      unstored.addAll(inFlightHandles);
    }
    return unstored;
  }

  private static void checkPinned(RunHandle handle) {
    if (handle.pinCount <= 0) {
      throw new IllegalStateException(
          "A run handle of slot " + handle.getSlot() + " is not pinned");
    }
  }

  private void linkIdle(RunHandle handle) {
    handle.older = newestIdle;
    if (newestIdle == null) {
      oldestIdle = handle;
    } else {
      newestIdle.newer = handle;
    }
    newestIdle = handle;
    idleBytes += estimateIdleBytes(handle);
    idleCount++;
  }

  private void unlinkIdle(RunHandle handle) {
    if (handle.older == null) {
      oldestIdle = handle.newer;
    } else {
      handle.older.newer = handle.newer;
    }
    if (handle.newer == null) {
      newestIdle = handle.older;
    } else {
      handle.newer.older = handle.older;
    }
    handle.older = null;
    handle.newer = null;
    idleBytes -= estimateIdleBytes(handle);
    idleCount--;
  }

  private static long estimateIdleBytes(RunHandle handle) {
    return IDLE_OVERHEAD_BYTES + 2L * handle.getKey().length + handle.getEncodedSize();
  }
}
