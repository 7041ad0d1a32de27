package dev.mailrun.storage.archive;

import java.util.stream.Stream;

/**
 * The archive after some write. It is immutable.
 *
 * @param sequence counts the writes that changed a row. Sealing and merging change none
 */
record ArchiveVersion(long sequence, FileSet runs, FileSet histories) {
  FileSet getSet(FileKind kind) {
    return kind == FileKind.RUNS ? runs : histories;
  }

  ArchiveVersion withSet(FileKind kind, FileSet set) {
    return kind == FileKind.RUNS
        ? new ArchiveVersion(sequence, set, histories)
        : new ArchiveVersion(sequence, runs, set);
  }

  ArchiveVersion withNextSequence() {
    return new ArchiveVersion(sequence + 1, runs, histories);
  }

  boolean hasStagedRows() {
    return !runs.staged().isEmpty() || !histories.staged().isEmpty();
  }

  Stream<LiveFile> streamFiles() {
    return Stream.concat(runs.files().stream(), histories.files().stream());
  }
}
