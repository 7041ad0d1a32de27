package dev.mailrun.engine;

import dev.mailrun.engine.format.BlockGroup;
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
  private final BlockGroups groups;
  private final RunItems items;
  private final Format format;
  private final List<HistoryEntry> page = new ArrayList<>();
  private long maxLoadedBytes;
  private long groupNumber = -1;
  private BlockGroup group = BlockGroup.getDefaultInstance();
  private int groupEndPosition;
  private int blockIndex;
  private int blockPosition;

  /** The entries of the block at {@link #blockIndex}, or none if it is not decoded. */
  private List<HistoryEntry> blockEntries = List.of();

  HistoryPageReader(History history, BlockGroups groups, RunItems items, Format format) {
    this.history = history;
    this.groups = groups;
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
          position < groups.getEntryCount()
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
    if (blockIndex == group.getBlocksCount()) {
      return history.resolveEntry(
          StoredMessages.parse(StoredEntry.parser(), group.getLastEntry()), includesPayloads());
    }
    HistoryBlock block = group.getBlocks(blockIndex);
    if (format == Format.WITH_BLOCKS
        && position == blockPosition
        && block.getEntryCount() <= maxEntryCount) {
      return HistoryEntry.newBuilder().setBlock(block).build();
    }
    if (blockEntries.isEmpty()) {
      blockEntries = HistoryBlocks.decodeBlock(block);
      maxLoadedBytes -= block.getContentBytes();
    }
    return History.filterPayloads(blockEntries.get(position - blockPosition), includesPayloads());
  }

  private void seekBlock(int position) {
    if (groupNumber >= 0 && position == groupEndPosition) {
      loadGroup(groupNumber + 1);
    } else if (position >= groupEndPosition) {
      loadGroup(groups.findGroupNumber(position, groupNumber + 1));
    }
    while (blockIndex < group.getBlocksCount()
        && position >= blockPosition + group.getBlocks(blockIndex).getEntryCount()) {
      blockPosition += group.getBlocks(blockIndex++).getEntryCount();
      blockEntries = List.of();
    }
  }

  private void loadGroup(long number) {
    groupNumber = number;
    group = groups.getGroup(number);
    groupEndPosition = BlockGroups.getEndPosition(group);
    blockIndex = 0;
    blockPosition = group.getFirstPosition();
    blockEntries = List.of();
  }

  private boolean includesPayloads() {
    return format != Format.WITHOUT_PAYLOADS;
  }
}
