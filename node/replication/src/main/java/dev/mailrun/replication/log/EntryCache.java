package dev.mailrun.replication.log;

import static java.util.Objects.requireNonNull;

import dev.mailrun.raft.Entry;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A suffix of a log in memory. The size of any range is known in constant time. */
public final class EntryCache {
  /** An entry, and the total size of the entries that were added before it. */
  private record Cached(Entry entry, long offsetBytes) {}

  private final List<@Nullable Cached> elements = new ArrayList<>();
  private int evictedCount;
  private long firstIndex = 1;
  private long endOffsetBytes;

  public long getFirstIndex() {
    return firstIndex;
  }

  public long getLastIndex() {
    return firstIndex + elements.size() - evictedCount - 1;
  }

  public Entry getEntry(long index) {
    return getElement(index).entry();
  }

  /** Returns the size of the entries after {@code index}, which must all be cached. */
  public long getBytesAfter(long index) {
    return index >= getLastIndex() ? 0 : endOffsetBytes - getElement(index + 1).offsetBytes();
  }

  void add(Entry entry) {
    elements.add(new Cached(entry, endOffsetBytes));
    endOffsetBytes += entry.getSizeBytes();
  }

  /** Removes the entries from {@code index} on, so that the next one has that index. */
  void truncate(long index) {
    if (index <= firstIndex) {
      reset(index);
    } else if (index <= getLastIndex()) {
      endOffsetBytes = getElement(index).offsetBytes();
      elements.subList(getListIndex(index), elements.size()).clear();
    }
  }

  void reset(long nextIndex) {
    elements.clear();
    evictedCount = 0;
    firstIndex = nextIndex;
  }

  /** Evicts entries up to {@code maxIndex} while more than {@code retainedBytes} are cached. */
  public void evict(long maxIndex, long retainedBytes) {
    while (firstIndex <= maxIndex && getBytesAfter(firstIndex - 1) > retainedBytes) {
      elements.set(evictedCount++, null);
      firstIndex++;
    }
    if (2 * evictedCount > elements.size()) {
      elements.subList(0, evictedCount).clear();
      evictedCount = 0;
    }
  }

  private Cached getElement(long index) {
    if (index < firstIndex || index > getLastIndex()) {
      throw new IllegalStateException(
          "index %d is outside the cache [%d, %d]".formatted(index, firstIndex, getLastIndex()));
    }
    return requireNonNull(elements.get(getListIndex(index)));
  }

  private int getListIndex(long index) {
    return evictedCount + (int) (index - firstIndex);
  }
}
