package dev.mailrun.storage.archive;

import dev.mailrun.engine.store.ArchiveRows;
import dev.mailrun.engine.store.Table;

/** The two sets of files. They are separate because their rows have different retentions. */
enum FileKind {
  /** Every start probes the filter of each file, so they are few. */
  RUNS(1, ".runs", 12),
  /** They are most of the bytes, and more files mean fewer rewrites. */
  HISTORIES(2, ".histories", 96);

  final byte formatId;
  final String suffix;

  /** Merges end at one part in this many of the size of all files. */
  final int finalSizeDivisor;

  FileKind(int formatId, String suffix, int finalSizeDivisor) {
    this.formatId = (byte) formatId;
    this.suffix = suffix;
    this.finalSizeDivisor = finalSizeDivisor;
  }

  static FileKind forTable(Table table) {
    return ArchiveRows.expiresWithHistories(table) ? HISTORIES : RUNS;
  }
}
