package dev.mailrun.protocol;

import java.util.AbstractList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;

/** A thread-safe view of the entries of a page with blocks. It keeps one block decoded. */
final class ExpandedHistoryPage extends AbstractList<HistoryEntry> {
  private record DecodedBlock(int elementIndex, List<HistoryEntry> entries) {}

  private final List<HistoryEntry> elements;

  /** The index of the first entry of each element, and then the number of entries. */
  private final int[] firstIndexes;

  private volatile DecodedBlock lastBlock = new DecodedBlock(-1, List.of());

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
    return firstIndexes[elements.size()];
  }

  @Override
  public HistoryEntry get(int index) {
    int searchResult = Arrays.binarySearch(firstIndexes, Objects.checkIndex(index, size()));
    int elementIndex = searchResult >= 0 ? searchResult : -searchResult - 2;
    HistoryEntry element = elements.get(elementIndex);
    if (!element.hasBlock()) {
      return element;
    }
    DecodedBlock block = lastBlock;
    if (block.elementIndex != elementIndex) {
      block = new DecodedBlock(elementIndex, HistoryBlocks.decodeBlock(element.getBlock()));
      lastBlock = block;
    }
    return block.entries.get(index - firstIndexes[elementIndex]);
  }
}
