package dev.mailrun.migration.store;

import dev.mailrun.engine.store.Table;
import dev.mailrun.engine.store.Varints;
import dev.mailrun.engine.store.WriteBatch;
import dev.mailrun.protocol.SlotRange;
import dev.mailrun.storage.StateStore;
import dev.mailrun.storage.disk.Checksums;
import dev.mailrun.storage.disk.CorruptionException;
import dev.mailrun.storage.disk.Disk;
import dev.mailrun.storage.recordlog.RecordLogStore;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.zip.CRC32C;

/**
 * Moves the optional record log of 0.2.0 into the ordered store.
 *
 * <p>That log shadows the ordered store, so copying its current records changes no answer, and can
 * be interrupted and repeated. The row that describes the log is deleted after the last copy, and
 * the files only when that deletion is durable.
 *
 * <p>{@code N.segment} is a sequence of entries: a checksum, a header and, for a put, the key's
 * length, the key and the value. {@code N.summary} repeats the headers of a sealed segment.
 */
final class LegacyRecordLog {
  private static final byte[] STATE_KEY = {-1, -1, -1, -1, 'l', 'o', 'g'};
  private static final byte FORMAT_VERSION = 1;
  private static final byte PUT = 1;
  private static final byte DELETE_SLOT = 3;
  private static final int HEADER_BYTES = 19;
  private static final int BODY_OFFSET = Checksums.BYTES + HEADER_BYTES;
  private static final int BATCH_BYTES = 4 << 20;

  /** Limits the heap to about 150 MB. Each pass indexes a part of the slots. */
  private static final int MAX_ENTRIES_PER_PASS = 1 << 20;

  private record Fingerprint(long high, int low) {}

  private record Entry(
      int segmentId, int offset, int sizeBytes, byte kind, int slot, Fingerprint fingerprint) {}

  private final Disk disk;
  private final long salt;
  private final int firstSegmentId;
  private final int tailSegmentId;
  private final List<Entry> tailEntries = new ArrayList<>();

  /** Reads {@code state} up to the tail's checksum, and verifies the tail. */
  private LegacyRecordLog(Disk disk, ByteBuffer state) {
    this.disk = disk;
    if (state.get() != FORMAT_VERSION) {
      throw new IllegalStateException("the record log has unknown format version " + state.get(0));
    }
    salt = state.getLong();
    firstSegmentId = state.getInt();
    tailSegmentId = state.getInt();
    readTail(state.getInt(), state.getInt());
  }

  /** Leaves {@code ordered} with every run of a legacy log, if it has one, and flushed. */
  static void migrateRecords(StateStore ordered, Disk disk) {
    migrateRecords(ordered, disk, MAX_ENTRIES_PER_PASS);
  }

  static void migrateRecords(StateStore ordered, Disk disk, int maxEntriesPerPass) {
    byte[] value = ordered.get(Table.REPLICAS, STATE_KEY);
    if (value != null) {
      ByteBuffer state = ByteBuffer.wrap(value);
      var log = new LegacyRecordLog(disk, state);
      int firstDeletedSlot = state.getInt();
      int endDeletedSlot = state.getInt();
      if (endDeletedSlot != 0) {
        ordered.deleteSlots(new SlotRange(firstDeletedSlot, endDeletedSlot));
      }
      log.copyRecords(ordered, maxEntriesPerPass);
      var deletion = new WriteBatch();
      deletion.delete(Table.REPLICAS, STATE_KEY);
      ordered.write(deletion);
    }
    ordered.flush();
    // The recovery of the current log deletes the segments, which it does not use.
    for (String name : disk.list(RecordLogStore.DIRECTORY)) {
      if (name.endsWith(".summary")) {
        disk.delete(RecordLogStore.DIRECTORY + "/" + name);
      }
    }
  }

  private void copyRecords(StateStore ordered, int maxEntriesPerPass) {
    long entryCount = tailEntries.size();
    for (int segmentId = firstSegmentId; segmentId < tailSegmentId; segmentId++) {
      try (Disk.OpenFile summary = openFile(segmentId, ".summary")) {
        entryCount += summary.getSize() / HEADER_BYTES;
      }
    }
    long passCount = Math.ceilDiv(entryCount, maxEntriesPerPass);
    for (long pass = 0; pass < passCount; pass++) {
      findCurrentPuts(pass, passCount).forEach((id, puts) -> copyPuts(id, puts, ordered));
    }
  }

