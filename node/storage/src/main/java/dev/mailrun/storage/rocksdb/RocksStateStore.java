package dev.mailrun.storage.rocksdb;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.mailrun.engine.store.Table;
import dev.mailrun.engine.store.WriteBatch;
import dev.mailrun.protocol.SlotRange;
import dev.mailrun.protocol.Slots;
import dev.mailrun.storage.StateStore;
import dev.mailrun.storage.StoreKeys;
import dev.mailrun.storage.StoreSettings;
import dev.mailrun.storage.disk.CorruptionException;
import dev.mailrun.storage.disk.Disk;
import dev.mailrun.storage.disk.FileSystemDisk;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.rocksdb.ColumnFamilyDescriptor;
import org.rocksdb.ColumnFamilyHandle;
import org.rocksdb.NativeLibraryLoader;
import org.rocksdb.Range;
import org.rocksdb.ReadOptions;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.SizeApproximationFlag;
import org.rocksdb.Slice;
import org.rocksdb.util.Environment;

/**
 * The store on RocksDB, without RocksDB's own log: the Raft log covers unflushed writes. Damaged
 * data is a {@link CorruptionException}, and any other error an {@link UncheckedIOException}.
 *
 * <p>{@link #getAll} reads key by key, because RocksJava's {@code multiGetAsList} reports a failed
 * read as a missing key.
 */
public final class RocksStateStore implements StateStore {
  private static final String CURRENT_FILE = "CURRENT";

  /**
   * An empty column family. RocksDB refuses to open a database without naming all of them, so a
   * release that would miss the runs of a {@code RecordLogStore} cannot open this store.
   */
  private static final String RECORD_LOG_FAMILY = "record-log";

  private final NativeGuard guard = new NativeGuard();
  private final RocksOptions options;
  private final RocksDB database;
  private final List<ColumnFamilyHandle> families;
  private final int[] familyIds;
  private final RangeCompactor compactor;
  private final Disk disk;
  private volatile @Nullable RocksScrub scrub;

  /** Starts as true, because the previous process may have left deletions to reclaim. */
  private final AtomicBoolean reclamationDue = new AtomicBoolean(true);

  private final List<ColumnFamilyHandle> obsoleteFamilies;
  private final boolean returnsHeaders;

  private RocksStateStore(
      RocksOptions options,
      RocksDB database,
      List<ColumnFamilyHandle> families,
      Disk disk,
      boolean returnsHeaders) {
    this.options = options;
    this.database = database;
    this.families = families.subList(0, ColumnFamilies.COUNT);
    this.obsoleteFamilies = families.subList(ColumnFamilies.COUNT + 1, families.size());
    this.returnsHeaders = returnsHeaders;
    this.disk = disk;
    this.familyIds = families.stream().mapToInt(ColumnFamilyHandle::getID).toArray();
    this.compactor =
        new RangeCompactor(database, options, disk::getFreeBytes, () -> reclamationDue.set(true));
  }

  /** Opens the store in {@code directory}, and creates it if there is none. */
  public static RocksStateStore open(Path directory, StoreSettings settings) {
    return open(directory, settings, List.of(), /* returnsHeaders= */ false);
  }

  /**
   * Opens a store that may also have the empty column families {@code obsoleteFamilyNames}. Reads
   * of {@link Table#RUNS} return the stored bytes, with their header.
   */
  public static RocksStateStore openForMigration(
      Path directory, StoreSettings settings, List<String> obsoleteFamilyNames) {
    return open(directory, settings, obsoleteFamilyNames, /* returnsHeaders= */ true);
  }

  private static RocksStateStore open(
      Path directory,
      StoreSettings settings,
      List<String> obsoleteFamilyNames,
      boolean returnsHeaders) {
    Disk disk = new FileSystemDisk(directory);
    // RocksDB would create an empty database and delete the other files.
    if (!disk.exists(CURRENT_FILE) && disk.list("").stream().anyMatch(n -> n.endsWith(".sst"))) {
      throw new CorruptionException(directory.resolve(CURRENT_FILE) + " is missing");
    }
    loadLibrary(directory);
    RocksOptions options = new RocksOptions(settings);
    List<ColumnFamilyHandle> families = new ArrayList<>();
    try {
      List<ColumnFamilyDescriptor> descriptors = new ArrayList<>(options.families);
      Stream.concat(Stream.of(RECORD_LOG_FAMILY), obsoleteFamilyNames.stream())
          .map(name -> new ColumnFamilyDescriptor(name.getBytes(UTF_8), options.emptyFamily))
          .forEach(descriptors::add);
      RocksDB database =
          RocksDB.open(options.database, directory.toString(), descriptors, families);
      return new RocksStateStore(options, database, families, disk, returnsHeaders);
    } catch (RocksDBException e) {
      options.close();
      throw NativeGuard.translateError(e);
    }
  }

