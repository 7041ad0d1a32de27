package dev.mailrun.engine.block;

import com.google.protobuf.ByteString;
import dev.mailrun.engine.format.BlockGroup;
import dev.mailrun.engine.format.BlockGroupOrBuilder;
import dev.mailrun.engine.format.RunRecord;
import dev.mailrun.engine.format.SealedState;
import dev.mailrun.engine.format.SealedStateOrBuilder;
import dev.mailrun.engine.item.RecordCodec;
import dev.mailrun.engine.item.RunItems;
import dev.mailrun.engine.item.SealLimits;
import dev.mailrun.engine.item.StoredMessages;
import dev.mailrun.protocol.HistoryBlock;
import dev.mailrun.protocol.HistoryBlockContent;
import dev.mailrun.protocol.HistoryBlocks;
import dev.mailrun.protocol.HistoryEntry;
import dev.mailrun.protocol.MailboxEvent;
import dev.mailrun.protocol.Payload;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * The compressed blocks that hold the first entries of a run's history. New blocks join the open
 * group, which is in the record. A full group is closed: it is written once, to a key of its own.
 * Groups have consecutive numbers, which later generations continue, so they need no directory.
 */
public final class BlockGroups {
  private final RunRecord.Builder record;
  private final RunItems items;
  private final SealLimits limits;

  public BlockGroups(RunRecord.Builder record, RunItems items, SealLimits limits) {
    this.record = record;
    this.items = items;
    this.limits = limits;
  }

  public static int getEndPosition(BlockGroupOrBuilder group) {
    int position = group.getFirstPosition() + (group.getLastEntry().isEmpty() ? 0 : 1);
    for (int index = 0; index < group.getBlocksCount(); index++) {
      position += group.getBlocks(index).getEntryCount();
    }
    return position;
  }

  /** Returns the number of entries in the closed groups of {@code record}. */
  public static int countClosedEntries(RunRecord.Builder record) {
    return record.hasOpenGroup()
        ? record.getOpenGroupOrBuilder().getFirstPosition()
        : record.getSealedOrBuilder().getEntryCount();
  }

  public int getEntryCount() {
    return getState().getEntryCount();
  }

  public long getOpenNumber() {
    return getState().getEndGroup();
  }

  public boolean isDiscarded(long number) {
    return number < getState().getFirstGroup();
  }

  public BlockGroup getGroup(long number) {
    BlockGroup group =
        number == getOpenNumber()
            ? record.getOpenGroup()
            : StoredMessages.parse(
                BlockGroup.parser(), items.get(RunItems.Kind.BLOCK_GROUP, number));
    // The size of a compressed block says little about the time to decode it.
    for (int index = 0; index < group.getBlocksCount(); index++) {
      items.addCost(
          group.getBlocks(index).getEntryCount(), group.getBlocks(index).getContentBytes());
    }
    return group;
  }

  /**
   * Returns the number of the group with the entry at {@code position}, which is at least {@code
   * minNumber}.
   */
  public long findGroupNumber(int position, long minNumber) {
    if (position >= countClosedEntries(record)) {
      return getOpenNumber();
    }
    long low = Math.max(getState().getFirstGroup(), minNumber);
    // Every group has an entry, so position 0 needs no read.
    long high = Math.min(getOpenNumber() - 1, low + position);
    while (low < high) {
      // A reader that has skipped a short range needs the next group.
      long middle = low == minNumber ? low : (low + high + 1) / 2;
      BlockGroup group = getGroup(middle);
      if (position < group.getFirstPosition()) {
        high = middle - 1;
      } else if (position >= getEndPosition(group)) {
        low = middle + 1;
      } else {
        return middle;
      }
    }
    return low;
  }

  public Map<Long, Payload> loadEventPayloads(long number, Set<Long> sequences) {
    Map<Long, Payload> payloadsBySequence = new HashMap<>();
    for (HistoryBlock block : getGroup(number).getBlocksList()) {
      for (HistoryEntry entry : HistoryBlocks.decodeBlock(block)) {
        for (MailboxEvent event : getEvents(entry)) {
          if (sequences.contains(event.getSequence())) {
            // The decoded data aliases the whole block.
            ByteString data =
                ByteString.copyFrom(event.getPayload().getData().asReadOnlyByteBuffer());
            payloadsBySequence.put(
                event.getSequence(), event.getPayload().toBuilder().setData(data).build());
          }
        }
      }
      if (payloadsBySequence.size() == sequences.size()) {
        return payloadsBySequence;
      }
    }
    throw new IllegalStateException(
        "Block group " + number + " lacks one of the events " + sequences);
  }

  /** Appends {@code addition}, which is uncompressed, and closes the open group if it is full. */
  public void extendOpenGroup(BlockGroup addition) {
    int blockCount = record.getOpenGroup().getBlocksCount();
    BlockGroup.Builder group =
        record.getOpenGroup().toBuilder()
            .setFirstPosition(countClosedEntries(record))
            .mergeFrom(addition);
    record.getSealedBuilder().setEntryCount(getEndPosition(group));
    boolean isJoined = RecordCodec.hasJoinedFormat(record);
    if (!isJoined && addition.getBlocksCount() > 0) {
      group.setBlocks(blockCount, HistoryBlocks.compressReproducibly(addition.getBlocks(0)));
    }
    if (isFull(group)) {
      closeGroup(group);
    } else if (isJoined) {
      record.setOpenGroup(
          group.setBlocks(blockCount, HistoryBlocks.compressBlocks(addition.getBlocksList())));
    } else {
      record.setOpenGroup(group);
    }
  }

