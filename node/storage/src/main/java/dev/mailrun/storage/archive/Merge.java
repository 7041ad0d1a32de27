package dev.mailrun.storage.archive;

import java.util.BitSet;
import java.util.List;

/** Copies the visible rows of adjacent files into a new one, a few at a time. */
final class Merge {
  final FileKind kind;
  final List<LiveFile> inputs;

  /** About the size of the result. */
  final long liveBytes;

  /** The slots that the store has deleted since the merge began. */
  final BitSet deletedSlots = new BitSet();

  final ArchiveFileWriter writer;
  private final MergingCursor rows;
  private boolean isStarted;
  private boolean hasRow = true;

  Merge(FileSet set, List<LiveFile> inputs, ArchiveFileWriter writer) {
    this.kind = inputs.getFirst().file.kind;
    this.inputs = inputs;
    this.liveBytes = estimateLiveBytes(set, inputs);
    this.writer = writer;
    // Even the first file keeps its tombstones, since an import may yet add earlier files.
    rows =
        FileSet.createForFiles(inputs, set.horizons())
            .openCursor(ArchiveKeys.END, /* keepsTombstones= */ true);
  }

  static long estimateLiveBytes(FileSet set, List<LiveFile> inputs) {
    return inputs.stream().mapToLong(live -> live.estimateLiveBytes(set.horizons())).sum();
  }

  boolean isDone() {
    return !hasRow;
  }

  /** Copies rows of about {@code maxBytes} before the compression of blocks, and returns that. */
  long copyRows(long maxBytes) {
    if (!isStarted) {
      // Any number of merges may wait for their turn, and until then they hold no block.
      isStarted = true;
      hasRow = rows.seek(new byte[1]);
    }
    long copiedBytes = 0;
    for (; hasRow && copiedBytes < maxBytes; hasRow = rows.next()) {
      copiedBytes += rows.copyRowTo(writer);
    }
    return copiedBytes;
  }

  List<ArchiveFile> listInputFiles() {
    return inputs.stream().map(live -> live.file).toList();
  }
}
