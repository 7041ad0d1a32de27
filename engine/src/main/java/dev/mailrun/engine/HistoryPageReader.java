package dev.mailrun.engine;

import dev.mailrun.engine.format.StoredBlock;
import dev.mailrun.engine.format.StoredEntry;
import dev.mailrun.protocol.HistoryBlock;
import dev.mailrun.protocol.HistoryBlocks;
import dev.mailrun.protocol.HistoryEntry;
import dev.mailrun.protocol.Limits;
import dev.mailrun.protocol.SkippedRanges;
import java.util.ArrayList;
import java.util.List;

/** Reads one page of a history, within limits that count a block by its uncompressed size. */
final class HistoryPageReader {
  /** Bounds the store reads of one page, counting entries and their events. */
  private static final int MAX_PAGE_ITEMS = 4096;

  /** An entry is stored with its payload, so a page without payloads loads more than it returns. */
  private static final int MAX_PAGE_LOADED_BYTES = 4 * Limits.PAGE_BYTES;

  enum Format {
    WITHOUT_PAYLOADS,
    WITH_PAYLOADS,
    /** With payloads, and a block stays compressed if all its entries belong to the page. */
    WITH_BLOCKS
  }

  private final History history;
  private final BlockList blocks;
  private final RunItems items;
  private final Format format;
  private final List<HistoryEntry> page = new ArrayList<>();
  private long maxLoadedBytes;
  private long blockNumber = -1;
  private StoredBlock block = StoredBlock.getDefaultInstance();

  /** The entries of {@link #block}, or none if it is not decoded. */
  private List<HistoryEntry> blockEntries = List.of();

  HistoryPageReader(History history, BlockList blocks, RunItems items, Format format) {
    this.history = history;
    this.blocks = blocks;
    this.items = items;
    this.format = format;
    this.maxLoadedBytes = items.getLoadedBytes() + MAX_PAGE_LOADED_BYTES;
  }

  List<HistoryEntry> readPage(int fromPosition, int maxEntryCount, SkippedRanges skipped) {
    int position = skipped.findKeptPosition(fromPosition);
    int remainingCount = maxEntryCount;
    long pageBytes = 0;
    int itemCount = 0;
    while (position < history.getLength()
        && remainingCount > 0
        && pageBytes < Limits.PAGE_BYTES
        && items.getLoadedBytes() < maxLoadedBytes
        && itemCount < MAX_PAGE_ITEMS) {
      HistoryEntry element =
          position < blocks.getEntryCount()
              ? readSealedElement(
                  position, Math.min(remainingCount, skipped.findKeptEnd(position) - position))
              : history.getEntry(position, includesPayloads());
      int contentBytes = element.getBlock().getContentBytes();
      if (!page.isEmpty() && pageBytes + contentBytes > Limits.PAGE_BYTES) {
        break;
      }
      page.add(element);
      pageBytes += Math.max(contentBytes, element.getSerializedSize());
      itemCount += 1 + History.getEvents(element).size();
      remainingCount -= HistoryBlocks.countPositions(element);
      position = skipped.findKeptPosition(position + HistoryBlocks.countPositions(element));
    }
    return page;
  }

  /** Returns the entry at {@code position}, or a block of at most {@code maxEntryCount}. */
  private HistoryEntry readSealedElement(int position, int maxEntryCount) {
    HistoryEntry copy = history.keptEntries.findEntry(position);
    if (copy != null) {
      return History.filterPayloads(copy, includesPayloads());
    }
    seekBlock(position);
    HistoryBlock compressed = block.getEntries();
    int index = position - block.getFirstPosition();
    if (index == compressed.getEntryCount()) {
      return history.resolveEntry(
          StoredMessages.parse(StoredEntry.parser(), block.getLastEntry()), includesPayloads());
    }
    if (format == Format.WITH_BLOCKS && index == 0 && compressed.getEntryCount() <= maxEntryCount) {
      return HistoryEntry.newBuilder().setBlock(compressed).build();
    }
    if (blockEntries.isEmpty()) {
      blockEntries = HistoryBlocks.decodeBlock(compressed);
      maxLoadedBytes -= compressed.getContentBytes();
    }
    return History.filterPayloads(blockEntries.get(index), includesPayloads());
  }

  private void seekBlock(int position) {
    if (blockNumber >= 0 && position >= BlockList.getEndPosition(block)) {
      loadBlock(blockNumber + 1);
    }
    if (position >= BlockList.getEndPosition(block)) {
      loadBlock(blocks.findBlockNumber(position));
    }
  }

  private void loadBlock(long number) {
    blockNumber = number;
    block = blocks.getBlock(number);
    blockEntries = List.of();
  }

  private boolean includesPayloads() {
    return format != Format.WITHOUT_PAYLOADS;
  }
}
