package dev.mailrun.replication.log;

import dev.mailrun.replication.proto.LogRecord;
import dev.mailrun.storage.wal.WriteAheadLog;
import java.util.ArrayList;
import java.util.List;

/** Records for one atomic append to the write-ahead log. Their positions are known in advance. */
public final class RecordBatch {
  private final List<LogRecord> records = new ArrayList<>();
  private long endPosition;

  public RecordBatch(long startPosition) {
    endPosition = startPosition;
  }

  /** Returns the position that the record will have. */
  public long add(LogRecord record) {
    long position = endPosition;
    records.add(record);
    endPosition += WriteAheadLog.getStoredBytes(record.getSerializedSize());
    return position;
  }

  public boolean isEmpty() {
    return records.isEmpty();
  }

  public long getEndPosition() {
    return endPosition;
  }

  /** Blocks until the records are durable. */
  public void appendTo(WriteAheadLog wal) {
    wal.append(records.stream().map(LogRecord::toByteString).toList());
    if (wal.getEndPosition() != endPosition) {
      throw new IllegalStateException(
          "the log ends at position %d; expected %d".formatted(wal.getEndPosition(), endPosition));
    }
  }
}
