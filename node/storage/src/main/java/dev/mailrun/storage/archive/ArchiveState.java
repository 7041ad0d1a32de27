package dev.mailrun.storage.archive;

import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.toSet;

import dev.mailrun.engine.store.ArchiveExpiry;
import dev.mailrun.engine.store.KeyValueReader;
import dev.mailrun.engine.store.Table;
import dev.mailrun.engine.store.WriteBatch;
import dev.mailrun.engine.store.WriteBatch.Mutation;
import dev.mailrun.protocol.SlotRange;
import dev.mailrun.storage.StateStore;
import dev.mailrun.storage.disk.Disk;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Changes the archive and its manifest together, and publishes each result as an {@link
 * ArchiveVersion}. The caller serializes the changes. Any thread may get the versions.
 */
final class ArchiveState {
  /** The writes whose rows are in {@link FileSet#staged}. */
  static final class StagingLog {
    final List<Long> sequences = new ArrayList<>();
    long sizeBytes;
    long rowCount;
  }

  private final StateStore inner;
  private final Map<FileKind, StagingLog> logsByKind = new EnumMap<>(FileKind.class);

  /** It precedes its write to {@link #inner}, during which {@link #previous} is the stored one. */
  private volatile ArchiveVersion latest;

  private volatile ArchiveVersion previous;

  /**
   * Recovers the archive that {@code inner} describes, and deletes all other files but {@code
   * keptPaths}.
   */
  ArchiveState(StateStore inner, Disk disk, Set<String> keptPaths) {
    this.inner = inner;
    List<LiveFile> opened = new ArrayList<>();
    try {
      for (FileKind kind : FileKind.values()) {
        ArchiveManifest.openFiles(inner, disk, kind, opened::add);
      }
      Set<String> paths = opened.stream().map(live -> live.file.getPath()).collect(toSet());
      disk.list(ArchiveStore.DIRECTORY).stream()
          .map(name -> ArchiveStore.DIRECTORY + "/" + name)
          .filter(path -> !paths.contains(path) && !keptPaths.contains(path))
          .forEach(disk::delete);
      opened.sort(Comparator.comparingLong(live -> live.sequence));
      latest =
          new ArchiveVersion(
              ArchiveManifest.readSequence(inner),
              recoverSet(FileKind.RUNS, opened),
              recoverSet(FileKind.HISTORIES, opened));
      previous = latest;
    } catch (RuntimeException e) {
      opened.forEach(live -> live.file.close());
      throw e;
    }
  }

  private FileSet recoverSet(FileKind kind, List<LiveFile> files) {
    logsByKind.put(kind, new StagingLog());
    StagedRows[] staged = {StagedRows.EMPTY};
    ArchiveManifest.readLog(
        inner, kind, (sequence, rows) -> staged[0] = stageRows(kind, staged[0], sequence, rows));
    return new FileSet(
        staged[0],
        StagedRows.EMPTY,
        files.stream().filter(live -> live.file.kind == kind).toList(),
        ArchiveManifest.readHorizons(inner, kind));
  }

  ArchiveVersion getLatest() {
    return latest;
  }

  /** Returns the version that belongs to {@code snapshot}, or null if that is too old by now. */
  @Nullable ArchiveVersion findVersion(KeyValueReader snapshot) {
    ArchiveVersion version = latest;
    long sequence = version.sequence() == 0 ? 0 : ArchiveManifest.readSequence(snapshot);
    version = version.sequence() == sequence ? version : previous;
    return version.sequence() == sequence ? version : null;
  }

  StagingLog getLog(FileKind kind) {
    return requireNonNull(logsByKind.get(kind));
  }

  /** Applies {@code mutations} of the archive's tables, and writes the rest, {@code batch}. */
  void writeMutations(List<Mutation> mutations, WriteBatch batch) {
    ArchiveVersion version = latest.withNextSequence();
    for (FileKind kind : FileKind.values()) {
      FileSet set = version.getSet(kind);
      Horizons horizons = set.horizons();
      List<Mutation> puts = new ArrayList<>();
      for (Mutation mutation : mutations) {
        if (mutation.table() == Table.ARCHIVE_EXPIRY) {
          ArchiveExpiry expiry = ArchiveExpiry.decode(mutation);
          long time = kind == FileKind.RUNS ? expiry.runHorizon() : expiry.historyHorizon();
          horizons = horizons.withTime(expiry.slots(), earlier -> Math.max(earlier, time));
        } else if (FileKind.forTable(mutation.table()) == kind) {
          puts.add(mutation);
        }
      }
      if (!horizons.equals(set.horizons())) {
        ArchiveManifest.putHorizons(batch, kind, horizons);
      }
      StagedRows staged =
          logRows(kind, set.staged(), version.sequence(), Block.encodeMutations(puts), batch);
      version = version.withSet(kind, set.withHorizons(horizons).withStaged(staged, set.sealing()));
    }
    commitVersion(version, batch);
  }