  /** Returns the current puts of the slots that belong to {@code pass}, by segment ID. */
  private Map<Integer, List<Entry>> findCurrentPuts(long pass, long passCount) {
    Map<Integer, Map<Fingerprint, Entry>> putsBySlot = new HashMap<>();
    forEachEntry(
        entry -> {
          if (entry.slot() % passCount == pass) {
            var puts = putsBySlot.computeIfAbsent(entry.slot(), _ -> new HashMap<>());
            switch (entry.kind()) {
              case PUT -> puts.put(entry.fingerprint(), entry);
              case DELETE_SLOT -> puts.clear();
              default -> puts.remove(entry.fingerprint());
            }
          }
        });
    Map<Integer, List<Entry>> putsBySegmentId = new TreeMap<>();
    for (Map<Fingerprint, Entry> puts : putsBySlot.values()) {
      for (Entry put : puts.values()) {
        putsBySegmentId.computeIfAbsent(put.segmentId(), _ -> new ArrayList<>()).add(put);
      }
    }
    return putsBySegmentId;
  }

  private void copyPuts(int segmentId, List<Entry> puts, StateStore ordered) {
    puts.sort(Comparator.comparingInt(Entry::offset));
    var batch = new WriteBatch();
    try (Disk.OpenFile segment = openFile(segmentId, ".segment")) {
      for (Entry put : puts) {
        ByteBuffer body = readEntry(segment, put).position(BODY_OFFSET);
        byte[] key = new byte[Varints.read(body)];
        body.get(key);
        byte[] record = new byte[body.remaining()];
        body.get(record);
        batch.put(Table.RUNS, key, record);
        if (batch.getSizeBytes() >= BATCH_BYTES) {
          ordered.write(batch);
          batch = new WriteBatch();
        }
      }
    }
    ordered.write(batch);
  }

  private void forEachEntry(Consumer<Entry> consumer) {
    for (int segmentId = firstSegmentId; segmentId < tailSegmentId; segmentId++) {
      ByteBuffer headers;
      try (Disk.OpenFile summary = openFile(segmentId, ".summary")) {
        headers = Checksums.readVerified(summary, Math.toIntExact(summary.getSize()));
      }
      if (headers == null
          || headers.remaining() < Long.BYTES
          || headers.getLong() != salt + segmentId) {
        throw createCorruptionError(segmentId, ".summary");
      }
      for (int offset = 0; headers.hasRemaining(); ) {
        Entry entry = decodeHeader(headers, segmentId, offset);
        consumer.accept(entry);
        offset += entry.sizeBytes();
      }
    }
    tailEntries.forEach(consumer);
  }

  private void readTail(int tailBytes, int expectedChecksum) {
    int checksum = 0;
    try (Disk.OpenFile segment = openFile(tailSegmentId, ".segment")) {
      for (int offset = 0; offset < tailBytes; offset += tailEntries.getLast().sizeBytes()) {
        ByteBuffer header = ByteBuffer.allocate(HEADER_BYTES);
        if (!segment.read(offset + Checksums.BYTES, header)
            || header.getInt(0) < BODY_OFFSET
            || header.getInt(0) > tailBytes - offset) {
          throw createCorruptionError(tailSegmentId, ".segment");
        }
        tailEntries.add(decodeHeader(header.flip(), tailSegmentId, offset));
        checksum = 31 * checksum + readEntry(segment, tailEntries.getLast()).getInt(0);
      }
    }
    if (checksum != expectedChecksum) {
      throw createCorruptionError(tailSegmentId, ".segment");
    }
  }

  private static Entry decodeHeader(ByteBuffer header, int segmentId, int offset) {
    return new Entry(
        segmentId,
        offset,
        header.getInt(),
        header.get(),
        header.getShort(),
        new Fingerprint(header.getLong(), header.getInt()));
  }

  /** Returns the bytes of {@code entry}, whose checksum also covers the salt and the location. */
  private ByteBuffer readEntry(Disk.OpenFile segment, Entry entry) {
    ByteBuffer bytes = ByteBuffer.allocate(entry.sizeBytes());
    if (segment.read(entry.offset(), bytes)) {
      var checksum = new CRC32C();
      checksum.update(bytes.slice(Checksums.BYTES, entry.sizeBytes() - Checksums.BYTES));
      long location = (long) entry.segmentId() << Integer.SIZE | entry.offset();
      int mask = Long.hashCode((salt + location) * 0x9E3779B97F4A7C15L);
      if (bytes.getInt(0) == ((int) checksum.getValue() ^ mask)) {
        return bytes;
      }
    }
    throw createCorruptionError(entry.segmentId(), ".segment");
  }

  private Disk.OpenFile openFile(int segmentId, String suffix) {
    if (!disk.exists(getPath(segmentId, suffix))) {
      throw createCorruptionError(segmentId, suffix);
    }
    return disk.open(getPath(segmentId, suffix));
  }

  private CorruptionException createCorruptionError(int segmentId, String suffix) {
    return new CorruptionException(
        disk + "/" + getPath(segmentId, suffix) + " is missing, damaged or truncated");
  }

  private static String getPath(int segmentId, String suffix) {
    return RecordLogStore.DIRECTORY + "/" + segmentId + suffix;
  }
}
