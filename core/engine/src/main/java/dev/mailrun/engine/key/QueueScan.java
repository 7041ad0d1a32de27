package dev.mailrun.engine.key;

import dev.mailrun.engine.context.LogContext;
import dev.mailrun.engine.format.KeyRecord;
import dev.mailrun.engine.format.QueueCursors;
import dev.mailrun.engine.format.QueueCursorsOrBuilder;
import dev.mailrun.engine.format.QueuedEvent;
import dev.mailrun.engine.record.Run;
import dev.mailrun.engine.time.Millis;
import dev.mailrun.protocol.Keys;
import dev.mailrun.protocol.Limits;
import java.util.List;

/**
 * Makes dead letters of the events behind a buffered one that stays first in the queue, for one
 * command. Each leaves an item without an event, which keeps its number until that event has left.
 */
final class QueueScan {
  private final Run key;
  private final KeyRecord.Builder state;
  private final long answeredEnd;
  private final long now;
  private final LogContext context;
  private int examinedCount;
  private long copiedBytes;

  /** No receiver may still store an event below {@code answeredEnd}. */
  QueueScan(Run key, long answeredEnd, long now, LogContext context) {
    this.key = key;
    this.state = key.record.getKeyRecordBuilder();
    this.answeredEnd = answeredEnd;
    this.now = now;
    this.context = context;
  }

  /** Precedes the addition of {@code queued} at the end of the queue. */
  static void recordEvent(KeyRecord.Builder state, QueuedEvent queued, LogContext context) {
    QueueCursors.Builder cursors = state.getCursorsBuilder();
    if (state.getFirstEvent() == state.getEndEvent()) {
      cursors.clear();
    }
    if (!queued.getBuffer()) {
      cursors.setUnbufferedEnd(state.getEndEvent() + 1);
      return;
    }
    // Unlike the upper bound in expires_at, log time decreases only by a rewind.
    long expiryTime =
        Millis.addSaturated(
            context.now(), Keys.getBufferTimeoutMillis(context.policy().getKeyBufferTimeoutMs()));
    boolean followsVersion4 =
        cursors.getLastExpiryTime() == 0 && state.getBufferedEnd() > state.getFirstEvent();
    if (expiryTime < cursors.getLastExpiryTime() || followsVersion4) {
      removePassedStarts(state);
      cursors.addBufferedStarts(state.getEndEvent());
    }
    state.setQueueDueAt(Math.min(state.getQueueDueAt(), queued.getExpiresAt()));
    cursors.setLastExpiryTime(expiryTime);
  }

  private static void removePassedStarts(KeyRecord.Builder state) {
    List<Long> starts =
        state.getCursorsOrBuilder().getBufferedStartsList().stream()
            .filter(start -> start > state.getFirstEvent())
            .distinct()
            .toList();
    state.getCursorsBuilder().clearBufferedStarts().addAllBufferedStarts(starts);
  }

  /** Precedes the adjustment of a record to the rewinds since its last change. */
  static void recordRewind(Run key, LogContext context) {
    KeyRecord.Builder state = key.record.getKeyRecordBuilder();
    if (key.record.getTotalRewindMs() != context.clock().getIndexOffsetMillis()
        && state.getBufferedEnd() > state.getFirstEvent()) {
      state
          .getCursorsBuilder()
          .setRewoundEnd(state.getEndEvent())
          .setRewoundAt(context.clock().getLatestTime());
      state.setQueueDueAt(Math.min(state.getQueueDueAt(), KeyRecords.IMMEDIATELY));
    }
  }

  static long getExpiryTime(KeyRecord.Builder state, long number, QueuedEvent queued) {
    QueueCursorsOrBuilder cursors = state.getCursorsOrBuilder();
    long timeoutMillis = queued.getExpiresAt() - queued.getEvent().getAcceptedAt();
    return number < cursors.getRewoundEnd()
        ? Math.min(
            queued.getExpiresAt(), Millis.addSaturated(cursors.getRewoundAt(), timeoutMillis))
        : queued.getExpiresAt();
  }

  /**
   * Examines a bounded number of events, and lowers the due time of the queue to that of the next.
   */
  void expireEvents() {
    removePassedStarts(state);
    QueueCursors.Builder cursors = state.getCursorsBuilder();
    long firstNumber = Math.max(cursors.getFirstUnbuffered(), state.getFirstEvent());
    cursors.setFirstUnbuffered(expireRange(firstNumber, cursors.getUnbufferedEnd(), false));
    for (int index = 0; index < cursors.getBufferedStartsCount(); index++) {
      cursors.setBufferedStarts(
          index, expireRange(cursors.getBufferedStarts(index), state.getEndEvent(), true));
    }
  }

  /** Returns the number at which to continue. It skips the events of the other kind. */
  private long expireRange(long firstNumber, long endNumber, boolean isBuffered) {
    long number = firstNumber;
    for (; number < Math.min(endNumber, answeredEnd); number++) {
      if (++examinedCount > KeyQueue.MAX_REMOVED_COUNT || copiedBytes >= Limits.PAGE_BYTES) {
        lowerDueTime(KeyRecords.IMMEDIATELY);
        break;
      }
      QueuedEvent queued = KeyQueue.getEvent(key, number);
      if (queued.getBuffer() != isBuffered || !queued.hasEvent()) {
        continue;
      }
      if (!queued.getIsResolved()) {
        long expiryTime = getExpiryTime(state, number, queued);
        if (isBuffered && (now < expiryTime || context.policy().getTimeoutsHeld())) {
          lowerDueTime(expiryTime);
          break;
        }
        copiedBytes += KeyQueue.addDeadLetter(key, queued.getEvent().toBuilder());
      }
      KeyQueue.releaseEvent(key, queued.getEvent());
      KeyReferences.recordDequeued(key, queued.getEvent().getReferenceId(), number);
      KeyQueue.putEvent(key, number, queued.toBuilder().clearEvent().setIsResolved(true).build());
      state
          .getCursorsBuilder()
          .setReleasedCount(state.getCursorsOrBuilder().getReleasedCount() + 1);
    }
    return number;
  }

  private void lowerDueTime(long time) {
    state.setQueueDueAt(Math.min(state.getQueueDueAt(), time));
  }
}
