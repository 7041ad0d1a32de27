package dev.mailrun.engine.history;

import dev.mailrun.protocol.HistoryEntry;
import java.util.List;

/** Reads entries with their payloads by descending position, and decodes each group once. */
public final class BackwardReader {
  private final History history;
  private List<HistoryEntry> group = List.of();
  private int firstPosition = Integer.MAX_VALUE;

  public BackwardReader(History history) {
    this.history = history;
  }

  /** Returns the entry at {@code position}, which does not exceed that of the last call. */
  public HistoryEntry getEntry(int position) {
    if (position < firstPosition) {
      group = history.readGroupUpTo(position);
      firstPosition = position + 1 - group.size();
    }
    return group.get(position - firstPosition);
  }
}