  /** Durably drops the column families that {@link #openForMigration} has named. */
  public void dropObsoleteFamilies() {
    for (ColumnFamilyHandle family : obsoleteFamilies) {
      guard.run(() -> database.dropColumnFamily(family));
    }
  }

  /** Extracts the library under a fixed name and unlinks it, so a killed process leaves no copy. */
  private static void loadLibrary(Path directory) {
    try {
      NativeLibraryLoader.getInstance().loadLibrary(directory.toAbsolutePath().toString());
      RocksDB.loadLibrary();
      Files.deleteIfExists(directory.resolve(Environment.getJniLibraryFileName("rocksdb")));
    } catch (IOException e) {
      throw new UncheckedIOException(
          "cannot extract RocksDB's library to " + directory + ": " + e.getMessage(), e);
    }
  }

  @Override
  public void write(WriteBatch batch) {
    byte[] encoded = RocksBatchEncoder.encode(batch, familyIds);
    guard.run(
        () -> {
          try (var nativeBatch = new org.rocksdb.WriteBatch(encoded)) {
            database.write(options.write, nativeBatch);
          }
        });
    if (batch.getMutations().stream()
        .anyMatch(row -> row.value() == null && row.table() != Table.REPLICAS)) {
      reclamationDue.set(true);
    }
  }

  @Override
  public void deleteSlots(SlotRange slots) {
    guard.run(
        () -> {
          List<KeyRange> ranges = listRanges(slots);
          List<KeyRange> largeRanges = new ArrayList<>();
          for (KeyRange range : ranges) {
            if (isWorthCompacting(range)) {
              largeRanges.add(range);
            }
          }
          try (var nativeBatch = new org.rocksdb.WriteBatch()) {
            for (KeyRange range : ranges) {
              nativeBatch.deleteRange(families.get(range.family()), range.start(), range.end());
            }
            database.write(options.write, nativeBatch);
          }
          for (KeyRange range : largeRanges) {
            compactor.scheduleCompaction(families.get(range.family()), range.start(), range.end());
          }
        });
  }

  @Override
  public void flush() {
    boolean isDue = reclamationDue.getAndSet(false);
    guard.run(() -> database.flush(options.flush, families));
    if (isDue) {
      guard.run(() -> compactor.scheduleReclamation(families, false));
    }
    RocksScrub current = scrub;
    if (current != null && !current.isDone()) {
      guard.run(() -> compactor.scheduleScrub(current));
    }
  }

  @Override
  public void beginScrub() {
    RocksScrub begun =
        guard.call(() -> new RocksScrub(database, options, disk, compactor, families));
    flush();
    scrub = begun;
    guard.run(() -> compactor.scheduleScrub(begun));
  }

  @Override
  public boolean isScrubbing() {
    RocksScrub current = scrub;
    return current != null && !current.isDone();
  }

  @Override
  public boolean canFlushFreeSpace() {
    return reclamationDue.get();
  }

  @Override
  public byte @Nullable [] get(Table table, byte[] key) {

    return guard.call(() -> Optional.ofNullable(readValue(options.read, table, key))).orElse(null);
  }

  /** Answers only for a key that the filters in memory rule out. */
  @Override
  public byte @Nullable [] getIfCached(Table table, byte[] key) {
    ColumnFamilyHandle family = families.get(ColumnFamilies.findFamily(table, key));
    byte[] storedKey = StoreKeys.encodeKey(table, key);
    // A run is looked up to read it, and an item to confirm that it is new.
    boolean isLikelyStored = table != Table.OVERFLOW && table != Table.PAYLOADS;
    return guard.call(() -> isKnownAbsent(family, storedKey, isLikelyStored)) ? null : UNCACHED;
  }

  /**
   * The read throws an exception for a block that is not cached. {@code keyMayExist} avoids that
   * for a stored key, but cannot replace the read, because it also returns false after an error.
   */
  private boolean isKnownAbsent(
      ColumnFamilyHandle family, byte[] storedKey, boolean isLikelyStored) {
    try {
      return !(isLikelyStored && database.keyMayExist(family, options.read, storedKey, null))
          && database.get(family, options.cachedRead, storedKey) == null;
    } catch (RocksDBException e) {
      // The caller's blocking read reports the error, unless it was an eviction from the cache.
      return false;
    }
  }

  @Override
  public Cursor openCursor(Table table, byte[] endKey) {
    return guard.call(() -> createCursor(options.read, table, endKey));
  }

  @Override
  public Snapshot openSnapshot() {
    return guard.call(RocksSnapshot::new);
  }

  @Override
  public long estimateSizeBytes(SlotRange slots) {
    return guard.call(
        () -> {
          long sizeBytes = 0;
          for (KeyRange range : listRanges(slots)) {
            sizeBytes += estimateBytes(range);
          }
          return sizeBytes;
        });
  }

  @Override
  public void reclaimSpace() {
    guard.run(() -> compactor.scheduleReclamation(families, true));
  }

