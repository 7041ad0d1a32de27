package dev.mailrun.engine.deadletter;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import dev.mailrun.engine.index.RunIndex;
import dev.mailrun.engine.item.RecordCodec;
import dev.mailrun.engine.item.RunItems;
import dev.mailrun.engine.item.RunKeys;
import dev.mailrun.engine.record.Run;
import dev.mailrun.engine.store.KeyValueReader;
import dev.mailrun.engine.store.Table;
import java.nio.ByteBuffer;
import java.util.Map;

/**
 * The format of DEAD_LETTERS: the key of a run, and as the value its number of unacknowledged dead
 * letters. The value is empty if state machine version 1 last changed the run.
 */
public final class DeadLetterIndex implements RunIndex.ByKey {
  @Override
  public Table getTable() {
    return Table.DEAD_LETTERS;
  }

  @Override
  public Map<ByteString, ByteString> deriveRows(Run run) {
    long letterCount = run.record.getDeadLetterCount();
    if (letterCount == 0) {
      return Map.of();
    }
    return Map.of(
        UnsafeByteOperations.unsafeWrap(RunKeys.encodeRunKey(run.runId)),
        run.record.getFirstDeadLetterSequence() == 0
            ? ByteString.EMPTY
            : UnsafeByteOperations.unsafeWrap(RunItems.encodeNumber(letterCount)));
  }

  /** Returns the number of dead letters of the entry at {@code cursor}. It may read the store. */
  public static long countDeadLetters(KeyValueReader store, KeyValueReader.Cursor cursor) {
    byte[] value = cursor.getValue();
    if (value.length > 0) {
      return ByteBuffer.wrap(value).getLong();
    }
    byte[] record = store.get(Table.RUNS, cursor.getKey());
    return record == null ? 0 : RecordCodec.decodeRecord(record).getDeadLetterCount();
  }
}
