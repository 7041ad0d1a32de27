package dev.mailrun.engine.index;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import dev.mailrun.engine.item.RecordCodec;
import dev.mailrun.engine.item.RunItems;
import dev.mailrun.engine.record.Run;
import dev.mailrun.engine.store.KeyValueReader;
import dev.mailrun.engine.store.Table;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/**
 * The format of DEAD_LETTERS: the key of a run, and as the value its number of unacknowledged dead
 * letters. The value is empty if state machine version 1 last changed the run.
 */
public final class DeadLetterIndex {
  private DeadLetterIndex() {}

  /** Returns the number of dead letters of the entry at {@code cursor}. It may read the store. */
  public static long countDeadLetters(KeyValueReader store, KeyValueReader.Cursor cursor) {
    byte[] value = cursor.getValue();
    if (value.length > 0) {
      return ByteBuffer.wrap(value).getLong();
    }
    byte[] record = store.get(Table.RUNS, cursor.getKey());
    return record == null ? 0 : RecordCodec.decodeRecord(record).getDeadLetterCount();
  }

  /** Returns the value of the entry of {@code run}, or null if it has none. */
  static @Nullable ByteString encodeValue(Run run) {
    if (run.record.getDeadLetterCount() == 0) {
      return null;
    }
    return run.record.getFirstDeadLetterSequence() == 0
        ? ByteString.EMPTY
        : UnsafeByteOperations.unsafeWrap(RunItems.encodeNumber(run.record.getDeadLetterCount()));
  }
}
