package dev.mailrun.storage;

import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import dev.mailrun.protocol.Slots;
import java.lang.foreign.MemorySegment;
import java.lang.ref.Cleaner;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * A map from fingerprints to locations outside the heap: one hash table with linear probing for
 * each slot, so that a resize is short. The monitor keeps a table from being freed during its use.
 */
final class LocationMap implements AutoCloseable {
  private static final Cleaner CLEANER = Cleaner.create();
  private static final int MIN_CAPACITY = 4;

  // A bucket starts with Fingerprint.high. It is empty if its size is 0.
  private static final long LOW_FIELD = 8;
  private static final long SEGMENT_FIELD = 12;
  private static final long OFFSET_FIELD = 16;
  private static final long SIZE_FIELD = 20;
  private static final long BUCKET_BYTES = 24;

  private final MemorySegment[] tables = new MemorySegment[Slots.COUNT];
  private final int[] entryCounts = new int[Slots.COUNT];
  private final Cleaner.Cleanable cleanable;

  LocationMap() {
    MemorySegment[] ownedTables = tables;
    Arrays.fill(ownedTables, MemorySegment.NULL);
    cleanable = CLEANER.register(this, () -> freeTables(ownedTables));
  }

  synchronized @Nullable RecordLocation get(Fingerprint fingerprint) {
    MemorySegment table = tables[fingerprint.slot()];
    return entryCounts[fingerprint.slot()] == 0
        ? null
        : readLocation(table, findBucket(table, fingerprint));
  }

  /** Returns the previous location. */
  synchronized @Nullable RecordLocation put(Fingerprint fingerprint, RecordLocation location) {
    int slot = fingerprint.slot();
    int capacity = getCapacity(tables[slot]);
    if (entryCounts[slot] >= capacity / 4 * 3) {
      resizeTable(slot, Math.max(MIN_CAPACITY, 2 * capacity));
    }
    MemorySegment table = tables[slot];
    int bucket = findBucket(table, fingerprint);
    RecordLocation previous = readLocation(table, bucket);
    long address = bucket * BUCKET_BYTES;
    table.set(JAVA_LONG, address, fingerprint.high());
    table.set(JAVA_INT, address + LOW_FIELD, fingerprint.low());
    table.set(JAVA_INT, address + SEGMENT_FIELD, location.segment());
    table.set(JAVA_INT, address + OFFSET_FIELD, location.offset());
    table.set(JAVA_INT, address + SIZE_FIELD, location.sizeBytes());
    entryCounts[slot] += previous == null ? 1 : 0;
    return previous;
  }

  /** Returns the previous location. */
  synchronized @Nullable RecordLocation remove(Fingerprint fingerprint) {
    RecordLocation previous = get(fingerprint);
    if (previous != null) {
      int slot = fingerprint.slot();
      int capacity = getCapacity(tables[slot]);
      clearBucket(tables[slot], findBucket(tables[slot], fingerprint));
      if (--entryCounts[slot] < capacity / 8) {
        resizeTable(slot, capacity / 2);
      }
    }
    return previous;
  }

  synchronized int getEntryCount(int slot) {
    return entryCounts[slot];
  }

  synchronized Map<Fingerprint, RecordLocation> copyEntries(int slot) {
    Map<Fingerprint, RecordLocation> entries = new LinkedHashMap<>();
    MemorySegment table = tables[slot];
    for (int bucket = 0; bucket < getCapacity(table); bucket++) {
      RecordLocation location = readLocation(table, bucket);
      if (location != null) {
        entries.put(readFingerprint(slot, table, bucket), location);
      }
    }
    return entries;
  }

  @Override
  public synchronized void close() {
    cleanable.clean();
  }

  private void resizeTable(int slot, int capacity) {
    MemorySegment oldTable = tables[slot];
    MemorySegment table = NativeMemory.allocateZeroed(capacity * BUCKET_BYTES);
    for (int bucket = 0; bucket < getCapacity(oldTable); bucket++) {
      if (!isEmpty(oldTable, bucket)) {
        int target = findBucket(table, readFingerprint(slot, oldTable, bucket));
        MemorySegment.copy(
            oldTable, bucket * BUCKET_BYTES, table, target * BUCKET_BYTES, BUCKET_BYTES);
      }
    }
    tables[slot] = table;
    NativeMemory.freeMemory(oldTable);
  }

  /** Returns the bucket of {@code fingerprint}, or the empty one that ends its probe sequence. */
  private static int findBucket(MemorySegment table, Fingerprint fingerprint) {
    int mask = getCapacity(table) - 1;
    int bucket = fingerprint.low() & mask;
    while (!isEmpty(table, bucket)
        && (table.get(JAVA_LONG, bucket * BUCKET_BYTES) != fingerprint.high()
            || readField(table, bucket, LOW_FIELD) != fingerprint.low())) {
      bucket = (bucket + 1) & mask;
    }
    return bucket;
  }

  /** Shifts back each later entry whose probe sequence passes the cleared bucket. */
  private static void clearBucket(MemorySegment table, int bucket) {
    int mask = getCapacity(table) - 1;
    int gap = bucket;
    for (int next = (gap + 1) & mask; !isEmpty(table, next); next = (next + 1) & mask) {
      int probeLength = (next - readField(table, next, LOW_FIELD)) & mask;
      if (probeLength >= ((next - gap) & mask)) {
        MemorySegment.copy(table, next * BUCKET_BYTES, table, gap * BUCKET_BYTES, BUCKET_BYTES);
        gap = next;
      }
    }
    table.set(JAVA_INT, gap * BUCKET_BYTES + SIZE_FIELD, 0);
  }

  private static Fingerprint readFingerprint(int slot, MemorySegment table, int bucket) {
    return new Fingerprint(
        slot, table.get(JAVA_LONG, bucket * BUCKET_BYTES), readField(table, bucket, LOW_FIELD));
  }

  private static @Nullable RecordLocation readLocation(MemorySegment table, int bucket) {
    return isEmpty(table, bucket)
        ? null
        : new RecordLocation(
            readField(table, bucket, SEGMENT_FIELD),
            readField(table, bucket, OFFSET_FIELD),
            readField(table, bucket, SIZE_FIELD));
  }

  private static boolean isEmpty(MemorySegment table, int bucket) {
    return readField(table, bucket, SIZE_FIELD) == 0;
  }

  private static int readField(MemorySegment table, int bucket, long field) {
    return table.get(JAVA_INT, bucket * BUCKET_BYTES + field);
  }

  private static int getCapacity(MemorySegment table) {
    return (int) (table.byteSize() / BUCKET_BYTES);
  }

  private static void freeTables(MemorySegment[] tables) {
    for (MemorySegment table : tables) {
      NativeMemory.freeMemory(table);
    }
    Arrays.fill(tables, MemorySegment.NULL);
  }
}
