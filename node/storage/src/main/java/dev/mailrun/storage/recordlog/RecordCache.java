package dev.mailrun.storage.recordlog;

import static java.util.Objects.requireNonNull;

import dev.mailrun.engine.store.WriteBatch.Mutation;
import dev.mailrun.storage.disk.NativeMemory;
import java.nio.ByteBuffer;
import java.util.concurrent.ConcurrentNavigableMap;
import java.util.concurrent.ConcurrentSkipListMap;
import org.jspecify.annotations.Nullable;

/**
 * Copies of live records outside the heap. A page of the kernel's cache stays when its records are
 * replaced, so that cache needs several times the memory for the same hits.
 *
 * <p>A copy is identified by its record's segment and ordinal, so it is never stale. Those of the
 * oldest segment are evicted first. One thread at a time changes the cache, and any may read it.
 */
final class RecordCache {
  private static final int ALLOCATION_OVERHEAD_BYTES = 16;

  private final ConcurrentNavigableMap<Integer, AddressTable> tablesBySegmentId =
      new ConcurrentSkipListMap<>();

  private long sizeBytes;

  long getSizeBytes() {
    return sizeBytes;
  }

  byte @Nullable [] findValue(RecordEntry entry) {
    AddressTable table = tablesBySegmentId.get(entry.segmentId());
    return table == null ? null : table.readValue(entry.getOrdinal(), entry.getValueBytes());
  }

  /** Copies the value of {@code put}, which has just become the record of {@code entry}. */
  void addValue(RecordEntry entry, Mutation put) {
    long address = NativeMemory.copyBytes(requireNonNull(put.array()), put.offset(), put.length());
    AddressTable table =
        tablesBySegmentId.computeIfAbsent(entry.segmentId(), _ -> new AddressTable());
    sizeBytes -= table.getSizeBytes();
    table.addAddress(entry.getOrdinal(), address);
    table.valueBytes += computeAllocatedBytes(entry);
    sizeBytes += table.getSizeBytes();
  }

  void removeValue(RecordEntry entry) {
    AddressTable table = tablesBySegmentId.get(entry.segmentId());
    long address = table == null ? 0 : table.removeAddress(entry.getOrdinal());
    if (table != null && address != 0) {
      NativeMemory.freeMemory(address);
      table.valueBytes -= computeAllocatedBytes(entry);
      sizeBytes -= computeAllocatedBytes(entry);
      if (table.valueBytes == 0) {
        evictSegment(entry.segmentId());
      }
    }
  }

  void trimTo(long maxBytes) {
    while (sizeBytes > maxBytes && !tablesBySegmentId.isEmpty()) {
      evictSegment(tablesBySegmentId.firstKey());
    }
  }

  private void evictSegment(int segmentId) {
    AddressTable table = requireNonNull(tablesBySegmentId.remove(segmentId));
    sizeBytes -= table.getSizeBytes();
    table.freeMemory();
  }

  private static int computeAllocatedBytes(RecordEntry entry) {
    return ALLOCATION_OVERHEAD_BYTES + entry.getValueBytes();
  }

  /**
   * The addresses of one segment's copies by ordinal, with 0 for none. A reader holds the monitor
   * while it copies a value, which is freed only after its address has been removed.
   */
  private static final class AddressTable {
    long valueBytes;
    private long tableAddress;
    private int capacity;

    long getSizeBytes() {
      return valueBytes + (long) capacity * Long.BYTES;
    }

    synchronized byte @Nullable [] readValue(int ordinal, int length) {
      long address = getAddress(ordinal);
      if (address == 0) {
        return null;
      }
      byte[] value = new byte[length];
      NativeMemory.createView(address, length).get(value);
      return value;
    }

    synchronized void addAddress(int ordinal, long address) {
      if (ordinal >= capacity) {
        ByteBuffer previous = getBytes();
        long previousAddress = tableAddress;
        int newCapacity = 1 + ordinal + ordinal / 2;
        tableAddress = NativeMemory.allocateZeroed((long) newCapacity * Long.BYTES);
        capacity = newCapacity;
        getBytes().put(previous);
        NativeMemory.freeMemory(previousAddress);
      }
      getBytes().putLong(ordinal * Long.BYTES, address);
    }

    synchronized long removeAddress(int ordinal) {
      long address = getAddress(ordinal);
      if (address != 0) {
        getBytes().putLong(ordinal * Long.BYTES, 0);
      }
      return address;
    }

    void freeMemory() {
      ByteBuffer addresses = getBytes();
      synchronized (this) {
        capacity = 0;
      }
      while (addresses.hasRemaining()) {
        NativeMemory.freeMemory(addresses.getLong());
      }
      NativeMemory.freeMemory(tableAddress);
    }

    private long getAddress(int ordinal) {
      return ordinal < capacity ? getBytes().getLong(ordinal * Long.BYTES) : 0;
    }

    private ByteBuffer getBytes() {
      return NativeMemory.createView(tableAddress, capacity * Long.BYTES);
    }
  }
}
