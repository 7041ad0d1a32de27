package dev.mailrun.storage.archive;

import java.nio.ByteBuffer;

/**
 * Why a node's disk may hold erased bytes.
 *
 * @param erasureTime the log time of the oldest erasure that no scrub has covered, or 0
 * @param hasForeignGarbage whether the store has lost or received a partition since the last scrub.
 *     Its files may then hold bytes whose erasure only other nodes apply
 * @param lastScrubTime when the last complete scrub began, or 0
 */
public record ScrubState(long erasureTime, boolean hasForeignGarbage, long lastScrubTime) {
  /** Nothing is stored before the first erasure, so any earlier garbage counts as foreign. */
  static final ScrubState INITIAL = new ScrubState(0, true, 0);

  static final ScrubState CLEAN = new ScrubState(0, false, 0);

  static ScrubState decode(ByteBuffer input) {
    return new ScrubState(input.getLong(), input.get() != 0, input.getLong());
  }

  byte[] encode() {
    return ByteBuffer.allocate(2 * Long.BYTES + 1)
        .putLong(erasureTime)
        .put((byte) (hasForeignGarbage ? 1 : 0))
        .putLong(lastScrubTime)
        .array();
  }

  /** Returns the state with the reasons of both. */
  ScrubState merge(ScrubState other) {
    return new ScrubState(
        erasureTime == 0 || other.erasureTime == 0
            ? erasureTime + other.erasureTime
            : Math.min(erasureTime, other.erasureTime),
        hasForeignGarbage || other.hasForeignGarbage,
        Math.max(lastScrubTime, other.lastScrubTime));
  }
}