  /** Flushes, and closes all cursors and snapshots. */
  @Override
  public void close() {
    guard.close(
        () -> {
          compactor.stop();
          try (options) {
            database.closeE();
          }
        });
  }

  private byte @Nullable [] readValue(ReadOptions readOptions, Table table, byte[] key)
      throws RocksDBException {
    ColumnFamilyHandle family = families.get(ColumnFamilies.findFamily(table, key));
    byte[] stored = database.get(family, readOptions, StoreKeys.encodeKey(table, key));
    return stored == null ? null : decodeValue(table, stored);
  }

  private byte[] decodeValue(Table table, byte[] stored) {
    return returnsHeaders ? stored : RecordHeaders.removeHeader(table, stored);
  }

  private Cursor createCursor(ReadOptions readOptions, Table table, byte[] endKey)
      throws RocksDBException {
    List<ColumnFamilyHandle> scanned =
        families.subList(
            ColumnFamilies.findFamily(table, new byte[0]),
            ColumnFamilies.findFamily(table, endKey) + 1);
    return new RocksCursor(
        guard, database, scanned, readOptions, table, endKey, stored -> decodeValue(table, stored));
  }

  /** Returns the keys of {@code slots} for each table and column family that can hold some. */
  private static List<KeyRange> listRanges(SlotRange slots) {
    List<KeyRange> ranges = new ArrayList<>();
    for (Table table : StoreKeys.SLOTTED_TABLES) {
      byte[] start = StoreKeys.encodeSlotStart(table, slots.firstSlot());
      byte[] end = StoreKeys.encodeSlotStart(table, slots.endSlot());
      int firstFamily = ColumnFamilies.findFamily(table, Slots.encodeKeyPrefix(slots.firstSlot()));
      int lastFamily = ColumnFamilies.findFamily(table, Slots.encodeKeyPrefix(slots.endSlot() - 1));
      for (int family = firstFamily; family <= lastFamily; family++) {
        ranges.add(new KeyRange(family, start, end));
      }
    }
    return ranges;
  }

  /** The indexes receive writes from every slot, and could only be compacted as a whole. */
  private boolean isWorthCompacting(KeyRange range) throws RocksDBException {
    return range.family() != ColumnFamilies.INDEXES
        && estimateBytes(range) >= RangeCompactor.MIN_RECLAIMED_BYTES;
  }

  /**
   * RocksDB sizes a range by its table files, which hold only references to large values. It knows
   * the size of the blob files for a whole column family, so each range gets the share that it has
   * of the table files. Run IDs are hashed, so all slots have about the same mix of values.
   */
  private long estimateBytes(KeyRange range) throws RocksDBException {
    long fileBytes = estimateRangeBytes(range, SizeApproximationFlag.INCLUDE_FILES);
    long sizeBytes = fileBytes + estimateRangeBytes(range, SizeApproximationFlag.INCLUDE_MEMTABLES);
    if (fileBytes == 0) {
      return sizeBytes;
    }
    long blobBytes =
        database.getLongProperty(families.get(range.family()), "rocksdb.live-blob-file-size");
    var allKeys = new KeyRange(range.family(), new byte[0], new byte[] {(byte) 0xff});
    long familyBytes = estimateRangeBytes(allKeys, SizeApproximationFlag.INCLUDE_FILES);
    return sizeBytes
        + (long)
            ((double) blobBytes * (double) fileBytes / (double) Math.max(fileBytes, familyBytes));
  }

  private long estimateRangeBytes(KeyRange range, SizeApproximationFlag part) {
    try (Slice start = new Slice(range.start());
        Slice end = new Slice(range.end())) {
      ColumnFamilyHandle family = families.get(range.family());
      return database.getApproximateSizes(family, List.of(new Range(start, end)), part)[0];
    }
  }

  @SuppressWarnings("ArrayRecordComponent")
  private record KeyRange(int family, byte[] start, byte[] end) {}

  private final class RocksSnapshot implements Snapshot {
    private final ReadOptions readOptions;
    private final NativeGuard.Resource resource;

    RocksSnapshot() {
      org.rocksdb.Snapshot snapshot = database.getSnapshot();
      // A snapshot is read once in full, which must not evict the working set.
      this.readOptions = new ReadOptions().setSnapshot(snapshot).setFillCache(false);
      this.resource =
          guard.register(
              () -> {
                readOptions.close();
                database.releaseSnapshot(snapshot);
              });
    }

    @Override
    public byte @Nullable [] get(Table table, byte[] key) {
      return resource
          .call(() -> Optional.ofNullable(readValue(readOptions, table, key)))
          .orElse(null);
    }

    @Override
    public Cursor openCursor(Table table, byte[] endKey) {
      return resource.call(() -> createCursor(readOptions, table, endKey));
    }

    @Override
    public void close() {
      resource.close();
    }
  }
}
