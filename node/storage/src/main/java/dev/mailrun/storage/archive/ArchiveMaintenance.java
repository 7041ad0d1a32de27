package dev.mailrun.storage.archive;

import dev.mailrun.protocol.SlotRange;
import dev.mailrun.protocol.Slots;
import dev.mailrun.storage.disk.CorruptionException;
import dev.mailrun.storage.disk.Disk;
import dev.mailrun.storage.disk.FailedReadException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Seals staged rows, merges files and drops expired ones, in steps of bounded size. The caller
 * serializes the calls. Writes of rows go on meanwhile, except while the manifest changes.
 */
final class ArchiveMaintenance {
  /** A new file must leave this many times its size free. */
  private static final int FREE_SPACE_FACTOR = 2;

  private final ArchiveState state;
  private final Disk disk;
  private final ArchiveSettings settings;
  private final MergePolicy policy;
  private final LongSupplier fileIds;
  private final BooleanSupplier evictsPages;
  private final Consumer<Runnable> changeState;
  private final Consumer<ArchiveFile> retireFile;
  private final List<Merge> merges = new ArrayList<>();
  private @Nullable ArchiveScrub scrub;
  private volatile @Nullable CorruptionException damage;

  /** A failed read, which is forgotten once it succeeds. */
  private volatile @Nullable CorruptionException readFailure;

  /** The inputs of the merges that have met damage. They still expire. */
  private final Set<ArchiveFile> unmergeableFiles = ConcurrentHashMap.newKeySet();

  /**
   * Creates an instance without a merge in progress.
   *
   * @param evictsPages returns whether a new file should leave the page cache as it is written
   * @param changeState runs a change of {@code state} while no other thread makes one
   * @param retireFile receives a file after the manifest has dropped it
   */
  ArchiveMaintenance(
      ArchiveState state,
      Disk disk,
      ArchiveSettings settings,
      LongSupplier fileIds,
      BooleanSupplier evictsPages,
      Consumer<Runnable> changeState,
      Consumer<ArchiveFile> retireFile) {
    this.state = state;
    this.disk = disk;
    this.settings = settings;
    this.policy = new MergePolicy(settings);
    this.fileIds = fileIds;
    this.evictsPages = evictsPages;
    this.changeState = changeState;
    this.retireFile = retireFile;
  }

  /** Resumes the skipped merges if a failed read now succeeds. May be called from any thread. */
  @Nullable CorruptionException findDamage() {
    CorruptionException failure = readFailure;
    if (failure != null && failure.isReadableAgain()) {
      readFailure = null;
      unmergeableFiles.clear();
    }
    return damage != null ? damage : readFailure;
  }

  void reportFailedRead(FailedReadException failure) {
    readFailure = failure.toDamage();
  }

  ArchiveFileWriter createWriter(FileKind kind, long maxKeyCount) {
    return new ArchiveFileWriter(
        disk,
        kind,
        fileIds.getAsLong(),
        maxKeyCount,
        settings.blockBytes(),
        evictsPages.getAsBoolean());
  }

  /**
   * Writes the staged rows to a file if they take {@code minBytes} and the disk has room. Returns
   * their size, or 0.
   */
  long sealRows(FileKind kind, long minBytes) {
    long freeBytes = disk.getFreeBytes();
    var begun = new AtomicReference<ArchiveState.@Nullable StagingLog>();
    changeState.accept(
        () -> {
          long sizeBytes = state.getLog(kind).sizeBytes;
          if (sizeBytes >= minBytes && sizeBytes * (1 + FREE_SPACE_FACTOR) < freeBytes) {
            begun.set(state.beginSeal(kind));
          }
        });
    ArchiveState.StagingLog log = begun.get();
    if (log == null) {
      return 0;
    }
    FileSet set = state.getLatest().getSet(kind);
    MergingCursor rows =
        new FileSet(StagedRows.EMPTY, set.sealing(), List.of(), set.horizons())
            .openCursor(ArchiveKeys.END, /* keepsTombstones= */ true);
    ArchiveFileWriter writer = createWriter(kind, log.rowCount);
    try {
      for (boolean found = rows.seek(new byte[0]); found; found = rows.next()) {
        rows.copyRowTo(writer);
      }
      ArchiveFile file = writer.finishFile();
      changeState.accept(() -> state.finishSeal(kind, log, file));
    } finally {
      writer.closeFile();
    }
    return log.sizeBytes;
  }

  /** Drops the files that have no visible row, and begins the merges that are due. */
  void planWork(FileKind kind, boolean isDiskNearlyFull) {
    FileSet set = state.getLatest().getSet(kind);
    Predicate<LiveFile> isExpired = live -> live.findLiveSlot(0, Slots.COUNT, set.horizons()) < 0;
    List.copyOf(merges).stream()
        .filter(merge -> merge.kind == kind)
        .filter(
            merge -> set.files().stream().allMatch(l -> !isInput(merge, l) || isExpired.test(l)))
        .forEach(this::abandonMerge);
    List<ArchiveFile> expired =
        set.files().stream()
            .filter(live -> !isBeingRead(live) && isExpired.test(live))
            .map(live -> live.file)
            .toList();
    if (!expired.isEmpty()) {
      if (scrub != null) {
        scrub.forgetFiles(expired);
      }
      expired.forEach(unmergeableFiles::remove);
      replaceFiles(kind, expired, null);
    }
    FileSet remaining = state.getLatest().getSet(kind);
    for (List<LiveFile> inputs :
        policy.listCandidates(
            kind, remaining, this::isBusy, computeMaxMergeBytes(), isDiskNearlyFull)) {
      if (Merge.estimateLiveBytes(remaining, inputs) <= computeMaxMergeBytes()) {
        long keyCount = inputs.stream().mapToLong(live -> live.file.keyCount).sum();
        merges.add(new Merge(remaining, inputs, createWriter(kind, keyCount)));
      }
    }
  }

