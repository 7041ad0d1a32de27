package dev.mailrun.replication;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.mailrun.replication.proto.Checkpoint;
import dev.mailrun.replication.proto.EncodedRows;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class CheckpointHistoryTest {
  /** Three pages, the last of them partly used. */
  private static final int ROW_BYTES = 10_000;

  /** Holds three checkpoints. */
  private final PagePool pool = new PagePool(40 << 10);

  private final CheckpointHistory history = new CheckpointHistory(pool);

  @Test
  void fullPoolReusesThePagesOfTheOldestCheckpoint() {
    addCheckpoints(1, 2, 3, 4, 5);

    assertThat(listIndexes(history)).containsExactly(3L, 4L, 5L);
  }

  @Test
  void fullPoolKeepsPinnedCheckpointsInsteadOfNewOnes() {
    history.tick(1);

    addCheckpoints(1, 2, 3, 4, 5);

    assertThat(listIndexes(history)).containsExactly(2L, 3L, 4L);
  }

  @Test
  void onlyUnpinnedCheckpointsExpire() {
    addCheckpoints(1, 2, 3);

    for (int tick = 1; tick < CheckpointHistory.RETENTION_TICKS; tick++) {
      history.tick(2);
    }
    assertThat(listIndexes(history)).containsExactly(1L, 2L, 3L);
    history.tick(2);

    assertThat(listIndexes(history)).containsExactly(3L);
  }

  @Test
  void replacedAndClearedCheckpointsReleaseTheirPages() {
    addCheckpoints(1, 1, 1, 2);
    history.clear();

    addCheckpoints(3, 4, 5);

    assertThat(listIndexes(history)).containsExactly(3L, 4L, 5L);
  }

  @Test
  void unpinnedGroupYieldsANearlyFullPool() {
    var sharedPool = new PagePool(16 * 3 * 4096);
    var unpinned = new CheckpointHistory(sharedPool);
    var pinned = new CheckpointHistory(sharedPool);
    for (long index = 1; index <= 16; index++) {
      unpinned.add(createCheckpoint(index));
    }

    for (long index = 1; index <= 16; index++) {
      unpinned.tick(Long.MAX_VALUE);
      pinned.tick(0);
      pinned.add(createCheckpoint(index));
    }

    assertThat(listIndexes(pinned)).hasSize(16);
    assertThat(listIndexes(unpinned)).isEmpty();
  }

  private void addCheckpoints(long... indexes) {
    for (long index : indexes) {
      history.add(createCheckpoint(index));
    }
  }

  /** Also checks that each checkpoint is loaded as it was added. */
  private static List<Long> listIndexes(CheckpointHistory history) {
    List<Long> indexes = new ArrayList<>();
    for (var next = history.findNext(0); next != null; next = history.findNext(indexes.getLast())) {
      long index = next.header().getIndex();
      assertThat(next.load()).isEqualTo(createCheckpoint(index));
      indexes.add(index);
    }
    return indexes;
  }

  private static Checkpoint createCheckpoint(long index) {
    byte[] rows = new byte[ROW_BYTES];
    new SplittableRandom(index).nextBytes(rows);
    return Checkpoint.newBuilder()
        .setPreviousIndex(index - 1)
        .setIndex(index)
        .setTerm(7)
        .setMetadata(ByteString.copyFromUtf8("metadata " + index))
        .setRows(EncodedRows.newBuilder().setData(ByteString.copyFrom(rows)).setChecksum(11))
        .build();
  }
}
