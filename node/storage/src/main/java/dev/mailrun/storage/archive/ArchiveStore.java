package dev.mailrun.storage.archive;

import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.toSet;

import com.github.luben.zstd.util.Native;
import dev.mailrun.engine.store.ArchiveRows;
import dev.mailrun.engine.store.ErasureMark;
import dev.mailrun.engine.store.RowScan;
import dev.mailrun.engine.store.Table;
import dev.mailrun.engine.store.WriteBatch;
import dev.mailrun.engine.store.WriteBatch.Mutation;
import dev.mailrun.protocol.SlotRange;
import dev.mailrun.storage.StateStore;
import dev.mailrun.storage.StoreKeys;
import dev.mailrun.storage.disk.CorruptionException;
import dev.mailrun.storage.disk.Disk;
import dev.mailrun.storage.disk.FailedReadException;
import dev.mailrun.storage.disk.FileSystemDisk;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReadWriteLock;
import java.util.concurrent.locks.ReentrantLock;
import java.util.concurrent.locks.ReentrantReadWriteLock;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Keeps the {@link ArchiveRows} in immutable files, and everything else in another store. New rows
 * are <i>staged</i> in memory, <i>sealed</i> into a file during a flush, and merged into larger
 * files. A file is deleted when all its rows have expired.
 *
 * <p><b>Recovery.</b> The underlying store recovers a prefix of its writes, and that prefix alone
 * decides what the archive holds:
 *
 * <ol>
 *   <li>A write gives it the staged rows and the horizons as rows of the {@link ArchiveManifest},
 *       in one batch with the other mutations. So it costs no sync of its own.
 *   <li>A new file and its directory are synced before the write that adds it to the manifest, and
 *       removes the staged rows or the files that it replaces. A start deletes every other file,
 *       except the {@link ArchiveCopies}.
 *   <li>A file is deleted only after a flush has made its removal from the manifest durable, and
 *       when no snapshot or read uses it.
 *   <li>{@link #deleteSlots} deletes the archive's rows first. A crash may leave the others.
 *   <li>After a failed write or sync, all later writes fail too.
 * </ol>
 *
 * <p>Reads depend on the horizons, and never on whether an expired row is still in a file.
 */
public class ArchiveStore implements StateStore {
  public static final String DIRECTORY = "archive";

  /** Merges copy up to this many bytes for each sealed one, which exceeds what they need. */
  private static final int MERGE_RATIO = 8;

  // The bounds of what one flush copies. The first holds only without new rows, or to free space.
  // These and the next are multiples of the size of a seal.
  private static final int MIN_MERGE_SEALS = 4;
  private static final int MAX_MERGE_SEALS = 64;
  private static final int SCRUB_SEALS = 32;

  // Beyond these, a write does the work itself, which paces a snapshot that outruns the flushes.
  private static final int MAX_STAGED_SEALS = 4;
  private static final int MAX_DEBT_SEALS = 512;

  /** The stages of a scrub before that of the underlying store. */
  private enum ScrubStage {
    NONE,
    PREPARE,
    REWRITE,
    DELETE
  }

  /** Work that the flushes of a scrub execute a page at a time. Calls do not overlap. */
  public interface PagedTask {
    /** Reads about {@code maxBytes}, and returns whether the task is done. */
    boolean executePage(long maxBytes);
  }

  /** A durable file that is not yet part of the store. */
  public static final class PreparedFile {
    private final ArchiveFile file;

    private PreparedFile(ArchiveFile file) {
      this.file = file;
    }
  }

  private final StateStore inner;
  private final Disk disk;
  private final ArchiveSettings settings;
  private final ArchiveState state;
  private final ArchiveCopies copies;
  private final ScrubLedger scrubs;
  private final ArchiveMaintenance maintenance;
  private final Set<ArchiveSnapshot> snapshots = ConcurrentHashMap.newKeySet();

  /** The files that the manifest has dropped. */
  private final Queue<ArchiveFile> retiredFiles = new ConcurrentLinkedQueue<>();

  /** Guards {@link #maintenance}. It is acquired before {@link #writeLock}. */
  private final Lock maintenanceLock = new ReentrantLock(true);

  /** Guards the changes of {@link #state}, and {@link #compressor}. */
  private final Lock writeLock = new ReentrantLock(true);

  /** Shared from getting a version until it is read or pinned. */
  private final ReadWriteLock readBarrier = new ReentrantReadWriteLock();

  /** Histories are larger, and must not pay for the merges of runs. */
  private final Map<FileKind, Long> mergeDebtBytes = new ConcurrentHashMap<>();

  private @Nullable Compressor compressor;
  private boolean isClosed;
  private volatile @Nullable RuntimeException failure;
  private volatile boolean isMaintenanceDue;
  private volatile boolean hasNewRows;
  private volatile boolean isDiskNearlyFull;
  private volatile ScrubStage scrubStage = ScrubStage.NONE;
  private volatile PagedTask scrubPreparation = _ -> true;

  /** The files that had left the manifest at the end of {@link ScrubStage#REWRITE}. */
  private volatile List<ArchiveFile> scrubbedFiles = List.of();

  /**
   * Opens a store that owns {@code inner}, all of whose writes must be durable.
   *
   * @param random the source of the IDs of files
   */
  public ArchiveStore(
      StateStore inner, Disk disk, ArchiveSettings settings, RandomGenerator random) {
    this.inner = inner;
    this.disk = disk;
    this.settings = settings;
    try {
      copies = new ArchiveCopies(disk);
      scrubs = new ScrubLedger(inner);
      state = new ArchiveState(inner, disk, copies.listPaths());
      copies.dropUnusable(state.getLatest());
    } catch (RuntimeException e) {
      try (inner) {
        throw e;
      }
    }
    maintenance =
        new ArchiveMaintenance(
            state,
            disk,
            settings,
            random::nextLong,
            inner::isPageCacheTooSmall,
            change -> runLocked(writeLock, change),
            retiredFiles::add);
    isMaintenanceDue = state.getLatest().sequence() > 0;
  }

  /** Opens the archive of a node, whose underlying store is in {@code directory}. */
  public static ArchiveStore open(StateStore inner, Path directory) {
    // The default, the temporary directory, may forbid loading a library.
    System.getProperties().putIfAbsent("ZstdTempFolder", directory.toAbsolutePath().toString());
    Native.load();
    return new ArchiveStore(
        inner, new FileSystemDisk(directory), ArchiveSettings.DEFAULT, new SecureRandom());
  }

  public StateStore getInner() {
    return inner;
  }

  public long getFileCount() {
    return state.getLatest().streamFiles().count();
  }

  /** Returns whether later flushes have merges to continue. */
  public boolean hasMerges() {
    var hasMerges = new AtomicBoolean();
    runLocked(maintenanceLock, () -> hasMerges.set(maintenance.hasMerges()));
    return hasMerges.get();
  }

  public long getFileBytes() {
    ArchiveVersion version = state.getLatest();
    return version.runs().sumFileBytes() + version.histories().sumFileBytes();
  }

  /** Reads every block, and throws a {@code CorruptionException} if one is damaged. */
  public void verifyFiles() {
    try (ArchiveSnapshot snapshot = openArchiveSnapshot()) {
      snapshot.version.streamFiles().forEach(live -> live.file.verifyBlocks());
    }
    copies.verifyBlocks();
  }

  /** Also compresses the large archived values of {@code batch}, which followers then copy. */
  @Override
  public void write(WriteBatch batch) {
    if (batch.getMutations().stream().noneMatch(ArchiveStore::isArchiveMutation)) {
      inner.write(batch);
      return;
    }
    long maxStagedBytes = (long) MAX_STAGED_SEALS * settings.sealBytes();
    var isOverfull = new AtomicBoolean();
    runLocked(
        writeLock,
        () -> {
          if (!batch.isFromLeader()) {
            batch.replaceValues(ArchiveRows::isArchiveTable, this::compressValue);
          }
          List<Mutation> mutations = new ArrayList<>(batch.getMutations());
          mutations.removeIf(mutation -> !isArchiveMutation(mutation));
          WriteBatch rest = batch.copyWithout(ArchiveStore::isArchiveMutation);
          Predicate<Mutation> isMark = mutation -> mutation.table() == Table.ERASURES;
          mutations.stream()
              .filter(isMark)
              .forEach(mark -> scrubs.recordErasure(ErasureMark.decodeTime(mark), rest));
          mutations.removeIf(isMark);
          state.writeMutations(mutations, rest);
          hasNewRows |= mutations.stream().anyMatch(row -> row.table() != Table.ARCHIVE_EXPIRY);
          isMaintenanceDue = true;
          isOverfull.set(
              Stream.of(FileKind.values())
                  .anyMatch(kind -> state.getLog(kind).sizeBytes >= maxStagedBytes));
        });
    if (isOverfull.get()) {
      sealRows(maxStagedBytes);
      for (FileKind kind : FileKind.values()) {
        if (mergeDebtBytes.getOrDefault(kind, 0L) > (long) MAX_DEBT_SEALS * settings.sealBytes()) {
          mergeFiles(kind, MERGE_RATIO * maxStagedBytes);
        }
      }
    }
  }

  /** Returns whether {@code mutation} changes the archive, and not the underlying store. */
  public static boolean isArchiveMutation(Mutation mutation) {
    return ArchiveRows.isArchiveTable(mutation.table())
        || mutation.table() == Table.ARCHIVE_EXPIRY
        || mutation.table() == Table.ERASURES;
  }

  private byte[] compressValue(byte[] value) {
    compressor = compressor == null ? new Compressor() : compressor;
    return compressor.compressValue(value);
  }

  /**
   * Writes a file for {@link #addFile}, concurrently with anything else.
   *
   * @param rows at least one put, ordered by the format ID of the table and by key. They are all of
   *     ARCHIVED_HISTORIES, or none is
   * @param keyCount sizes the filter: the runs, and the labels and workflows of each slot
   */
  public PreparedFile prepareFile(RowScan rows, long keyCount) {
    Mutation row = requireNonNull(rows.readRow(), "a file needs a row");
    ArchiveFileWriter writer = maintenance.createWriter(FileKind.forTable(row.table()), keyCount);
    try (var valueCompressor = new Compressor()) {
      for (; row != null; row = rows.readRow()) {
        writer.addRow(
            StoreKeys.encodeKey(row.table(), row.key()),
            valueCompressor.compressValue(requireNonNull(row.value())));
      }
      return new PreparedFile(requireNonNull(writer.finishFile()));
    } finally {
      writer.closeFile();
    }
  }

  /** Adds the rows of a file, like a write. The store must never have had their keys. */
  public void addFile(PreparedFile prepared) {
    runLocked(maintenanceLock, () -> runLocked(writeLock, () -> state.addFile(prepared.file)));
    isMaintenanceDue = true;
  }

  /** Returns the present archive of {@code slots}. It reads no file. */
  public ArchiveExport openExport(SlotRange slots) {
    ArchiveSnapshot snapshot = openArchiveSnapshot();
    snapshot.closeInner();
    return new ArchiveExport(snapshot, slots);
  }

  public ArchiveCopies getCopies() {
    return copies;
  }

  ArchiveFileWriter createWriter(FileKind kind, long maxKeyCount) {
    return maintenance.createWriter(kind, maxKeyCount);
  }

  boolean isFinalShare(ArchiveShare share, long totalBytes) {
    return new MergePolicy(settings).isFinalShare(share, totalBytes);
  }

  void addOldestFiles(List<LiveFile> files) {
    runLocked(maintenanceLock, () -> runLocked(writeLock, () -> state.addOldestFiles(files)));
    isMaintenanceDue = true;
  }

  @Override
  public void deleteSlots(SlotRange slots) {
    recordForeignGarbage();
    runLocked(
        maintenanceLock,
        () -> {
          runLocked(writeLock, () -> state.deleteSlots(slots));
          maintenance.onSlotsDeleted(slots);
        });
    isMaintenanceDue = state.getLatest().sequence() > 0;
    inner.deleteSlots(slots);
  }

  /** Also seals, merges and deletes files, with work in proportion to the rows that are new. */
  @Override
  public void flush() {
    if (isMaintenanceDue) {
      isMaintenanceDue = false;
      boolean isIdle = !hasNewRows;
      hasNewRows = false;
      sealRows(isIdle ? 1 : settings.sealBytes());
      for (FileKind kind : FileKind.values()) {
        mergeFiles(kind, computeMergeBudget(kind, isIdle));
      }
      isDiskNearlyFull = false;
    }
    prepareScrub();
    for (int count = 0; count < SCRUB_SEALS && scrubStage == ScrubStage.REWRITE; count++) {
      runLocked(maintenanceLock, this::rewriteScrubbedFiles);
    }
    List<ArchiveFile> droppedFiles = List.copyOf(retiredFiles);
    inner.setWrapperSizeBytes(getFileBytes());
    inner.flush();
    if (!droppedFiles.isEmpty()) {
      deleteUnusedFiles(droppedFiles);
    }
    if (scrubStage == ScrubStage.DELETE && Collections.disjoint(retiredFiles, scrubbedFiles)) {
      scrubbedFiles = List.of();
      inner.beginScrub();
      scrubStage = ScrubStage.NONE;
    }
  }

  /** Returns why the node must scrub its disk, also during a scrub. It does not block. */
  public ScrubState getScrubState() {
    return scrubs.getState();
  }

  /** Notes that the files may hold rows whose later changes this store will not get. */
  void recordForeignGarbage() {
    changeScrubState(scrubs::recordForeignGarbage);
  }

  /** Records that the scrub of the whole disk, which began at {@code startTime}, is complete. */
  public void finishScrub(long startTime) {
    changeScrubState(batch -> scrubs.finishScrub(startTime, batch));
  }

  private void changeScrubState(Consumer<WriteBatch> change) {
    runLocked(
        writeLock,
        () -> {
          var batch = new WriteBatch();
          change.accept(batch);
          if (!batch.getMutations().isEmpty()) {
            inner.write(batch);
          }
        });
  }

  /**
   * No write may overlap this call, and no import may be incomplete, since the scrub drops
   * tombstones. Returns false, and begins nothing, if the disk has no space for the staged rows.
   *
   * @param preparation deletes further rows, whose bytes the scrub then removes too
   */
  public boolean tryBeginScrub(PagedTask preparation) {
    var hasBegun = new AtomicBoolean();
    runLocked(
        maintenanceLock,
        () -> {
          sealRows(1);
          ArchiveVersion version = state.getLatest();
          if (!version.hasStagedRows()) {
            runLocked(writeLock, scrubs::beginScrub);
            maintenance.beginScrub(version);
            scrubPreparation = preparation;
            scrubStage = ScrubStage.PREPARE;
            hasBegun.set(true);
          }
        });
    return hasBegun.get();
  }

  @Override
  public void beginScrub() {
    if (!tryBeginScrub(_ -> true)) {
      throw new IllegalStateException("the disk has no space for the staged rows of the archive");
    }
  }

  /** Makes {@link #findDamage} report {@code failure} until its read succeeds. */
  public void reportFailedRead(FailedReadException failure) {
    maintenance.reportFailedRead(failure);
  }

  @Override
  public @Nullable CorruptionException findDamage() {
    CorruptionException damage = maintenance.findDamage();
    return damage == null ? inner.findDamage() : damage;
  }

  @Override
  public boolean isScrubbing() {
    return scrubStage != ScrubStage.NONE || inner.isScrubbing();
  }

  private void prepareScrub() {
    try {
      for (int count = 0; count < SCRUB_SEALS && scrubStage == ScrubStage.PREPARE; count++) {
        if (scrubPreparation.executePage(settings.sealBytes())) {
          scrubStage = ScrubStage.REWRITE;
        }
      }
    } catch (CorruptionException e) {
      runLocked(maintenanceLock, () -> maintenance.stopScrub(e));
    } catch (FailedReadException e) {
      reportFailedRead(e);
    }
  }

  private void rewriteScrubbedFiles() {
    if (maintenance.continueScrub(settings.sealBytes())) {
      scrubbedFiles = List.copyOf(retiredFiles);
      scrubStage = ScrubStage.DELETE;
      isMaintenanceDue = true;
    }
  }

  private long computeMergeBudget(FileKind kind, boolean isIdle) {
    var hasRewrite = new AtomicBoolean();
    runLocked(maintenanceLock, () -> hasRewrite.set(maintenance.hasRewrite(kind)));
    long minSealCount = isIdle || isDiskNearlyFull || hasRewrite.get() ? MIN_MERGE_SEALS : 0;
    return Math.clamp(
        mergeDebtBytes.getOrDefault(kind, 0L),
        minSealCount * settings.sealBytes(),
        (long) MAX_MERGE_SEALS * settings.sealBytes());
  }

  private void sealRows(long minSealedBytes) {
    runLocked(
        maintenanceLock,
        () -> {
          for (FileKind kind : FileKind.values()) {
            mergeDebtBytes.merge(
                kind, MERGE_RATIO * maintenance.sealRows(kind, minSealedBytes), Long::sum);
            maintenance.planWork(kind, isDiskNearlyFull);
          }
        });
  }

  /** Each step releases the lock, for which a write or a deletion of slots may wait. */
  private void mergeFiles(FileKind kind, long budgetBytes) {
    var hasMerges = new AtomicBoolean(true);
    var copiedBytes = new AtomicLong();
    while (copiedBytes.get() < budgetBytes && hasMerges.get()) {
      runLocked(
          maintenanceLock,
          () -> {
            if (maintenance.hasMerges(kind)) {
              copiedBytes.addAndGet(
                  maintenance.continueMerge(kind, settings.sealBytes(), isDiskNearlyFull));
            }
            hasMerges.set(maintenance.hasMerges(kind));
          });
    }
    mergeDebtBytes.computeIfPresent(
        kind, (_, debtBytes) -> hasMerges.get() ? Math.max(0, debtBytes - copiedBytes.get()) : 0);
    if (hasMerges.get() || state.getLatest().hasStagedRows()) {
      isMaintenanceDue = true;
    }
  }

  private void deleteUnusedFiles(List<ArchiveFile> droppedFiles) {
    // A read or a snapshot that begins after this cannot find the files.
    runLocked(readBarrier.writeLock(), () -> {});
    Set<ArchiveFile> pinnedFiles = listPinnedFiles();
    for (ArchiveFile file : droppedFiles) {
      if (!pinnedFiles.contains(file) && retiredFiles.remove(file)) {
        file.close();
        disk.delete(file.getPath());
      }
    }
  }

  private Set<ArchiveFile> listPinnedFiles() {
    return snapshots.stream()
        .flatMap(snapshot -> snapshot.version.streamFiles())
        .map(live -> live.file)
        .collect(toSet());
  }

  @Override
  public boolean isPageCacheTooSmall() {
    return inner.isPageCacheTooSmall();
  }

  @Override
  public boolean canFlushFreeSpace() {
    return isMaintenanceDue || !retiredFiles.isEmpty() || inner.canFlushFreeSpace();
  }

  @Override
  public void reclaimSpace() {
    isDiskNearlyFull = true;
    isMaintenanceDue = state.getLatest().sequence() > 0;
    inner.reclaimSpace();
  }

  @Override
  public byte @Nullable [] get(Table table, byte[] key) {
    if (!ArchiveRows.isArchiveTable(table)) {
      return inner.get(table, key);
    }
    readBarrier.readLock().lock();
    try {
      return readValue(table, key, true);
    } finally {
      readBarrier.readLock().unlock();
    }
  }

  @Override
  public byte @Nullable [] getIfCached(Table table, byte[] key) {
    if (!ArchiveRows.isArchiveTable(table)) {
      return inner.getIfCached(table, key);
    }
    if (!readBarrier.readLock().tryLock()) {
      return UNCACHED;
    }
    try {
      return readValue(table, key, false);
    } finally {
      readBarrier.readLock().unlock();
    }
  }

  private byte @Nullable [] readValue(Table table, byte[] key, boolean mayBlock) {
    checkOpen();
    return state.getLatest().getSet(FileKind.forTable(table)).readValue(table, key, mayBlock);
  }

  @Override
  public List<byte @Nullable []> getAll(Table table, List<byte[]> keys) {
    return ArchiveRows.isArchiveTable(table)
        ? StateStore.super.getAll(table, keys)
        : inner.getAll(table, keys);
  }

  @Override
  public Cursor openCursor(Table table, byte[] endKey) {
    return ArchiveRows.isArchiveTable(table)
        ? openArchiveSnapshot().openOwningCursor(table, endKey)
        : inner.openCursor(table, endKey);
  }

  @Override
  public Snapshot openSnapshot() {
    return openArchiveSnapshot();
  }

  /** It does not wait for a write, and tries again if one has overtaken it. */
  ArchiveSnapshot openArchiveSnapshot() {
    while (true) {
      Snapshot view = inner.openSnapshot();
      readBarrier.readLock().lock();
      try {
        checkOpen();
        ArchiveVersion version = state.findVersion(view);
        if (version != null) {
          var snapshot = new ArchiveSnapshot(view, version, snapshots::remove);
          snapshots.add(snapshot);
          return snapshot;
        }
      } finally {
        readBarrier.readLock().unlock();
      }
      view.close();
    }
  }

  @Override
  public long estimateSizeBytes(SlotRange slots) {
    return inner.estimateSizeBytes(slots)
        + state.getLatest().streamFiles().mapToLong(live -> live.estimateSizeBytes(slots)).sum();
  }

  /** The files of snapshots that are still open stay in memory. */
  @Override
  public void close() {
    List<Lock> locks = List.of(maintenanceLock, writeLock, readBarrier.writeLock());
    locks.forEach(Lock::lock);
    try (inner) {
      if (!isClosed) {
        isClosed = true;
        failure = new IllegalStateException("the store is closed");
        maintenance.closeMerges();
        Set<ArchiveFile> pinnedFiles = listPinnedFiles();
        Stream.concat(
                state.getLatest().streamFiles().map(live -> live.file),
                Stream.generate(retiredFiles::poll).takeWhile(Objects::nonNull))
            .filter(file -> !pinnedFiles.contains(file))
            .forEach(ArchiveFile::close);
        if (compressor != null) {
          compressor.close();
        }
      }
    } finally {
      locks.forEach(Lock::unlock);
    }
  }

  private void checkOpen() {
    if (isClosed) {
      throw new IllegalStateException("the store is closed");
    }
  }

  private void runLocked(Lock lock, Runnable change) {
    lock.lock();
    try {
      if (failure != null) {
        throw failure;
      }
      change.run();
    } catch (RuntimeException e) {
      failure = e;
      throw e;
    } catch (Error e) {
      failure = new IllegalStateException("an earlier change of the archive failed", e);
      throw e;
    } finally {
      lock.unlock();
    }
  }
}
