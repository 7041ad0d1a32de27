package dev.mailrun.protocol;

import java.util.AbstractList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;

/** A thread-safe view of the entries of a page with blocks. It keeps one block decoded. */
final class ExpandedHistoryPage extends AbstractList<HistoryEntry> {
  @SuppressWarnings("ArrayRecordComponent") // It is never compared.
  private record DecodedBlock(int firstIndex, HistoryEntry[] entries) {}

  private final List<HistoryEntry> elements;

  /** The index of the first entry of each element, and then the number of entries. */
  private final int[] firstIndexes;

  private volatile DecodedBlock lastBlock = new DecodedBlock(0, new HistoryEntry[0]);

  ExpandedHistoryPage(List<HistoryEntry> elements) {
    this.elements = elements;
    this.firstIndexes = new int[elements.size() + 1];
    for (int index = 0; index < elements.size(); index++) {
      firstIndexes[index + 1] =
          firstIndexes[index] + HistoryBlocks.countPositions(elements.get(index));
    }
  }

  /** Keeps the decoded block of {@code prefix}, with whose elements {@code elements} begins. */
  ExpandedHistoryPage(List<HistoryEntry> elements, ExpandedHistoryPage prefix) {
    this(elements);
    this.lastBlock = prefix.lastBlock;
  }

  List<HistoryEntry> getElements() {
    return elements;
  }

  @Override
  public int size() {
    return firstIndexes[firstIndexes.length - 1];
  }

  @Override
  public HistoryEntry get(int index) {
    DecodedBlock block = lastBlock;
    if (index < block.firstIndex || index - block.firstIndex >= block.entries.length) {
      int searchResult = Arrays.binarySearch(firstIndexes, Objects.checkIndex(index, size()));
      int elementIndex = searchResult >= 0 ? searchResult : -searchResult - 2;
      HistoryEntry element = elements.get(elementIndex);
      if (!element.hasBlock()) {
        return element;
      }
      List<HistoryEntry> entries = HistoryBlocks.decodeBlock(element.getBlock());
      block = new DecodedBlock(firstIndexes[elementIndex], entries.toArray(new HistoryEntry[0]));
      lastBlock = block;
    }
    return block.entries[index - block.firstIndex];
  }
}
