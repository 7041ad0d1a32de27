package dev.mailrun.sdk.internal.replay;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.mailrun.protocol.MarkerKind;
import dev.mailrun.protocol.ScopeRecord;
import java.util.UUID;

/**
 * Records the random values of one history. A new value derives from the run and from the number of
 * earlier draws, so a run that is restored from a backup draws the values that it drew after that
 * backup, and its children and steps keep their idempotency keys. A reset changes the values.
 */
final class RandomValues implements ScopedState {
  /** Partitions of an earlier version refuse {@code ScopeRecord.random_draw_count}. */
  private static final int FIRST_COUNTING_VERSION = 5;

  private final RunIdentity run;
  private final HistoryCursor cursor;
  private final MarkerRecorder markers;
  private int drawCount;

  /**
   * The position after the last record of a scope that has no count, or 0. The draws within that
   * scope are unknown, so later values also derive from this position, and repeat none of them.
   */
  private int countStartPosition;

  RandomValues(RunIdentity run, HistoryCursor cursor, MarkerRecorder markers) {
    this.run = run;
    this.cursor = cursor;
    this.markers = markers;
  }

  long recordLong() {
    long value = markers.recordValue(MarkerKind.MARKER_KIND_RANDOM, this::deriveLong);
    drawCount++;
    return value;
  }

  private long deriveLong() {
    String identity =
        "random/"
            + run.instanceId()
            + "/"
            + run.taskGeneration()
            + "/"
            + countStartPosition
            + "/"
            + drawCount
            + "/"
            + run.runId();
    UUID digest = UUID.nameUUIDFromBytes(identity.getBytes(UTF_8));
    // The constant bits of the two halves are at different indexes.
    return digest.getMostSignificantBits() ^ digest.getLeastSignificantBits();
  }

  @Override
  public void saveState(ScopeRecord.Builder scope) {
    if (cursor.getTask().getStateMachineVersion() >= FIRST_COUNTING_VERSION) {
      scope.setRandomDrawCount(drawCount).setRandomCountStartPosition(countStartPosition);
    }
  }

  @Override
  public void restoreState(ScopeRecord scope) {
    if (scope.hasRandomDrawCount()) {
      drawCount = scope.getRandomDrawCount();
      countStartPosition = scope.getRandomCountStartPosition();
    } else {
      countStartPosition = cursor.getPosition();
    }
  }
}
