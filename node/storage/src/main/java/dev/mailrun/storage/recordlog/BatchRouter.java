package dev.mailrun.storage.recordlog;

import dev.mailrun.engine.store.KeyValueReader;
import dev.mailrun.engine.store.Table;
import dev.mailrun.engine.store.WriteBatch;
import dev.mailrun.engine.store.WriteBatch.Mutation;
import dev.mailrun.protocol.Slots;
import dev.mailrun.storage.StateStore;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Divides the mutations of one batch between the record log and the ordered store. Every row is in
 * exactly one of the two.
 */
final class BatchRouter {
  /** Bounds the entries that a cursor sorts, and the duration of a rebuild of a shard's table. */
  private static final int MAX_SHARD_ENTRY_BYTES = 1 << 20;

  /**
   * Items are admitted below this fraction of the log's limits. It is below the threshold at which
   * the cleaner evicts them, so that only further runs cause an item to be written twice.
   */
  private static final double ITEM_THRESHOLD = 0.85;

  /**
   * The lookups of a batch in the ordered store that may read the disk. They fill its cache of
   * filters, without which every new key would need a deletion there.
   */
  private static final int MAX_BLOCKING_LOOKUPS = 2;

  /** The state of one log key after the mutations so far. */
  private static final class Change {
    final byte[] key;
    final int slot;
    final @Nullable RecordEntry previous;

    /** The last mutation of the record, with {@link #key}. */
    Mutation mutation;

    long listingKey;
    long dueKey;
    boolean changesRetention;
    boolean addsListing;
    boolean deletesListing;

    Change(Mutation mutation, @Nullable RecordEntry previous) {
      this.key = mutation.key();
      this.slot = LogKeys.decodeShard(key) % Slots.COUNT;
      this.mutation = mutation;
      this.previous = previous;
      listingKey = previous == null ? IndexKeyCodec.NONE : previous.listingKey();
      dueKey = previous == null ? IndexKeyCodec.NONE : previous.dueKey();
    }

    long getPackedKey(Table table) {
      return table == Table.LISTING ? listingKey : dueKey;
    }

    void setPackedKey(Table table, long packedKey) {
      if (table == Table.LISTING) {
        listingKey = packedKey;
      } else {
        dueKey = packedKey;
      }
    }
  }

  private final RecordLog log;
  private final StateStore ordered;
  private final KeyValueReader store;
  private final RecordLogSettings settings;
  private int blockingLookupCount;
  private boolean isBatchFromScan;
  private RecordStream runStream = RecordStream.LED_RUNS;
  private final Map<ByteBuffer, Change> changesByKey = new LinkedHashMap<>();

  /** {@code store} reads both, for the rare mutation that needs the stored record. */
  BatchRouter(RecordLog log, StateStore ordered, KeyValueReader store, RecordLogSettings settings) {
    this.log = log;
    this.ordered = ordered;
    this.store = store;
    this.settings = settings;
  }

  void routeBatch(WriteBatch batch) {
    blockingLookupCount = 0;
    isBatchFromScan = batch.isFromScan();
    runStream =
        isBatchFromScan || batch.isFromLeader()
            ? RecordStream.FOLLOWED_RUNS
            : RecordStream.LED_RUNS;
    List<Mutation> recordMutations = new ArrayList<>();
    List<Mutation> otherMutations = new ArrayList<>();
    for (Mutation mutation : batch.getMutations()) {
      byte[] logKey = LogKeys.encodeKey(mutation.table(), mutation.key());
      if (logKey != null) {
        recordMutations.add(mutation.withKey(logKey));
      } else {
        otherMutations.add(mutation);
      }
    }
    log.index.forEachPrefetched(recordMutations, Mutation::key, this::changeRecord);
    for (Mutation mutation : otherMutations) {
      if (!tryChangeIndexRow(mutation)) {
        log.getOrderedBatch().add(mutation);
      }
    }
    // Backups and refills read ranges of slots, whose records are then adjacent.
    List<Change> changes = new ArrayList<>(changesByKey.values());
    changes.sort(Comparator.comparingInt(change -> change.slot));
    changes.forEach(this::storeRecord);
    changesByKey.clear();
  }

  /** The key of {@code mutation} is a log key. */
  private void changeRecord(Mutation mutation) {
    byte[] key = mutation.key();
    Change change =
        changesByKey.computeIfAbsent(
            ByteBuffer.wrap(key), _ -> new Change(mutation, log.index.findEntry(key)));
    change.mutation = mutation;
  }

