package dev.mailrun.engine.query;

import dev.mailrun.engine.deadletter.DeadLetters;
import dev.mailrun.engine.format.StoredEvent;
import dev.mailrun.engine.item.RunKeys;
import dev.mailrun.engine.record.Run;
import dev.mailrun.engine.store.KeyValueReader;
import dev.mailrun.protocol.DeadLetter;
import dev.mailrun.protocol.ListDeadLetters;
import dev.mailrun.protocol.Prefixes;
import dev.mailrun.protocol.QueryResult;
import dev.mailrun.protocol.Slots;
import java.nio.ByteBuffer;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * One page of unacknowledged dead letters. DEAD_LETTERS has one key per run, so a position in the
 * listing is a run key followed by the next sequence to examine.
 */
final class DeadLetterListing {
  private final KeyValueReader store;
  private final QueryResult.Builder page;
  private final int pageSize;
  private final String prefix;
  private int operationCount;

  DeadLetterListing(KeyValueReader store, ListDeadLetters request, QueryResult.Builder page) {
    this.store = store;
    this.page = page;
    this.prefix = request.getPrefix();
    this.pageSize = RunQueries.getPageSize(request.getLimit());
  }

  /**
   * Returns the position of the next page, or null at the end of {@code keys}. A position never has
   * the ID of a run outside the prefix.
   */
  byte @Nullable [] fillPage(KeyValueReader.Cursor keys, byte[] position) {
    int keyLength = position.length - Long.BYTES;
    boolean hasSequence = keyLength > RunKeys.SLOT_BYTES;
    byte[] startKey = hasSequence ? Arrays.copyOf(position, keyLength) : position;
    long startSequence = hasSequence ? ByteBuffer.wrap(position).getLong(keyLength) : 0;
    int slot = RunKeys.decodeSlot(startKey);
    for (boolean valid = keys.seek(startKey); valid; valid = keys.next()) {
      byte[] runKey = keys.getKey();
      if (operationCount > ListingHandler.MAX_STORE_OPERATIONS
          && RunKeys.decodeSlot(runKey) > slot) {
        return Slots.encodeKeyPrefix(RunKeys.decodeSlot(runKey));
      }
      slot = RunKeys.decodeSlot(runKey);
      if (!Prefixes.matchesId(prefix, RunKeys.decodeRunId(runKey))) {
        operationCount++;
        continue;
      }
      long nextSequence =
          addDeadLetters(
              ListingHandler.readRun(store, runKey),
              Arrays.equals(runKey, startKey) ? startSequence : 0);
      if (nextSequence != 0) {
        return ByteBuffer.allocate(runKey.length + Long.BYTES)
            .put(runKey)
            .putLong(nextSequence)
            .array();
      }
    }
    return null;
  }

  /** Returns the sequence at which the page became full, or 0 at the end of the mailbox. */
  private long addDeadLetters(Run run, long startSequence) {
    if (!Prefixes.matchesRun(prefix, run.runId, run.record.getWorkflow())) {
      operationCount++;
      return 0;
    }
    long sequence = Math.max(startSequence, DeadLetters.getFirstSequence(run));
    for (; sequence <= run.mailbox.getEventCount(); sequence++) {
      if (page.getDeadLettersCount() == pageSize
          || ++operationCount > ListingHandler.MAX_STORE_OPERATIONS) {
        return sequence;
      }
      StoredEvent event = run.mailbox.getEvent(sequence);
      if (DeadLetters.isUnacknowledged(run, sequence, event)) {
        page.addDeadLetters(
            DeadLetter.newBuilder()
                .setRunId(run.runId)
                .setWorkflow(run.record.getWorkflow())
                .setEvent(RunQueries.describeEvent(run, sequence, event, false)));
      }
    }
    return 0;
  }
}
