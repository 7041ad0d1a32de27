package dev.mailrun.engine.history;

import com.google.protobuf.ByteString;
import dev.mailrun.engine.block.BlockGroups;
import dev.mailrun.engine.format.BlockGroup;
import dev.mailrun.engine.format.StoredEntry;
import dev.mailrun.engine.item.RunItems;
import dev.mailrun.engine.item.StoredMessages;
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

  /** The entries that follow {@link #page}, and become one uncompressed block. */
  private final List<EncodedEntry> encodedEntries = new ArrayList<>();

  private long pageBytes;
  private int itemCount;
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
    while (position < history.getLength()
        && remainingCount > 0
        && pageBytes < Limits.PAGE_BYTES
        && items.getLoadedBytes() < maxLoadedBytes
        && itemCount < MAX_PAGE_ITEMS) {
      int entryCount =
          format == Format.WITH_BLOCKS && addEncodedEntry(position)
              ? 1
              : addElement(
                  position, Math.min(remainingCount, skipped.findKeptEnd(position) - position));
      if (entryCount == 0) {
        break;
      }
      remainingCount -= entryCount;
      position = skipped.findKeptPosition(position + entryCount);
    }
    flushEncodedEntries();
    return page;
  }

  private boolean addEncodedEntry(int position) {
    EncodedEntry entry = history.findEncodedEntry(position);
    if (entry != null) {
      encodedEntries.add(entry);
      pageBytes += entry.getSize();
      itemCount += 1 + entry.getEventCount();
    }
    return entry != null;
  }

  private void flushEncodedEntries() {
    if (!encodedEntries.isEmpty()) {
      page.add(
          HistoryEntry.newBuilder().setBlock(EncodedEntry.encodeBlock(encodedEntries)).build());
      encodedEntries.clear();
    }
  }

  /** Adds an entry or a block, and returns its number of entries, or 0 if it does not fit. */
  private int addElement(int position, int maxEntryCount) {
    HistoryEntry element =
        position < groups.getEntryCount()
            ? readSealedElement(position, maxEntryCount)
            : history.getEntry(position, includesPayloads());
    int contentBytes = element.getBlock().getContentBytes();
    if (itemCount > 0 && pageBytes + contentBytes > Limits.PAGE_BYTES) {
      return 0;
    }
    flushEncodedEntries();
    page.add(element);
    pageBytes += Math.max(contentBytes, element.getSerializedSize());
    itemCount += 1 + BlockGroups.getEvents(element).size();
    return HistoryBlocks.countPositions(element);
  }

  /** Returns the entry at {@code position}, or a block of at most {@code maxEntryCount}. */
  private HistoryEntry readSealedElement(int position, int maxEntryCount) {
    ByteString copy = history.keptEntries.findEntry(position);
    if (copy != null) {
      return History.filterPayloads(
          StoredMessages.parse(HistoryEntry.parser(), copy), includesPayloads());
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
