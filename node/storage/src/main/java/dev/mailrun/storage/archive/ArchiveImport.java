package dev.mailrun.storage.archive;

import static java.util.Objects.requireNonNull;

import dev.mailrun.protocol.SlotRange;
import dev.mailrun.protocol.Slots;
import dev.mailrun.storage.archive.ArchiveCopies.Copy;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Writes the shares of an {@link ArchiveExport} to files, block for block, and adds them to a store
 * all at once. Until then they are {@link ArchiveCopies}, which no read sees.
 *
 * <p>The calls that block must not overlap, nor may the slots of concurrent imports.
 */
public final class ArchiveImport {
  private final ArchiveStore store;
  private final ArchiveCopies copies;
  private final SlotRange slots;
  private final List<ArchiveShare> shares;
  private @Nullable ArchiveFileWriter writer;
  private int writtenShareIndex;

  /** It does not block, and holds nothing until the first frames. */
  public ArchiveImport(ArchiveStore store, SlotRange slots, List<ArchiveShare> shares) {
    this.store = store;
    this.copies = store.getCopies();
    this.slots = slots;
    this.shares = shares;
  }

  /** Returns the indexes of the shares that have a copy. It does not block. */
  public List<Integer> listCopiedShares() {
    return IntStream.range(0, shares.size())
        .filter(index -> copies.findCopy(shares.get(index), slots) != null)
        .boxed()
        .toList();
  }

  boolean usesCopy(Copy copy) {
    return copy.belongsTo(slots)
        && shares.stream().anyMatch(share -> share.fileId() == copy.sourceId());
  }

  /** Returns false if a frame is damaged or out of order, after which the caller must abandon. */
  public boolean writeFrames(ArchiveExport.Frames frames) {
    int shareIndex = frames.shareIndex();
    if (shareIndex < 0
        || shareIndex >= shares.size()
        || frames.frames().isEmpty()
        || (writer != null && shareIndex != writtenShareIndex)) {
      return false;
    }
    ArchiveShare share = shares.get(shareIndex);
    writtenShareIndex = shareIndex;
    writer = writer == null ? store.createWriter(share.getKind(), share.keyCount()) : writer;
    if (!frames.frames().stream().allMatch(writer::tryAddStoredFrame)) {
      return false;
    }
    if (frames.endsShare()) {
      try (ArchiveFile file = requireNonNull(writer.finishFile())) {
        writer = null;
        copies.addCopy(new Copy(file.kind, file.id, share.fileId(), slots));
      }
    }
    return true;
  }

  /**
   * Adds the shares below all rows of the store, like a write, and deletes the other copies of the
   * slots. Returns false, and changes nothing, if a share has no copy.
   */
  public boolean addToStore() {
    if (listCopiedShares().size() < shares.size()) {
      return false;
    }
    List<Copy> used =
        shares.stream().map(share -> requireNonNull(copies.findCopy(share, slots))).toList();
    List<LiveFile> files = new ArrayList<>();
    try {
      for (int index = 0; index < used.size(); index++) {
        files.add(openLiveFile(used.get(index), shares.get(index)));
      }
    } catch (RuntimeException e) {
      files.forEach(live -> live.file.close());
      throw e;
    }
    store.recordForeignGarbage();
    if (!files.isEmpty()) {
      store.addOldestFiles(files);
    }
    used.forEach(copies::releaseCopy);
    copies.removeCopies(copy -> copy.belongsTo(slots)).run();
    return true;
  }

  private LiveFile openLiveFile(Copy copy, ArchiveShare share) {
    var deletedSlots = (BitSet) share.deletedSlots().clone();
    deletedSlots.set(0, slots.firstSlot());
    deletedSlots.set(slots.endSlot(), Slots.COUNT);
    long totalBytes =
        shares.stream()
            .filter(other -> other.getKind() == share.getKind())
            .mapToLong(ArchiveShare::sizeBytes)
            .sum();
    boolean isFinal = store.isFinalShare(share, totalBytes);
    return new LiveFile(copies.openFile(copy), 0, deletedSlots, isFinal);
  }

  /** Deletes the file of an incomplete share. The complete ones remain. */
  public void abandon() {
    if (writer != null) {
      writer.deleteFile();
      writer = null;
    }
  }
}
