package dev.mailrun.engine.query;

import java.util.ArrayDeque;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * The keys with one prefix. Several ranges share a cursor, so each reads ahead, and twice as far
 * each time: a range that is read once costs one seek, and one that is scanned costs few more.
 */
final class KeyRange {
  private static final int MAX_READ_AHEAD = 256;

  private final KeyReader keys;
  private final byte[] prefix;
  private final ArrayDeque<byte[]> suffixes = new ArrayDeque<>();
  private int readAheadCount = 4;
  private boolean hasUnreadKeys = true;

  KeyRange(KeyReader keys, byte[] prefix) {
    this.keys = keys;
    this.prefix = prefix;
  }

  /** Returns the least suffix at or above {@code minSuffix}, which never decreases, or null. */
  byte @Nullable [] findSuffix(byte[] minSuffix) {
    while (!suffixes.isEmpty() && Arrays.compareUnsigned(suffixes.getFirst(), minSuffix) < 0) {
      suffixes.removeFirst();
    }
    if (suffixes.isEmpty() && hasUnreadKeys) {
      readSuffixes(minSuffix);
    }
    return suffixes.peekFirst();
  }

  private void readSuffixes(byte[] minSuffix) {
    for (byte[] key = keys.seekInPrefix(prefix, minSuffix);
        key != null;
        key = keys.readNextInPrefix(prefix)) {
      suffixes.add(Arrays.copyOfRange(key, prefix.length, key.length));
      if (suffixes.size() == readAheadCount) {
        readAheadCount = Math.min(2 * readAheadCount, MAX_READ_AHEAD);
        return;
      }
    }
    hasUnreadKeys = false;
  }
}