  /** Deletes the rows and the horizons of {@code slots}. No seal may be in progress. */
  void deleteSlots(SlotRange slots) {
    if (latest.sequence() == 0) {
      return;
    }
    var batch = new WriteBatch();
    ArchiveVersion version = latest.withNextSequence();
    for (FileKind kind : FileKind.values()) {
      FileSet set = version.getSet(kind);
      var keptRows = new Block.Builder();
      RowSource source = set.staged().openCursor();
      for (source.seek(new byte[0]); source.getKey() != null; source.next()) {
        byte[] key = requireNonNull(source.getKey());
        if (!slots.contains(ArchiveKeys.getSlot(key))) {
          keptRows.addRow(key, source.getValue());
        }
      }
      takeLog(kind).sequences.forEach(number -> ArchiveManifest.deleteLog(batch, kind, number));
      StagedRows staged =
          logRows(kind, StagedRows.EMPTY, version.sequence(), keptRows.takeBytes(), batch);
      List<LiveFile> files = set.files().stream().map(live -> live.withoutSlots(slots)).toList();
      files.stream()
          .filter(live -> !set.files().contains(live))
          .forEach(live -> ArchiveManifest.putFile(batch, live));
      Horizons horizons = set.horizons().withTime(slots, _ -> 0);
      ArchiveManifest.putHorizons(batch, kind, horizons);
      version = version.withSet(kind, new FileSet(staged, StagedRows.EMPTY, files, horizons));
    }
    commitVersion(version, batch);
  }

  /** Moves the staged rows to {@link FileSet#sealing}, and returns their writes. */
  StagingLog beginSeal(FileKind kind) {
    FileSet set = latest.getSet(kind);
    publishVersion(latest.withSet(kind, set.withStaged(StagedRows.EMPTY, set.staged())));
    return takeLog(kind);
  }

  /** Replaces the rows of {@link #beginSeal} by {@code file}, which is null if all had expired. */
  void finishSeal(FileKind kind, StagingLog log, @Nullable ArchiveFile file) {
    var batch = new WriteBatch();
    log.sequences.forEach(sequence -> ArchiveManifest.deleteLog(batch, kind, sequence));
    FileSet set = latest.getSet(kind);
    LiveFile added =
        file == null ? null : new LiveFile(file, log.sequences.getLast(), new BitSet());
    commitFiles(
        latest, kind, set.withStaged(set.staged(), StagedRows.EMPTY), List.of(), added, batch);
  }

  /** Adds {@code file} as the latest. It has no key of a staged row. */
  void addFile(ArchiveFile file) {
    ArchiveVersion version = latest.withNextSequence();
    var added = new LiveFile(file, version.sequence(), new BitSet());
    commitFiles(version, file.kind, version.getSet(file.kind), List.of(), added, new WriteBatch());
  }

  /** Adds files that precede all others, and are in the order from the earliest to the latest. */
  void addOldestFiles(List<LiveFile> added) {
    var batch = new WriteBatch();
    ArchiveVersion version = latest.withNextSequence();
    long sequence = version.streamFiles().mapToLong(live -> live.sequence).reduce(0, Math::min);
    for (LiveFile unordered : added.reversed()) {
      LiveFile live = unordered.withSequence(--sequence);
      ArchiveManifest.putFile(batch, live);
      FileSet set = version.getSet(live.file.kind);
      List<LiveFile> files = new ArrayList<>(set.files());
      files.addFirst(live);
      version = version.withSet(live.file.kind, set.withFiles(files));
    }
    commitVersion(version, batch);
  }

  /** Replaces adjacent files by one with the same visible rows, or by none. */
  void replaceFiles(FileKind kind, List<ArchiveFile> removed, @Nullable LiveFile added) {
    commitFiles(latest, kind, latest.getSet(kind), removed, added, new WriteBatch());
  }

  private void commitFiles(
      ArchiveVersion version,
      FileKind kind,
      FileSet set,
      List<ArchiveFile> removed,
      @Nullable LiveFile added,
      WriteBatch batch) {
    List<LiveFile> files = new ArrayList<>(set.files());
    files.removeIf(live -> removed.contains(live.file));
    removed.forEach(file -> ArchiveManifest.deleteFile(batch, file));
    if (added != null) {
      files.add(added);
      files.sort(Comparator.comparingLong(live -> live.sequence));
      ArchiveManifest.putFile(batch, added);
    }
    commitVersion(version.withSet(kind, set.withFiles(files)), batch);
  }

  private void commitVersion(ArchiveVersion version, WriteBatch batch) {
    ArchiveManifest.putSequence(batch, version.sequence());
    latest = version;
    inner.write(batch);
    previous = version;
  }

  private void publishVersion(ArchiveVersion version) {
    latest = version;
    previous = version;
  }

  private StagingLog takeLog(FileKind kind) {
    return requireNonNull(logsByKind.put(kind, new StagingLog()));
  }

  private StagedRows logRows(
      FileKind kind, StagedRows staged, long sequence, byte[] encoded, WriteBatch batch) {
    if (encoded.length == 0) {
      return staged;
    }
    ArchiveManifest.putLog(batch, kind, sequence, encoded);
    return stageRows(kind, staged, sequence, encoded);
  }

  private StagedRows stageRows(FileKind kind, StagedRows staged, long sequence, byte[] encoded) {
    var rows = new Block(encoded);
    StagingLog log = getLog(kind);
    log.sequences.add(sequence);
    log.sizeBytes += encoded.length;
    log.rowCount += rows.getRowCount();
    return staged.withRows(rows);
  }
}
