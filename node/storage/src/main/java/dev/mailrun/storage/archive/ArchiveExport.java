package dev.mailrun.storage.archive;

import static java.util.Objects.requireNonNull;

import dev.mailrun.engine.store.ArchiveExpiry;
import dev.mailrun.engine.store.ArchiveRows;
import dev.mailrun.engine.store.Table;
import dev.mailrun.engine.store.WriteBatch;
import dev.mailrun.protocol.SlotRange;
import dev.mailrun.protocol.Slots;
import dev.mailrun.storage.StoreKeys;
import java.util.ArrayDeque;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The archive of some slots after one write, as shares of its files and the mutations that no file
 * has. Another store has the same rows once it has written those mutations, and added the shares
 * with an {@link ArchiveImport}. It may write later mutations before it adds the shares.
 *
 * <p>An export pins its files. Calls must not overlap, and only {@link #readFrames} blocks.
 */
public final class ArchiveExport implements AutoCloseable {
  /** Consecutive frames of the share with the index {@code shareIndex}. */
  public record Frames(int shareIndex, List<byte[]> frames, boolean endsShare) {}

  private final ArchiveSnapshot snapshot;
  private final SlotRange slots;
  private final List<LiveFile> files;
  private final List<ArchiveShare> shares;
  private final ArrayDeque<WriteBatch.Mutation> mutations = new ArrayDeque<>();
  private final ArrayDeque<Integer> pendingShareIndexes = new ArrayDeque<>();
  private @Nullable ShareReader reader;

  ArchiveExport(ArchiveSnapshot snapshot, SlotRange slots) {
    this.snapshot = snapshot;
    this.slots = slots;
    files = snapshot.version.streamFiles().filter(this::hasLiveRows).toList();
    shares = files.stream().map(live -> live.describeShare(slots)).toList();
    for (int index = 0; index < files.size(); index++) {
      pendingShareIndexes.add(index);
    }
    ArchiveRows.TABLES.forEach(this::addStagedRows);
    addExpiries();
  }

  private boolean hasLiveRows(LiveFile live) {
    Horizons horizons = snapshot.version.getSet(live.file.kind).horizons();
    return live.findLiveSlot(slots.firstSlot(), slots.endSlot(), horizons) >= 0;
  }

  private void addStagedRows(Table table) {
    FileSet set = snapshot.version.getSet(FileKind.forTable(table));
    byte[] endKey = StoreKeys.encodeKey(table, Slots.encodeKeyPrefix(slots.endSlot()));
    MergingCursor rows = set.withFiles(List.of()).openCursor(endKey, /* keepsTombstones= */ true);
    byte[] startKey = StoreKeys.encodeKey(table, Slots.encodeKeyPrefix(slots.firstSlot()));
    for (boolean found = rows.seek(startKey); found; found = rows.next()) {
      mutations.add(
          new WriteBatch.Mutation(table, StoreKeys.decodeKey(rows.getKey()), rows.getValue()));
    }
  }

  /** The shares still have expired rows. */
  private void addExpiries() {
    Horizons runs = snapshot.version.runs().horizons();
    Horizons histories = snapshot.version.histories().horizons();
    var batch = new WriteBatch();
    // The controller's slot follows those of runs.
    for (int slot = slots.firstSlot(); slot < Math.min(slots.endSlot(), Slots.COUNT); ) {
      int endSlot =
          Math.min(slots.endSlot(), Math.min(runs.findEndSlot(slot), histories.findEndSlot(slot)));
      if (runs.getTime(slot) > 0 || histories.getTime(slot) > 0) {
        new ArchiveExpiry(new SlotRange(slot, endSlot), runs.getTime(slot), histories.getTime(slot))
            .addTo(batch);
      }
      slot = endSlot;
    }
    mutations.addAll(batch.getMutations());
  }

  /** Returns the shares of each kind from the earliest to the latest. */
  public List<ArchiveShare> getShares() {
    return shares;
  }

  /** Omits the shares that the importing store has. It must precede {@link #readFrames}. */
  public void skipShares(List<Integer> shareIndexes) {
    pendingShareIndexes.removeAll(shareIndexes);
  }

  public boolean hasMutations() {
    return !mutations.isEmpty();
  }

  public boolean hasFrames() {
    return !pendingShareIndexes.isEmpty();
  }

  /** Removes mutations of about {@code maxBytes}. */
  public WriteBatch takeMutations(int maxBytes) {
    var batch = new WriteBatch();
    while (hasMutations() && batch.getSizeBytes() < maxBytes) {
      batch.add(mutations.removeFirst());
    }
    return batch;
  }

  /** Reads about {@code maxBytes}, and throws a {@code CorruptionException} if they are damaged. */
  public Frames readFrames(int maxBytes) {
    int shareIndex = requireNonNull(pendingShareIndexes.peek(), "all shares have been read");
    ShareReader current =
        reader == null ? new ShareReader(files.get(shareIndex).file, slots) : reader;
    List<byte[]> frames = current.readFrames(maxBytes);
    reader = current.isExhausted() ? null : current;
    if (current.isExhausted()) {
      pendingShareIndexes.removeFirst();
    }
    return new Frames(shareIndex, frames, current.isExhausted());
  }

  @Override
  public void close() {
    snapshot.close();
  }
}