  private boolean isFull(BlockGroup.Builder group) {
    if (!group.getLastEntry().isEmpty()) {
      return true;
    }
    // Large groups save the reads of tasks, and the tasks of a run with skipped ranges read few.
    int divisor = record.getSkippedBoundsCount() == 0 ? 1 : 3;
    if (!RecordCodec.hasJoinedFormat(record)) {
      return group.build().getSerializedSize() >= limits.getCompressedGroupBytes() / divisor;
    }
    int contentBytes = 0;
    for (int index = 0; index < group.getBlocksCount(); index++) {
      contentBytes += group.getBlocks(index).getContentBytes();
    }
    return contentBytes >= limits.groupBytes() / divisor
        || getEntryCount() - group.getFirstPosition() >= limits.getMaxEntryCount();
  }

  public void closeOpenGroup() {
    if (record.hasOpenGroup()) {
      closeGroup(record.getOpenGroup().toBuilder());
    }
  }

  /**
   * Deletes the groups from the one with {@code position} on, and returns them. The earlier entries
   * of that group become the open one, which so keeps the number that their events refer to.
   */
  public List<BlockGroup> truncate(int position) {
    long firstNumber = findGroupNumber(position, 0);
    List<BlockGroup> deleted = new ArrayList<>();
    for (long number = firstNumber; number <= getOpenNumber(); number++) {
      deleted.add(getGroup(number));
      if (number < getOpenNumber()) {
        items.delete(RunItems.Kind.BLOCK_GROUP, number);
      }
    }
    record.clearOpenGroup().getSealedBuilder().setEndGroup(firstNumber).setEntryCount(position);
    BlockGroup first = deleted.getFirst();
    if (position > first.getFirstPosition()) {
      record.setOpenGroup(copyPrefix(first, position - first.getFirstPosition()));
    }
    return deleted;
  }

  private static BlockGroup copyPrefix(BlockGroup group, int entryCount) {
    List<HistoryEntry> entries =
        group.getBlocksList().stream()
            .flatMap(block -> HistoryBlocks.decodeBlock(block).stream())
            .limit(entryCount)
            .toList();
    ByteString content =
        HistoryBlockContent.newBuilder().addAllEntries(entries).build().toByteString();
    HistoryBlock block =
        HistoryBlock.newBuilder()
            .setEntryCount(entryCount)
            .setContentBytes(content.size())
            .setPlainContent(content)
            .build();
    Set<Long> retained = Set.copyOf(group.getRetainedSequencesList());
    return BlockGroup.newBuilder()
        .setFirstPosition(group.getFirstPosition())
        .addBlocks(HistoryBlocks.compressBlocks(List.of(block)))
        .addAllRetainedSequences(
            entries.stream()
                .flatMap(entry -> getEvents(entry).stream())
                .map(MailboxEvent::getSequence)
                .filter(retained::contains)
                .toList())
        .build();
  }

  /** Discards all groups, which then await {@link #removeDiscarded}. */
  public void discardAll() {
    closeOpenGroup();
    if (record.hasSealed()) {
      record
          .getSealedBuilder()
          .setFirstGroup(getOpenNumber())
          .clearEntryCount()
          .clearKeptPositions()
          .clearKeptEntries()
          .clearUnsealedBytes();
    }
  }

  public boolean hasDiscarded() {
    return isDiscarded(getState().getFirstDiscardedGroup());
  }

  /**
   * Deletes the oldest discarded group.
   *
   * @return the group if it may refer to other items, and otherwise an empty one, without a read
   */
  public BlockGroup removeDiscarded() {
    SealedState.Builder state = record.getSealedBuilder();
    long number = state.getFirstDiscardedGroup();
    BlockGroup group =
        number < state.getReferringEndGroup() ? getGroup(number) : BlockGroup.getDefaultInstance();
    items.delete(RunItems.Kind.BLOCK_GROUP, number);
    state.setFirstDiscardedGroup(number + 1);
    return group;
  }

  private void closeGroup(BlockGroup.Builder group) {
    if (group.getBlocksCount() > 0 && RecordCodec.hasJoinedFormat(record)) {
      // Consecutive events are alike, so one block takes less space than several.
      HistoryBlock joined = HistoryBlocks.compressBlocks(group.getBlocksList());
      group.clearBlocks().addBlocks(joined);
    }
    items.put(RunItems.Kind.BLOCK_GROUP, getOpenNumber(), group.build().toByteArray());
    SealedState.Builder state = record.clearOpenGroup().getSealedBuilder();
    state.setEndGroup(state.getEndGroup() + 1);
    if (!group.getLastEntry().isEmpty() || group.getRetainedSequencesCount() > 0) {
      state.setReferringEndGroup(state.getEndGroup());
    }
  }

  private SealedStateOrBuilder getState() {
    return record.getSealedOrBuilder();
  }

  /** Counts {@code quotaBytes} of a new history entry, or of one of its events. */
  public static void addUnsealedBytes(RunRecord.Builder record, long quotaBytes) {
    if (record.hasSealed()) {
      SealedState.Builder state = record.getSealedBuilder();
      // The count at the conversion lacks the undecodable events.
      state.setUnsealedBytes(Math.max(state.getUnsealedBytes() + quotaBytes, 0));
    }
  }

  public static List<MailboxEvent> getEvents(HistoryEntry entry) {
    return entry.hasWait()
        ? entry.getWait().getEventsList()
        : entry.getCloseMailbox().getEventsList();
  }

  /** Encodes a small record that has only the closed block groups of {@code record}. */
  public static byte[] encodeSealedHistory(RunRecord.Builder record) {
    return RecordCodec.encodeRecord(
        RunRecord.newBuilder()
            .setFormatVersion(RecordCodec.SEALED_FORMAT)
            .setSealed(record.getSealed().toBuilder().setEntryCount(countClosedEntries(record)))
            .addAllSkippedBounds(record.getSkippedBoundsList()));
  }
}
