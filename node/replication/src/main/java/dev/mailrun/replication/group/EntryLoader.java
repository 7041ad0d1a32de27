package dev.mailrun.replication.group;

import com.google.protobuf.ByteString;
import dev.mailrun.raft.Entry;
import dev.mailrun.replication.log.GroupLog;
import dev.mailrun.replication.log.Records;
import dev.mailrun.replication.proto.GroupRecord;
import dev.mailrun.replication.proto.LogRecord;
import dev.mailrun.storage.disk.CorruptionException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Reads applied entries back from the write-ahead log for followers that lag, off the loop. It also
 * tracks which entries those followers still need, so that truncation can spare them for a while.
 */
final class EntryLoader {
  private static final int MAX_RECORDS_PER_READ = 1024;
  private static final int PIN_PERIOD_TICKS = 20;

  private final HostContext context;
  private final GroupLog log;

  /** By first index. */
  private final Map<Long, List<Entry>> loaded = new HashMap<>();

  private boolean loading;
  private long pinnedIndex = Long.MAX_VALUE;
  private long previousPinnedIndex = Long.MAX_VALUE;
  private int pinTicks;

  EntryLoader(HostContext context, GroupLog log) {
    this.context = context;
    this.log = log;
  }

  /** Returns entries from {@code fromIndex} on, or none if the read has yet to finish. */
  List<Entry> takeEntries(long fromIndex, int maxBytes) {
    pin(fromIndex);
    List<Entry> entries = loaded.remove(fromIndex);
    if (entries == null && !loading) {
      loading = true;
      List<GroupLog.Location> locations = log.locateEntries(fromIndex, MAX_RECORDS_PER_READ);
      context.tasks.call(
          context.environment.executors().readers(),
          () -> readEntries(locations, maxBytes),
          result -> {
            loading = false;
            loaded.put(fromIndex, result);
          });
    }
    return entries == null ? List.of() : entries;
  }

  private List<Entry> readEntries(List<GroupLog.Location> locations, int maxBytes) {
    List<Entry> entries = new ArrayList<>();
    long sizeBytes = 0;
    for (GroupLog.Location location : locations) {
      ByteString data = readRecord(location.position());
      if (data == null) {
        break;
      }
      GroupRecord record = Records.parse(LogRecord.parser(), data).getGroup();
      List<Entry> stored =
          Records.decodeEntries(record.getPreviousIndex(), record.getEntriesList());
      for (long index = location.firstIndex(); index <= location.lastIndex(); index++) {
        Entry entry = stored.get(Math.toIntExact(index - record.getPreviousIndex() - 1));
        sizeBytes += entry.getSizeBytes();
        if (sizeBytes > maxBytes && !entries.isEmpty()) {
          return entries;
        }
        entries.add(entry);
      }
    }
    return entries;
  }

  /** Returns null if a truncation has released the record, or is still writing it again. */
  private @Nullable ByteString readRecord(long position) {
    try {
      return position < context.wal.getEndPosition() ? context.wal.read(position) : null;
    } catch (CorruptionException e) {
      // As a cause, it would make the node replace its intact store. The next replay finds the
      // damage.
      IllegalStateException failure = new IllegalStateException("the log is damaged");
      failure.addSuppressed(e);
      throw failure;
    }
  }

  /** Asks truncation to keep the entries from {@code index} on for one to two pin periods. */
  private void pin(long index) {
    pinnedIndex = Math.min(pinnedIndex, index);
  }

  /** Returns the lowest pinned index, or {@link Long#MAX_VALUE}. */
  long getPinnedIndex() {
    return Math.min(pinnedIndex, previousPinnedIndex);
  }

  void tick() {
    if (++pinTicks == PIN_PERIOD_TICKS) {
      pinTicks = 0;
      previousPinnedIndex = pinnedIndex;
      pinnedIndex = Long.MAX_VALUE;
      loaded.clear();
    }
  }
}
