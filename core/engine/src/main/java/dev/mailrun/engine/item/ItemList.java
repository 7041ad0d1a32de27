package dev.mailrun.engine.item;

import com.google.protobuf.ByteString;
import com.google.protobuf.MessageLite;
import dev.mailrun.engine.format.RunRecord;
import dev.mailrun.engine.format.StoredList;
import java.util.ArrayList;
import java.util.List;

/**
 * A list of serialized messages with O(1) access at any length. The first items stay in the run
 * record, so a short run costs one key. From the first item that does not fit, each has its own
 * key.
 */
public final class ItemList {
  private final RunRecord.Builder record;
  private final StoredList.Builder list;
  private final RunItems items;
  private final RunItems.Kind kind;
  private final InlineLimits limits;

  public ItemList(
      RunRecord.Builder record,
      StoredList.Builder list,
      RunItems items,
      RunItems.Kind kind,
      InlineLimits limits) {
    this.record = record;
    this.list = list;
    this.items = items;
    this.kind = kind;
    this.limits = limits;
  }

  public long size() {
    return getInlineCount() + getSpilledCount();
  }

  public int getInlineCount() {
    return list.getInlineItemsCount();
  }

  public long getSpilledCount() {
    return list.getSpilledEnd() - list.getSpilledStart();
  }

  public ByteString get(long index) {
    return index < getInlineCount()
        ? list.getInlineItems((int) index)
        : items.get(kind, toSpilledNumber(index));
  }

  public void set(long index, MessageLite item) {
    if (index < getInlineCount()) {
      list.setInlineItems((int) index, item.toByteString());
    } else {
      items.put(kind, toSpilledNumber(index), item.toByteArray());
    }
  }

  /**
   * Adds an item, of which {@code exemptBytes} do not count toward the inline limit of format 1.
   */
  public void add(MessageLite item, int exemptBytes) {
    int inlineBytes = list.getInlineBytes() + item.getSerializedSize() - exemptBytes;
    boolean fits =
        record.hasSealed()
            ? fitsInline(item.getSerializedSize())
            : inlineBytes <= limits.listBytes();
    if (getSpilledCount() == 0 && fits) {
      list.addInlineItems(item.toByteString()).setInlineBytes(record.hasSealed() ? 0 : inlineBytes);
    } else {
      items.put(kind, list.getSpilledEnd(), item.toByteArray());
      list.setSpilledEnd(list.getSpilledEnd() + 1);
    }
  }

  /** Returns whether a record of format 2 has space for another item of {@code sizeBytes}. */
  public boolean fitsInline(int sizeBytes) {
    return getInlineCount() < limits.seal().getMaxInlineItemCount()
        && getInlineBytesFrom(0) + sizeBytes <= getSealedListBytes();
  }

  /** Returns whether {@code addedCount} items of {@code addedBytes} leave a third of the bytes. */
  public boolean hasSpareSpace(int addedCount, int addedBytes) {
    return record.hasSealed()
        ? getInlineCount() + addedCount <= limits.seal().getMaxInlineItemCount()
            && getInlineBytesFrom(0) + addedBytes <= getSealedListBytes() / 3 * 2
        : list.getInlineBytes() + addedBytes <= limits.listBytes() / 3 * 2;
  }

  private int getSealedListBytes() {
    return limits.getSealedListBytes(kind, RecordCodec.hasJoinedFormat(record));
  }

  /** Returns the size of the inline items from {@code firstIndex} on. */
  public int getInlineBytesFrom(int firstIndex) {
    int sizeBytes = 0;
    for (int index = firstIndex; index < getInlineCount(); index++) {
      sizeBytes += list.getInlineItems(index).size();
    }
    return sizeBytes;
  }

  /** Removes and returns {@code itemCount} inline items of a sealed record. */
  public List<ByteString> removeInline(int firstIndex, int itemCount) {
    List<ByteString> inlineItems = list.getInlineItemsList();
    int endIndex = firstIndex + itemCount;
    list.clearInlineItems()
        .addAllInlineItems(inlineItems.subList(0, firstIndex))
        .addAllInlineItems(inlineItems.subList(endIndex, inlineItems.size()));
    return inlineItems.subList(firstIndex, endIndex);
  }

  /** Inserts inline items into a sealed record, whether or not they fit. */
  public void insertInline(int index, List<ByteString> inserted) {
    List<ByteString> laterItems = removeInline(index, getInlineCount() - index);
    list.addAllInlineItems(inserted).addAllInlineItems(laterItems);
  }

  /** Removes and returns the first {@code itemCount} items. The list has no discarded item. */
  public List<ByteString> removeFirst(int itemCount) {
    List<ByteString> removed =
        new ArrayList<>(removeInline(0, Math.min(itemCount, getInlineCount())));
    while (removed.size() < itemCount) {
      removed.add(removeFirstSpilled());
    }
    return removed;
  }

  /** Removes and returns the last item. */
  public ByteString removeLast() {
    ByteString item = get(size() - 1);
    if (getSpilledCount() > 0) {
      list.setSpilledEnd(list.getSpilledEnd() - 1);
      items.delete(kind, list.getSpilledEnd());
    } else {
      removeInline(getInlineCount() - 1, 1);
      list.setInlineBytes(Math.max(list.getInlineBytes() - item.size(), 0));
    }
    return item;
  }

  /** Moves the first spilled item into a record of format 2, and returns false if it cannot. */
  public boolean inlineFirstSpilled() {
    if (getSpilledCount() == 0 || !fitsInline(get(getInlineCount()).size())) {
      return false;
    }
    list.addInlineItems(removeFirstSpilled());
    return true;
  }

  /**
   * Empties the list. The spilled items await {@link #removeDiscarded}.
   *
   * @return the items that were inline
   */
  public List<ByteString> discardAll() {
    List<ByteString> inlineItems = list.getInlineItemsList();
    list.clearInlineItems().clearInlineBytes().setSpilledStart(list.getSpilledEnd());
    return inlineItems;
  }

  /** Empties the list. All its items, the inline ones last, await {@link #removeDiscarded}. */
  public void spillAndDiscardAll() {
    for (ByteString item : list.getInlineItemsList()) {
      items.put(kind, list.getSpilledEnd(), item.toByteArray());
      list.setSpilledEnd(list.getSpilledEnd() + 1);
    }
    discardAll();
  }

  public boolean hasDiscarded() {
    return list.getDiscardedStart() < list.getSpilledStart();
  }

  /** Deletes and returns the oldest discarded item. */
  public ByteString removeDiscarded() {
    long number = list.getDiscardedStart();
    ByteString item = items.get(kind, number);
    items.delete(kind, number);
    list.setDiscardedStart(number + 1);
    return item;
  }

  private ByteString removeFirstSpilled() {
    list.setSpilledStart(list.getSpilledStart() + 1);
    return removeDiscarded();
  }

  private long toSpilledNumber(long index) {
    return list.getSpilledStart() + index - getInlineCount();
  }
}