  /** Applies {@code mutation} to the entry of its run, or returns false. */
  private boolean tryChangeIndexRow(Mutation mutation) {
    Table table = mutation.table();
    byte[] runKey = IndexKeyCodec.findRunKey(table, mutation.key());
    if (runKey == null || LogKeys.encodeKey(Table.RUNS, runKey) == null) {
      return false;
    }
    byte[] value = mutation.value();
    Change change = changesByKey.get(ByteBuffer.wrap(runKey));
    if (change == null) {
      return value == null && tryDeleteRowOfUnchangedRun(mutation, runKey);
    }
    change.changesRetention |= table == Table.RETENTION;
    change.addsListing |= table == Table.LISTING && value != null;
    change.deletesListing |= table == Table.LISTING && value == null;
    if (value == null) {
      return tryDeleteRow(change, mutation);
    }
    if (change.getPackedKey(table) != IndexKeyCodec.NONE) {
      return false;
    }
    change.setPackedKey(
        table, log.keyCodec.packRow(table, mutation.key(), value, runKey, log.getOrderedBatch()));
    return change.getPackedKey(table) != IndexKeyCodec.NONE;
  }

  private boolean tryDeleteRow(Change change, Mutation deletion) {
    long packedKey = change.getPackedKey(deletion.table());
    boolean hasRow =
        IndexKeyCodec.isKeyOf(deletion.table(), packedKey)
            && Arrays.equals(log.keyCodec.unpackKey(packedKey, change.key), deletion.key());
    if (hasRow) {
      change.setPackedKey(deletion.table(), IndexKeyCodec.NONE);
    }
    return hasRow;
  }

  private boolean tryDeleteRowOfUnchangedRun(Mutation deletion, byte[] runKey) {
    var change = new Change(new Mutation(Table.RUNS, runKey, null), log.index.findEntry(runKey));
    boolean hasRow = tryDeleteRow(change, deletion);
    if (hasRow) {
      change.mutation = new Mutation(Table.RUNS, runKey, store.get(Table.RUNS, runKey));
      changesByKey.put(ByteBuffer.wrap(runKey), change);
    }
    return hasRow;
  }

  private void storeRecord(Change change) {
    WriteBatch orderedBatch = log.getOrderedBatch();
    Table table = LogKeys.decodeTable(change.key);
    byte[] key = LogKeys.decodeKey(change.key);
    Mutation mutation = change.mutation;
    if (!mutation.isDelete() && belongsInLog(change, table, mutation.length())) {
      boolean isNewRun = change.addsListing && !change.deletesListing;
      if (change.previous == null && !isNewRun && mayBeInOrderedStore(table, key)) {
        orderedBatch.delete(table, key);
      }
      log.putRecord(
          RecordStream.forTable(table, runStream),
          change.previous,
          mutation,
          change.listingKey,
          change.dueKey);
      return;
    }
    if (!mutation.isDelete() || change.previous == null) {
      orderedBatch.add(mutation.withKey(key));
    }
    log.keyCodec.unpackRow(change.listingKey, key, orderedBatch);
    log.keyCodec.unpackRow(change.dueKey, key, orderedBatch);
    if (change.previous != null) {
      log.removeRecord(change.previous);
    }
  }

  private boolean mayBeInOrderedStore(Table table, byte[] key) {
    return ordered.getIfCached(table, key) != null
        && (++blockingLookupCount > MAX_BLOCKING_LOOKUPS || ordered.get(table, key) != null);
  }

  /** Neither a purge nor a snapshot brings a closed run from an ordered store into the log. */
  private boolean mayBeClosed(Change change) {
    boolean hasIndexRow =
        change.listingKey != IndexKeyCodec.NONE || change.dueKey != IndexKeyCodec.NONE;
    return change.changesRetention || (isBatchFromScan && !hasIndexRow);
  }

  /** The limits of the index are checked against committed writes, so one batch can exceed them. */
  private boolean belongsInLog(Change change, Table table, int valueBytes) {
    if (RecordEntry.computeStoredBytes(change.key, valueBytes) > RecordEntry.MAX_STORED_BYTES
        || log.manifest.getSegments().size() >= settings.maxSegmentCount()) {
      return false;
    }
    if (change.previous != null) {
      return true;
    }
    boolean isEligible =
        table == Table.RUNS ? !mayBeClosed(change) : valueBytes >= settings.minItemBytes();
    return isEligible
        && log.computeLimitUsage() < (table == Table.RUNS ? 1 : ITEM_THRESHOLD)
        && log.index.getEntryBytes(LogKeys.decodeShard(change.key)) < MAX_SHARD_ENTRY_BYTES;
  }
}
