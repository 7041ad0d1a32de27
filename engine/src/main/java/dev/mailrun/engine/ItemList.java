package dev.mailrun.engine;

import com.google.protobuf.ByteString;
import com.google.protobuf.MessageLite;
import dev.mailrun.engine.format.StoredList;
import java.util.List;

/**
 * A list of serialized messages with O(1) access at any length. The first items stay in the run
 * record, so a short run costs one key. From the first item that does not fit, each has its own
 * key.
 */
final class ItemList {
  private final StoredList.Builder list;
  private final RunItems items;
  private final RunItems.Kind kind;
  private final int maxInlineBytes;

  ItemList(StoredList.Builder list, RunItems items, RunItems.Kind kind, int maxInlineBytes) {
    this.list = list;
    this.items = items;
    this.kind = kind;
    this.maxInlineBytes = maxInlineBytes;
  }

  long size() {
    return getInlineCount() + getSpilledCount();
  }

  int getInlineCount() {
    return list.getInlineItemsCount();
  }

  long getSpilledCount() {
    return list.getSpilledEnd() - list.getSpilledStart();
  }

  ByteString get(long index) {
    return index < getInlineCount()
        ? list.getInlineItems((int) index)
        : items.get(kind, toSpilledNumber(index));
  }

  void set(long index, MessageLite item) {
    if (index < getInlineCount()) {
      list.setInlineItems((int) index, item.toByteString());
    } else {
      items.put(kind, toSpilledNumber(index), item.toByteArray());
    }
  }

  /** Adds an item, of which {@code exemptBytes} do not count toward the inline limit. */
  void add(MessageLite item, int exemptBytes) {
    int inlineBytes = list.getInlineBytes() + item.getSerializedSize() - exemptBytes;
    if (getSpilledCount() == 0 && inlineBytes <= maxInlineBytes) {
      list.addInlineItems(item.toByteString()).setInlineBytes(inlineBytes);
    } else {
      items.put(kind, list.getSpilledEnd(), item.toByteArray());
      list.setSpilledEnd(list.getSpilledEnd() + 1);
    }
  }

  /**
   * Empties the list. The spilled items await {@link #removeDiscarded}.
   *
   * @return the items that were inline
   */
  List<ByteString> discardAll() {
    List<ByteString> inlineItems = list.getInlineItemsList();
    list.clearInlineItems().clearInlineBytes().setSpilledStart(list.getSpilledEnd());
    return inlineItems;
  }

  /** Empties the list. All its items, the inline ones last, await {@link #removeDiscarded}. */
  void spillAndDiscardAll() {
    for (ByteString item : list.getInlineItemsList()) {
      items.put(kind, list.getSpilledEnd(), item.toByteArray());
      list.setSpilledEnd(list.getSpilledEnd() + 1);
    }
    discardAll();
  }

  boolean hasDiscarded() {
    return list.getDiscardedStart() < list.getSpilledStart();
  }

  /** Deletes and returns the oldest discarded item. */
  ByteString removeDiscarded() {
    long number = list.getDiscardedStart();
    ByteString item = items.get(kind, number);
    items.delete(kind, number);
    list.setDiscardedStart(number + 1);
    return item;
  }

  private long toSpilledNumber(long index) {
    return list.getSpilledStart() + index - getInlineCount();
  }
}
