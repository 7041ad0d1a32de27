package dev.mailrun.storage.archive;

import dev.mailrun.protocol.SlotRange;
import dev.mailrun.storage.disk.CorruptionException;
import java.util.Comparator;
import org.jspecify.annotations.Nullable;

/**
 * Verifies the blocks of an archive's files in an endless cycle, in the order of their IDs. It pins
 * no file between calls, and leaves no block in the page cache. Calls block and must not overlap.
 */
public final class ArchiveScrubber {
  private final ArchiveStore store;
  private long fileId;

  /** The next key in the file with {@link #fileId}, or null for its first. */
  private byte @Nullable [] resumeKey;

  /** With a random {@code firstFileId}, a node that restarts often still reaches every file. */
  public ArchiveScrubber(ArchiveStore store, long firstFileId) {
    this.store = store;
    fileId = firstFileId;
  }

  /**
   * Verifies about {@code maxBytes} of one file, and returns their number. It throws a {@code
   * CorruptionException} for a damaged block, which the next call reads again, and for damage that
   * the store's maintenance has found.
   */
  public long verifyBlocks(int maxBytes) {
    CorruptionException known = store.findDamage();
    if (known != null) {
      throw known;
    }
    try (ArchiveSnapshot snapshot = store.openArchiveSnapshot()) {
      snapshot.closeInner();
      ArchiveFile file =
          snapshot
              .version
              .streamFiles()
              .map(live -> live.file)
              .min(Comparator.comparing(each -> each.id - fileId, Long::compareUnsigned))
              .orElse(null);
      if (file == null) {
        return 0;
      }
      var reader = new ShareReader(file, SlotRange.ALL);
      if (file.id == fileId && resumeKey != null) {
        reader.skipTo(resumeKey);
      }
      long sizeBytes = reader.readFrames(maxBytes).stream().mapToLong(frame -> frame.length).sum();
      resumeKey = reader.getNextKey();
      fileId = reader.isExhausted() ? file.id + 1 : file.id;
      return sizeBytes;
    }
  }
}
