package dev.mailrun.sdk.internal.replay;

import com.google.protobuf.ByteString;
import dev.mailrun.protocol.MarkerKind;
import dev.mailrun.protocol.RandomSeeds;
import dev.mailrun.protocol.ScopeRecord;
import dev.mailrun.protocol.Task;
import java.util.random.RandomGenerator;

/**
 * Records the random values of one history. A new value derives from the run's secret seed and the
 * number of earlier draws. So a restored run draws the values that it drew after the backup, and
 * its children keep their idempotency keys. The node changes the seed if a reset discards a draw.
 */
final class RandomValues implements ScopedState {
  private final HistoryCursor cursor;
  private final MarkerRecorder markers;
  private final RandomGenerator unseededRandom;
  private int drawCount;

  /**
   * The position after the last record of a scope that has no count, or 0. The draws within that
   * scope are unknown, so later values also derive from this position, and repeat none of them.
   */
  private int countStartPosition;

  /** {@code unseededRandom} serves the tasks that have no seed. */
  RandomValues(HistoryCursor cursor, MarkerRecorder markers, RandomGenerator unseededRandom) {
    this.cursor = cursor;
    this.markers = markers;
    this.unseededRandom = unseededRandom;
  }

  long recordLong() {
    long value = markers.recordValue(MarkerKind.MARKER_KIND_RANDOM, this::drawLong);
    drawCount++;
    return value;
  }

  private long drawLong() {
    Task task = cursor.getTask();
    if (task.getRandomSeed().isEmpty()) {
      return unseededRandom.nextLong();
    }
    ByteString value =
        new RandomSeeds()
            .deriveSeed(
                task.getRandomSeed(),
                task.getGeneration() - task.getResetCount(),
                countStartPosition + "/" + drawCount);
    return value.asReadOnlyByteBuffer().getLong();
  }

  @Override
  public void saveState(ScopeRecord.Builder scope) {
    // Only a partition that accepts these fields has seeds.
    if (!cursor.getTask().getRandomSeed().isEmpty()) {
      scope.setRandomDrawCount(drawCount).setRandomCountStartPosition(countStartPosition);
    }
  }

  @Override
  public void restoreState(ScopeRecord scope) {
    drawCount = scope.getRandomDrawCount();
    countStartPosition =
        scope.hasRandomDrawCount() ? scope.getRandomCountStartPosition() : cursor.getPosition();
  }
}
