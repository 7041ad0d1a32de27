package dev.mailrun.engine.cache;

import static dev.mailrun.protocol.RunStatus.RUN_STATUS_UNSPECIFIED;
import static java.util.Objects.requireNonNull;

import dev.mailrun.engine.index.IndexEntries;
import dev.mailrun.engine.item.InlineLimits;
import dev.mailrun.engine.item.ItemKey;
import dev.mailrun.engine.item.RecordCodec;
import dev.mailrun.engine.item.RunKeys;
import dev.mailrun.engine.record.Run;
import dev.mailrun.engine.store.ArchiveRows;
import dev.mailrun.engine.store.RecordCompression;
import dev.mailrun.engine.store.Table;
import dev.mailrun.engine.store.WriteBatch;
import dev.mailrun.protocol.Command;
import dev.mailrun.protocol.FailTask;
import dev.mailrun.protocol.RunStatus;
import dev.mailrun.protocol.Task;
import java.util.IdentityHashMap;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The cache entry of one run ID, whether or not the run exists. It is valid from {@code
 * PartitionEngine.pinRun} to the matching {@link #unpin}. Methods that describe the run read the
 * store synchronously if the handle is not loaded.
 */
public final class RunHandle {
  /** The heap of the handle, its entry in the cache and its index entries. */
  private static final int PINNED_OVERHEAD_BYTES = 512;

  private final RunCache cache;
  private final String runId;
  private final byte[] key;
  private final int slot;
  private boolean loadBegun;
  private boolean loaded;

  /** The record as it was last loaded or encoded, or null if the run did not exist. */
  private byte @Nullable [] encoded;

  /** {@link Run#hasExternalItems} of {@link #encoded}; valid once it has been decoded. */
  private boolean encodedHasExternalItems;

  /** {@link Run#hasUnsealedItems} at the last {@link #encodeRun}; true before the first. */
  private boolean mayHaveUnsealedItems = true;

  /** Whether {@link #run} has changes that {@link #encoded} lacks. */
  private boolean encodingStale;

  /** Absent unless the run is in use; see {@link RunCache}. */
  private @Nullable Run run;

  /** A task that was built from {@link #run} as it is now. */
  private @Nullable Task preparedTask;

  /** The items that the leader has read before proposing a command, by the command's identity. */
  private @Nullable IdentityHashMap<Command, ItemPrefetch> prefetchesByCommand;

  /** The same for the commit of the run's task. */
  private @Nullable ItemPrefetch commitPrefetch;

  /** Includes {@link #estimateHeapBytes} for as long as it is set. */
  private @Nullable AtomicLong sizeAccount;

  private @Nullable IndexEntries indexEntries;

  /** The index entries of the last checkpoint; present exactly while the handle is dirty. */
  private @Nullable IndexEntries storedIndexEntries;

  /** The time of the run's row in ARCHIVED_RUNS, or 0 if it is not archived. */
  private long archiveTime;

  private int drainedCheckpointCount;
  private int storedCheckpointCount;
  private boolean hasDeletedRun;

  int pinCount;
  @Nullable RunHandle older;
  @Nullable RunHandle newer;

  RunHandle(RunCache cache, String runId) {
    this.cache = cache;
    this.runId = runId;
    this.key = RunKeys.encodeRunKey(runId);
    this.slot = RunKeys.decodeSlot(key);
  }

  public String getRunId() {
    return runId;
  }

  public int getSlot() {
    return slot;
  }

  /** Returns the key in {@link Table#RUNS}, which the caller must not modify. */
  public byte[] getKey() {
    return key;
  }

  public boolean isLoaded() {
    return loaded;
  }

  /** Returns true for the one caller that should read the key and call {@link #completeLoad}. */
  public boolean beginLoad() {
    boolean first = !loaded && !loadBegun;
    loadBegun = true;
    return first;
  }

  /** Supplies the result of {@link ArchiveRows#readRun}. A loaded handle ignores it. */
  public void completeLoad(byte @Nullable [] value) {
    if (!loaded) {
      loaded = true;
      if (value != null && ArchiveRows.hasBody(value)) {
        archiveTime = ArchiveRows.getTime(value);
        setEncoded(ArchiveRows.getBody(value));
      } else {
        setEncoded(value == null ? null : RecordCompression.decompressRecord(value));
      }
    }
  }

  private void setEncoded(byte @Nullable [] record) {
    int previousSize = getEncodedSize();
    encoded = record;
    if (sizeAccount != null) {
      sizeAccount.addAndGet((long) getEncodedSize() - previousSize);
    }
  }

  /** Returns the heap of this handle while it is pinned, without the decoded run. */
  public int estimateHeapBytes() {
    return PINNED_OVERHEAD_BYTES + 2 * key.length + getEncodedSize();
  }

  /** Moves {@link #estimateHeapBytes}, and its later changes, to {@code account}. */
  public void setSizeAccount(@Nullable AtomicLong account) {
    if (sizeAccount != null) {
      sizeAccount.addAndGet(-estimateHeapBytes());
    }
    sizeAccount = account;
    if (account != null) {
      account.addAndGet(estimateHeapBytes());
    }
  }

  /** Returns whether the run is loaded and archived. It does not decode it. */
  public boolean isArchived() {
    dropIfExpired();
    return archiveTime != 0;
  }

  /** The store drops the rows by their time, so this changes nothing that must be written. */
  private void dropIfExpired() {
    if (archiveTime != 0 && archiveTime <= cache.getRunHorizon()) {
      archiveTime = 0;
      run = null;
      setEncoded(null);
      encodingStale = false;
      indexEntries = null;
      hasDeletedRun = true;
    }
  }

  public void unpin() {
    cache.unpin(this);
  }

  public boolean exists() {
    return getStatus() != RUN_STATUS_UNSPECIFIED;
  }

  public boolean isClosed() {
    return getIndexEntries().isClosed();
  }

  /** Returns the status, which is unspecified if the run does not exist. */
  public RunStatus getStatus() {
    return getIndexEntries().getStatus();
  }

  /** Returns the workflow, which is empty if the run does not exist. */
  public String getWorkflow() {
    return getIndexEntries().getWorkflow();
  }

  /** Returns the time of the run's entry in a due index, or {@link Long#MAX_VALUE}. */
  public long getDueTime(Table index) {
    return getIndexEntries().getDueTime(index);
  }

  /** Returns the deadline of the open wait, or {@link Long#MAX_VALUE}. TIMERS may be due sooner. */
  public long getDeadline() {
    Run decoded = getRun();
    return decoded == null ? Long.MAX_VALUE : decoded.getDeadline();
  }

  /**
   * Returns a typical size of what an operation on this run loads: its input, its result, and a few
   * history entries of average size.
   */
  long estimateItemBytes() {
    Run decoded = getRun();
    if (decoded == null) {
      return 0;
    }
    long historyBytes = decoded.record.getHistoryBytes() + decoded.record.getReadBytes();
    return historyBytes / Math.max(1, decoded.history.getLength() / 2)
        + decoded.record.getInput().getSize()
        + decoded.record.getResult().getSize();
  }

  /**
   * Returns the size of {@code maxEventCount} unread events of average size, or of all. It may
   * return 0 if the record holds them.
   */
  public long estimateUnreadBytes(int maxEventCount) {
    Run decoded = mayHaveUnsealedItems() ? getRun() : null;
    if (decoded == null || decoded.record.getUnreadCount() == 0) {
      return 0;
    }
    long unreadCount = decoded.record.getUnreadCount();
    return decoded.record.getUnreadBytes() / unreadCount * Math.min(unreadCount, maxEventCount);
  }

  /** Returns false if {@link Run#hasUnsealedItems} is known to be false without decoding. */
  public boolean mayHaveUnsealedItems() {
    return run != null || mayHaveUnsealedItems;
  }

  public InlineLimits getInlineLimits() {
    return cache.getInlineLimits();
  }

  /** Returns whether the run's next task or its dead letters wait for purges. */
  public boolean hasReadSearch() {
    Run current = getRun();
    return current != null && current.record.hasReadSearch();
  }

  /** Returns whether a task has failed since the run last suspended, also if it was resumed. */
  public boolean hasTaskFailure() {
    Run decoded = getRun();
    return decoded != null
        && (decoded.record.getTaskFailureCount() > 0 || decoded.record.getRunnableSince() != 0);
  }

  /** Returns the builds whose workers were lost with the run, or none unless it is parked. */
  public Set<String> getCrashedBuildIdsIfParked() {
    Run decoded = getRun();
    return decoded != null && decoded.record.getParked()
        ? Set.copyOf(decoded.record.getCrashedBuildIdsList())
        : Set.of();
  }

  /** Returns the least {@code WorkerHello.protocol_version} that can execute the run. */
  public int getMinWorkerProtocolVersion() {
    Run decoded = getRun();
    return decoded == null ? 0 : decoded.record.getMinWorkerProtocolVersion();
  }

  /** Returns a failure without a cause, for a task at the current position of an existing run. */
  public FailTask.Builder createTaskFailure() {
    Run decoded = requireNonNull(getRun());
    return FailTask.newBuilder()
        .setInstanceId(decoded.record.getInstanceId())
        .setGeneration(decoded.getTaskGeneration())
        .setPosition(decoded.history.getLength());
  }

  public IndexEntries getIndexEntries() {
    dropIfExpired();
    if (indexEntries == null) {
      indexEntries = cache.deriveIndexEntries(getRun());
    }
    return indexEntries;
  }

  public @Nullable Run getRun() {
    if (!loaded) {
      completeLoad(cache.readRecord(key));
    }
    dropIfExpired();
    if (run == null && encoded != null) {
      run = cache.decodeRun(this, encoded);
      encodedHasExternalItems = run.hasExternalItems();
    }
    return run;
  }

  /**
   * Records that the run was modified, created, or deleted if {@code updatedRun} is null. The
   * caller has called {@link #getIndexEntries} before the modification.
   */
  public void update(@Nullable Run updatedRun) {
    if (storedIndexEntries == null) {
      storedIndexEntries = requireNonNull(indexEntries);

      cache.addDirty(this);
    }
    run = updatedRun;
    preparedTask = null;
    encodingStale = updatedRun != null;
    if (updatedRun == null) {
      setEncoded(null);
      hasDeletedRun = true;
    }
    indexEntries = cache.deriveIndexEntries(updatedRun);
    // A reset numbers the block groups that it deletes again, as a later run with this ID would.
    hasDeletedRun |= updatedRun != null && updatedRun.getResetCount() > 0;
    archiveTime = indexEntries.getArchiveTime();
  }

  /** Adds the changes of a dirty handle to {@code batch}, which makes it clean. */
  void drainWrites(WriteBatch batch) {
    IndexEntries stored = requireNonNull(storedIndexEntries);
    getIndexEntries().writeChanges(stored, key, batch);
    encodeRun();
    if (encoded != null && archiveTime != 0) {
      batch.put(Table.ARCHIVED_RUNS, key, ArchiveRows.encodeValue(archiveTime, encoded));
    } else if (stored.getArchiveTime() != 0) {
      batch.put(Table.ARCHIVED_RUNS, key, ArchiveRows.encodeTombstone(stored.getArchiveTime()));
    }
    if (encoded != null && archiveTime == 0) {
      batch.put(Table.RUNS, key, encoded);
    } else if (encoded == null || stored.hasMutableRecord()) {
      batch.delete(Table.RUNS, key);
    }
    storedIndexEntries = null;
    indexEntries = null;
    drainedCheckpointCount++;
  }

  /** Replaces the decoded run by its record. */
  void encodeRun() {
    if (run == null) {
      return;
    }
    updateEncoding();
    mayHaveUnsealedItems = run.hasUnsealedItems();
    run = null;
    preparedTask = null;
  }

  /** Encodes the changes of the decoded run, so that dropping it later takes no time. */
  public void updateEncoding() {
    if (run != null && encodingStale) {
      setEncoded(run.encode());
      encodedHasExternalItems = run.hasExternalItems();
      encodingStale = false;
    }
  }

  /** Keeps a task of the decoded run until that changes or is dropped. */
  public void setPreparedTask(@Nullable Task task) {
    preparedTask = task;
  }

  /** Returns the prepared task if its history starts at {@code firstPosition}. */
  public @Nullable Task findPreparedTask(int firstPosition) {
    return preparedTask != null && preparedTask.getFirstPosition() == firstPosition
        ? preparedTask
        : null;
  }

  /** The caller keeps the run pinned from the creation of {@code prefetch} until it sets null. */
  public void setCompletedPrefetch(Command command, @Nullable ItemPrefetch prefetch) {
    if (prefetchesByCommand == null) {
      prefetchesByCommand = new IdentityHashMap<>(1);
    }
    prefetchesByCommand.compute(command, (key, previous) -> prefetch);
    if (prefetchesByCommand.isEmpty()) {
      prefetchesByCommand = null;
    }
  }

  /** Like {@link #setCompletedPrefetch}, for a commit. */
  public void setCommitPrefetch(@Nullable ItemPrefetch prefetch) {
    commitPrefetch = prefetch;
  }

  /** Returns the items that have already been read for {@code command}, or null. */
  public @Nullable ItemPrefetch findCompletedPrefetch(Command command) {
    if (command.hasCommit()) {
      return commitPrefetch;
    }
    return prefetchesByCommand == null ? null : prefetchesByCommand.get(command);
  }

  boolean isDecoded() {
    return run != null;
  }

  /** Returns whether the caller's pin alone keeps the record in memory. */
  public boolean hasOnePin() {
    return pinCount == 1;
  }

  boolean isPinnedOnlyByCheckpoint() {
    return pinCount == 1 && storedIndexEntries != null;
  }

  /** Releases the pin that the handle took when it became dirty. */
  void onWritesStored() {
    storedCheckpointCount++;
    unpin();
  }

  boolean hasUnstoredChanges() {
    return storedIndexEntries != null || drainedCheckpointCount != storedCheckpointCount;
  }

  int getStoredCheckpointCount() {
    return storedCheckpointCount;
  }

  /** Returns null if every external item is newer than the last encoding, and thus buffered. */
  public @Nullable ItemPrefetch createPrefetch(Consumer<Run> operation) {
    if (getRun() == null || encoded == null || !encodedHasExternalItems) {
      return null;
    }
    updateEncoding();
    return new ItemPrefetch(this, encoded, operation);
  }

  /** Returns a prefetch on the current state, or null if no event or entry ever left the record. */
  public @Nullable ItemPrefetch createSpilledPrefetch(Consumer<Run> operation) {
    Run current = getRun();
    return current != null && current.hasSpilledItems()
        ? new ItemPrefetch(this, current.encode(), operation)
        : null;
  }

  void setPrefetchedItems(Map<ItemKey, byte @Nullable []> values) {
    cache.setPrefetchedItems(values);
  }

  void onIdle() {
    encodeRun();
    indexEntries = null;
  }

  public boolean hasSealedFormat() {
    return encoded != null && RecordCodec.hasSealedFormat(encoded);
  }

  /** Returns whether the store may hold items of a deleted run with this ID. */
  boolean hasDeletedRun() {
    return hasDeletedRun;
  }

  /** Reads one value of each object that the handle refers to, and returns their sum. */
  long touchObjects() {
    return (long) getEncodedSize()
        + key.length
        + runId.length()
        + (indexEntries == null ? 0 : indexEntries.touchObjects())
        + (storedIndexEntries == null ? 0 : storedIndexEntries.touchObjects());
  }

  public int getEncodedSize() {
    return encoded == null ? 0 : encoded.length;
  }
}
