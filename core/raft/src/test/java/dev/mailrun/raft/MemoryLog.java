package dev.mailrun.raft;

import java.util.ArrayList;
import java.util.List;

/** A log whose entries are all in memory. */
final class MemoryLog implements RaftLog {
  private final List<Entry> entries = new ArrayList<>();
  private long baseIndex;
  private long baseTerm;

  MemoryLog(long baseIndex, long baseTerm) {
    this.baseIndex = baseIndex;
    this.baseTerm = baseTerm;
  }

  MemoryLog copy() {
    MemoryLog copy = new MemoryLog(baseIndex, baseTerm);
    copy.entries.addAll(entries);
    return copy;
  }

  Entry getEntry(long index) {
    return entries.get((int) (index - baseIndex - 1));
  }

  List<Entry> getEntriesAfter(long index) {
    return entries.subList((int) (index - baseIndex), entries.size());
  }

  void compact(long index) {
    baseTerm = getTerm(index);
    entries.subList(0, (int) (index - baseIndex)).clear();
    baseIndex = index;
  }

  @Override
  public long getBaseIndex() {
    return baseIndex;
  }

  @Override
  public long getLastIndex() {
    return baseIndex + entries.size();
  }

  @Override
  public long getTerm(long index) {
    return index == baseIndex ? baseTerm : getEntry(index).term();
  }

  @Override
  public List<Entry> getEntries(long fromIndex, int maxBytes) {
    List<Entry> result = new ArrayList<>();
    int sizeBytes = 0;
    for (Entry entry : getEntriesAfter(fromIndex - 1)) {
      sizeBytes += entry.getSizeBytes();
      if (sizeBytes > maxBytes && !result.isEmpty()) {
        break;
      }
      result.add(entry);
    }
    return result;
  }

  @Override
  public void append(Entry entry) {
    if (entry.index() != getLastIndex() + 1) {
      throw new AssertionError("appended " + entry + " after index " + getLastIndex());
    }
    entries.add(entry);
  }

  @Override
  public void truncate(long fromIndex) {
    getEntriesAfter(fromIndex - 1).clear();
  }
}
