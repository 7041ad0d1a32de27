package dev.mailrun.storage.disk;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.random.RandomGenerator;

/** The contents of one {@link MemoryDisk} file, with the older versions of its unsynced sectors. */
final class MemoryFile {
  private static final int SECTOR_BYTES = 512;

  private final Disk.FileIdentity identity;
  private final Map<Integer, List<byte[]>> olderVersionsBySector = new TreeMap<>();

  /** The sectors that a failed sync has marked clean without writing them. */
  private final Set<Integer> skippedSectors = new TreeSet<>();

  private Disk.FileTimes times = new Disk.FileTimes(0, 0);
  private byte[] bytes = new byte[0];
  private int size;
  private int syncedSize;
  private long readableBytes = Long.MAX_VALUE;

  MemoryFile(Disk.FileIdentity identity) {
    this.identity = identity;
  }

  Disk.FileIdentity getIdentity() {
    return identity;
  }

  Disk.FileTimes getTimes() {
    return times;
  }

  void setTimes(Disk.FileTimes newTimes) {
    times = newTimes;
  }

  int getSize() {
    return size;
  }

  boolean hasSameBytes(MemoryFile other) {
    return Arrays.equals(bytes, 0, size, other.bytes, 0, other.size);
  }

  void setReadableBytes(long sizeBytes) {
    readableBytes = sizeBytes;
  }

  boolean read(int offset, ByteBuffer buffer) {
    if ((long) offset + buffer.remaining() > readableBytes) {
      // No file has this path, so FailedRead.failsAgain returns false.
      throw new FailedReadException(
          "injected failure of a read at offset " + offset,
          new IOException("EIO"),
          new FailedRead(Path.of("memory-disk-file"), offset, buffer.remaining()));
    }
    if (offset < size) {
      buffer.put(bytes, offset, Math.min(buffer.remaining(), size - offset));
    }
    return !buffer.hasRemaining();
  }

  void write(int offset, ByteBuffer buffer) {
    int end = offset + buffer.remaining();
    int sectorCount = Math.ceilDiv(end, SECTOR_BYTES);
    if (sectorCount * SECTOR_BYTES > bytes.length) {
      bytes = Arrays.copyOf(bytes, Math.max(sectorCount * SECTOR_BYTES, 2 * bytes.length));
    }
    for (int sector = offset / SECTOR_BYTES; sector < sectorCount; sector++) {
      skippedSectors.remove(sector);
      olderVersionsBySector
          .computeIfAbsent(sector, _ -> new ArrayList<>())
          .add(Arrays.copyOfRange(bytes, sector * SECTOR_BYTES, (sector + 1) * SECTOR_BYTES));
    }
    buffer.get(bytes, offset, buffer.remaining());
    size = Math.max(size, end);
  }

  void sync() {
    olderVersionsBySector.keySet().retainAll(skippedSectors);
    syncedSize = size;
  }

  void failSync() {
    skippedSectors.addAll(olderVersionsBySector.keySet());
  }

  /** Keeps each unsynced sector with {@code survivalProbability}, or else an older version. */
  void losePower(RandomGenerator random, double survivalProbability) {
    olderVersionsBySector.forEach(
        (sector, versions) -> {
          if (random.nextDouble() >= survivalProbability) {
            int index = survivalProbability == 0 ? 0 : random.nextInt(versions.size());
            System.arraycopy(versions.get(index), 0, bytes, sector * SECTOR_BYTES, SECTOR_BYTES);
          }
        });
    boolean keepsSize = random.nextDouble() < survivalProbability;
    truncate(keepsSize ? size : random.nextInt(syncedSize, size + 1));
    skippedSectors.clear();
    sync();
  }

  void truncate(int newSize) {
    Arrays.fill(bytes, newSize, bytes.length, (byte) 0);
    size = newSize;
    syncedSize = Math.min(syncedSize, newSize);
  }

  void flipBit(int offset, int bit) {
    bytes[offset] ^= (byte) (1 << bit);
  }

  /** Returns a synced copy of the current contents. */
  MemoryFile copy(Disk.FileIdentity copyIdentity) {
    MemoryFile copy = new MemoryFile(copyIdentity);
    copy.bytes = bytes.clone();
    copy.times = times;
    copy.size = size;
    copy.syncedSize = size;
    return copy;
  }
}
