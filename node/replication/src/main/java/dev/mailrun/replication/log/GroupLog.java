package dev.mailrun.replication.log;

import dev.mailrun.raft.Entry;
import dev.mailrun.replication.proto.AppliedState;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.LongStream;

/**
 * One group's part of the shared write-ahead log. Memory holds the term and position of every
 * retained entry, and the data of a suffix that includes every entry that is not yet applied.
 */
public final class GroupLog {
  /** The record at {@code position} holds the current entries from the first to the last index. */
  public record Location(long position, long firstIndex, long lastIndex) {}

  public final EntryCache cache = new EntryCache();

  private final IndexRuns terms = new IndexRuns();
  private final IndexRuns positions = new IndexRuns();
  private long baseIndex;
  private long writtenIndex;

  GroupLog() {
    reset(0, 0);
  }

  public long getBaseIndex() {
    return baseIndex;
  }

  public long getLastIndex() {
    return cache.getLastIndex();
  }

  /** Returns the last index that has a position in the write-ahead log. */
  public long getWrittenIndex() {
    return writtenIndex;
  }

  public long getTerm(long index) {
    if (index < baseIndex || index > getLastIndex()) {
      throw new IllegalStateException(
          "index %d is outside the log [%d, %d]".formatted(index, baseIndex, getLastIndex()));
    }
    return terms.getValue(terms.findRun(index));
  }

  public boolean contains(long index, long term) {
    return index >= baseIndex && index <= getLastIndex() && getTerm(index) == term;
  }

  /** Returns whether the entries that follow {@code state} are ready to be applied. */
  public boolean continues(AppliedState state) {
    return contains(state.getIndex(), state.getTerm())
        && cache.getFirstIndex() <= state.getIndex() + 1;
  }

  /** Returns whether the log would win an election against one that ends at {@code state}. */
  public boolean isAheadOf(AppliedState state) {
    long lastTerm = getTerm(getLastIndex());
    return lastTerm != state.getTerm()
        ? lastTerm > state.getTerm()
        : getLastIndex() > state.getIndex();
  }

  /** Returns the cached entries of {@code type} after {@code afterIndex}. */
  public List<Entry> findEntries(Entry.Type type, long afterIndex, long maxIndex) {
    return LongStream.rangeClosed(afterIndex + 1, maxIndex)
        .mapToObj(cache::getEntry)
        .filter(entry -> entry.type() == type)
        .toList();
  }

  /** Returns cached entries of at most {@code maxBytes}, unless the first alone is larger. */
  public List<Entry> getCachedEntries(long fromIndex, int maxBytes) {
    List<Entry> entries = new ArrayList<>();
    long sizeBytes = 0;
    for (long index = fromIndex; index <= getLastIndex(); index++) {
      Entry entry = cache.getEntry(index);
      sizeBytes += entry.getSizeBytes();
      if (sizeBytes > maxBytes && index > fromIndex) {
        break;
      }
      entries.add(entry);
    }
    return entries;
  }

  public void append(Entry entry) {
    if (entry.index() != getLastIndex() + 1) {
      throw new IllegalStateException(
          "entry %d does not follow lastIndex %d".formatted(entry.index(), getLastIndex()));
    }
    terms.put(entry.index(), entry.term());
    cache.add(entry);
  }

  public void truncate(long fromIndex) {
    terms.removeFrom(fromIndex);
    cache.truncate(fromIndex);
    markUnwritten(fromIndex);
  }

  void reset(long index, long term) {
    baseIndex = index;
    writtenIndex = index;
    cache.reset(index + 1);
    positions.clear();
    terms.clear();
    terms.put(index, term);
  }

  /** Discards the entries up to {@code index}. */
  public void compact(long index) {
    if (index > baseIndex) {
      baseIndex = index;
      cache.evict(index, 0);
      terms.removeBefore(index);
      positions.removeBefore(index + 1);
    }
  }

  /** Notes that the record at {@code position} holds the next unwritten entries. */
  void markWritten(long position, int entryCount) {
    if (entryCount > 0) {
      positions.put(writtenIndex + 1, position);
      writtenIndex += entryCount;
    }
  }

  /** Makes the next batch write the entries from {@code fromIndex} on, which must be cached. */
  public void markUnwritten(long fromIndex) {
    writtenIndex = Math.min(writtenIndex, fromIndex - 1);
    positions.removeFrom(writtenIndex + 1);
  }

  /** Returns the position of a retained entry, or {@link Long#MAX_VALUE} if it is unwritten. */
  public long getPosition(long index) {
    return index > writtenIndex ? Long.MAX_VALUE : positions.getValue(positions.findRun(index));
  }

  /** Returns the last index that is written below {@code position}, or at most the base index. */
  public long findLastIndexBelow(long position) {
    int run = positions.findRunByValue(position);
    return run == positions.getRunCount() ? writtenIndex : positions.getFirstIndex(run) - 1;
  }

  /** Returns the records that hold the entries from {@code fromIndex} to the start of the cache. */
  public List<Location> locateEntries(long fromIndex, int maxRecordCount) {
    List<Location> locations = new ArrayList<>();
    long index = fromIndex;
    int run = positions.findRun(index);
    while (index < cache.getFirstIndex() && locations.size() < maxRecordCount) {
      long nextRunIndex =
          run + 1 < positions.getRunCount() ? positions.getFirstIndex(run + 1) : Long.MAX_VALUE;
      long endIndex = Math.min(nextRunIndex, cache.getFirstIndex());
      locations.add(new Location(positions.getValue(run++), index, endIndex - 1));
      index = endIndex;
    }
    return locations;
  }
}
