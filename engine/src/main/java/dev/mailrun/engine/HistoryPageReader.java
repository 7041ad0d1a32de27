package dev.mailrun.engine;

import dev.mailrun.engine.format.StoredBlock;
import dev.mailrun.engine.format.StoredEntry;
import dev.mailrun.protocol.HistoryBlock;
import dev.mailrun.protocol.HistoryBlocks;
import dev.mailrun.protocol.HistoryEntry;
import dev.mailrun.protocol.Limits;
import java.util.ArrayList;
import java.util.List;

/** Reads one page of a history, within limits that count a block by its uncompressed size. */
final class HistoryPageReader {
  /** Bounds the store reads of one page, counting entries and their events. */
  private static final int MAX_PAGE_ITEMS = 4096;

  /** An entry is stored with its payload, so a page without payloads loads more than it returns. */
  private static final int MAX_PAGE_LOADED_BYTES = 4 * Limits.PAGE_BYTES;

  private final History history;
  private final BlockList blocks;
  private final RunItems items;
  private final int endPosition;
  private final boolean includePayloads;
  private final List<HistoryEntry> page = new ArrayList<>();
  private int position;
  private long maxLoadedBytes;
  private long pageBytes;
  private int itemCount;

  HistoryPageReader(
      History history,
      BlockList blocks,
      RunItems items,
      int fromPosition,
      int maxEntryCount,
      boolean includePayloads) {
    this.history = history;
    this.blocks = blocks;
    this.items = items;
    this.position = fromPosition;
    this.endPosition = fromPosition + Math.min(history.getLength() - fromPosition, maxEntryCount);
    this.includePayloads = includePayloads;
    this.maxLoadedBytes = items.getLoadedBytes() + MAX_PAGE_LOADED_BYTES;
  }

  /** With {@code keepBlocks}, decodes only a block that lies partly outside the page. */
  List<HistoryEntry> readPage(boolean keepBlocks) {
    if (hasNextSealedEntry()) {
      for (long number = blocks.findBlockNumber(position); hasNextSealedEntry(); number++) {
        if (!addBlock(blocks.getBlock(number), keepBlocks)) {
          return page;
        }
      }
    }
    while (hasNextEntry()) {
      addEntry(history.getEntry(position, includePayloads));
    }
    return page;
  }

  /** Returns false if the page must end before {@code stored}. */
  private boolean addBlock(StoredBlock stored, boolean keepBlock) {
    HistoryBlock block = stored.getEntries();
    int firstPosition = stored.getFirstPosition();
    int blockEnd = firstPosition + block.getEntryCount();
    if (position < blockEnd && keepBlock && position == firstPosition && blockEnd <= endPosition) {
      if (!page.isEmpty() && pageBytes + block.getContentBytes() > Limits.PAGE_BYTES) {
        return false;
      }
      page.add(HistoryEntry.newBuilder().setBlock(block).build());
      pageBytes += block.getContentBytes();
      itemCount++;
      position = blockEnd;
    } else if (position < blockEnd) {
      List<HistoryEntry> entries = HistoryBlocks.decodeBlock(block);
      while (position < blockEnd && hasNextEntry()) {
        addEntry(History.filterPayloads(entries.get(position - firstPosition), includePayloads));
      }
      maxLoadedBytes -= block.getContentBytes();
    }
    if (position == blockEnd && !stored.getLastEntry().isEmpty() && hasNextEntry()) {
      addEntry(
          history.resolveEntry(
              StoredMessages.parse(StoredEntry.parser(), stored.getLastEntry()), includePayloads));
    }
    return true;
  }

  private void addEntry(HistoryEntry entry) {
    page.add(entry);
    pageBytes += entry.getSerializedSize();
    itemCount += 1 + History.getEvents(entry).size();
    position++;
  }

  private boolean hasNextSealedEntry() {
    return position < blocks.getEntryCount() && hasNextEntry();
  }

  private boolean hasNextEntry() {
    return position < endPosition
        && (page.isEmpty()
            || (pageBytes < Limits.PAGE_BYTES
                && items.getLoadedBytes() < maxLoadedBytes
                && itemCount < MAX_PAGE_ITEMS));
  }
}
