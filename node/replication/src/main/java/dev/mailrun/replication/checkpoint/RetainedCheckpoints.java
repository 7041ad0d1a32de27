package dev.mailrun.replication.checkpoint;

import com.google.protobuf.ByteString;
import dev.mailrun.replication.proto.Checkpoint;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.Consumer;

/**
 * The checkpoints of one group that a member has missed, and none while all members keep up.
 * Followers retain them too, because the leader may change before that member returns. There may be
 * gaps, whose entries the member executes (journal/catch-up.md).
 */
public final class RetainedCheckpoints {
  /** Fewer checkpoints are not worth a {@code FastForwarder}'s flush. */
  private static final int MIN_FAST_FORWARD_COUNT = 8;

  private record Retained(Checkpoint header, CheckpointFiles.RowFile file) {}

  private final CheckpointFiles files;
  private final NavigableMap<Long, Retained> retainedByIndex = new TreeMap<>();
  private long firstMissedIndex;

  public RetainedCheckpoints(CheckpointFiles files) {
    this.files = files;
  }

  public void addIfMissed(Checkpoint checkpoint) {
    if (!checkpoint.getMissed() || retainedByIndex.containsKey(checkpoint.getIndex())) {
      return;
    }
    CheckpointFiles.RowFile file = files.createFile(checkpoint.getRows().getData());
    if (file != null) {
      if (retainedByIndex.isEmpty()) {
        firstMissedIndex = checkpoint.getPreviousIndex() + 1;
      }
      // The metadata of a received checkpoint is a view of its whole frame.
      ByteString metadata = ByteString.copyFrom(checkpoint.getMetadata().toByteArray());
      Checkpoint header =
          replaceRows(checkpoint, ByteString.EMPTY).setMetadata(metadata).clearMissed().build();
      retainedByIndex.put(checkpoint.getIndex(), new Retained(header, file));
    }
  }

  /** Returns the first entry that a member may need, or {@link Long#MAX_VALUE} if all keep up. */
  public long getFirstMissedIndex() {
    return retainedByIndex.isEmpty() ? Long.MAX_VALUE : firstMissedIndex;
  }

  public boolean hasCheckpointAfter(long index) {
    return retainedByIndex.higherKey(index) != null;
  }

  public int countCheckpointsAfter(long index) {
    return retainedByIndex.tailMap(index, false).size();
  }

  /** Returns the size of the first checkpoint that ends after {@code index}, which must exist. */
  public int getSizeBytesAfter(long index) {
    return Objects.requireNonNull(retainedByIndex.higherEntry(index)).getValue().file().sizeBytes();
  }

  /** Reads the first checkpoint that ends after {@code index}, which must exist. */
  public void readCheckpointAfter(long index, Consumer<Checkpoint> onRead) {
    Retained next = Objects.requireNonNull(retainedByIndex.higherEntry(index)).getValue();
    boolean manyFollow = countCheckpointsAfter(index) >= MIN_FAST_FORWARD_COUNT;
    files.readFile(
        next.file(),
        rows ->
            onRead.accept(replaceRows(next.header(), rows).setReplacesEntries(manyFollow).build()));
  }

  /** Notes that every member has applied the entries up to {@code index}. */
  public void onAppliedByAll(long index) {
    firstMissedIndex = Math.max(firstMissedIndex, index + 1);
    releaseUpTo(index);
  }

  public void releaseUpTo(long index) {
    while (!retainedByIndex.isEmpty() && retainedByIndex.firstKey() <= index) {
      files.deleteFile(retainedByIndex.pollFirstEntry().getValue().file());
    }
  }

  private static Checkpoint.Builder replaceRows(Checkpoint checkpoint, ByteString data) {
    return checkpoint.toBuilder().setRows(checkpoint.getRows().toBuilder().setData(data));
  }
}