  private long computeMaxMergeBytes() {
    return disk.getFreeBytes() / (1 + FREE_SPACE_FACTOR)
        - merges.stream().mapToLong(merge -> merge.liveBytes).sum();
  }

  boolean hasMerges() {
    return !merges.isEmpty();
  }

  boolean hasMerges(FileKind kind) {
    return merges.stream().anyMatch(merge -> merge.kind == kind);
  }

  /** Returns whether a file is being rewritten alone, to free the space of its garbage. */
  boolean hasRewrite(FileKind kind) {
    return merges.stream().anyMatch(merge -> merge.kind == kind && merge.inputs.size() == 1);
  }

  /**
   * Continues the smallest merge of {@code kind}, so that a large one does not let new files
   * accumulate. Returns the bytes that it has copied.
   */
  long continueMerge(FileKind kind, long maxBytes, boolean isDiskNearlyFull) {
    Merge merge =
        merges.stream()
            .filter(each -> each.kind == kind)
            .min(Comparator.comparingLong(each -> each.liveBytes))
            .orElseThrow();
    if (disk.getFreeBytes() <= merge.liveBytes) {
      abandonMerge(merge);
      return 0;
    }
    long copiedBytes;
    try {
      copiedBytes = merge.copyRows(maxBytes);
    } catch (CorruptionException e) {
      damage = e;
      unmergeableFiles.addAll(merge.listInputFiles());
      abandonMerge(merge);
      return 0;
    } catch (FailedReadException e) {
      unmergeableFiles.addAll(merge.listInputFiles());
      reportFailedRead(e);
      abandonMerge(merge);
      return 0;
    }
    if (merge.isDone()) {
      ArchiveFile file = merge.writer.finishFile();
      long sequence = merge.inputs.getLast().sequence;
      merges.remove(merge);
      replaceFiles(
          merge.kind,
          merge.listInputFiles(),
          file == null ? null : new LiveFile(file, sequence, merge.deletedSlots));
      planWork(merge.kind, isDiskNearlyFull);
    }
    return copiedBytes;
  }

  /** Begins to scrub the present files. A merge in progress may have copied garbage. */
  void beginScrub(ArchiveVersion version) {
    List.copyOf(merges).forEach(this::abandonMerge);
    scrub = new ArchiveScrub(version, this::beginScrubbedCopy, this::replaceScrubbedFile);
  }

  /** Does about {@code maxBytes} of the scrub, and returns whether no file remains. */
  boolean continueScrub(long maxBytes) {
    if (scrub != null) {
      try {
        scrub.continueScrub(maxBytes);
      } catch (CorruptionException e) {
        stopScrub(e);
      } catch (FailedReadException e) {
        reportFailedRead(e);
        scrub.restartStage();
      }
      scrub = scrub.isDone() ? null : scrub;
    }
    return scrub == null;
  }

  /** Reports {@code found}, and lets the files of the scrub expire. */
  void stopScrub(CorruptionException found) {
    damage = found;
    if (scrub != null) {
      scrub.stop();
    }
  }

  private ArchiveScrub.@Nullable Copy beginScrubbedCopy(ArchiveFile file) {
    LiveFile current = getLiveFile(file);
    Horizons horizons = state.getLatest().getSet(file.kind).horizons();
    return current.estimateLiveBytes(horizons) <= computeMaxMergeBytes()
        ? new ArchiveScrub.Copy(createWriter(file.kind, file.keyCount), current, horizons)
        : null;
  }

  private void replaceScrubbedFile(ArchiveFile file, @Nullable ArchiveFile copy) {
    // The store may have deleted further slots since the scan.
    replaceFiles(file.kind, List.of(file), copy == null ? null : getLiveFile(file).withFile(copy));
  }

  private LiveFile getLiveFile(ArchiveFile file) {
    return state
        .getLatest()
        .streamFiles()
        .filter(live -> live.file.equals(file))
        .findFirst()
        .orElseThrow();
  }

  void onSlotsDeleted(SlotRange slots) {
    merges.forEach(merge -> merge.deletedSlots.set(slots.firstSlot(), slots.endSlot()));
  }

  void closeMerges() {
    merges.forEach(merge -> merge.writer.closeFile());
    merges.clear();
    if (scrub != null) {
      scrub.closeFile();
    }
  }

  private void abandonMerge(Merge merge) {
    merges.remove(merge);
    merge.writer.deleteFile();
  }

  /** Returns whether no merge may take {@code live}. */
  private boolean isBusy(LiveFile live) {
    return isBeingRead(live)
        || unmergeableFiles.contains(live.file)
        || (scrub != null && scrub.needsFile(live.file));
  }

  /** Expiry waits only for this, which ends without any free space. */
  private boolean isBeingRead(LiveFile live) {
    return merges.stream().anyMatch(merge -> isInput(merge, live))
        || (scrub != null && scrub.isScanning() && scrub.needsFile(live.file));
  }

  private static boolean isInput(Merge merge, LiveFile live) {
    return merge.inputs.stream().anyMatch(input -> input.file.equals(live.file));
  }

  private void replaceFiles(FileKind kind, List<ArchiveFile> removed, @Nullable LiveFile added) {
    changeState.accept(() -> state.replaceFiles(kind, removed, added));
    removed.forEach(retireFile);
  }
}
