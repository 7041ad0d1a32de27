package dev.mailrun.engine;

import dev.mailrun.engine.format.RunRecord;
import dev.mailrun.engine.format.SealedState;
import dev.mailrun.engine.format.SealedStateOrBuilder;
import dev.mailrun.engine.format.StoredBlock;
import dev.mailrun.protocol.HistoryBlocks;
import dev.mailrun.protocol.HistoryEntry;
import dev.mailrun.protocol.MailboxEvent;
import dev.mailrun.protocol.Payload;

/**
 * The immutable blocks that hold the first entries of a run's history. They have consecutive
 * numbers, which later generations continue, so the record needs no directory of them.
 */
final class BlockList {
  private final RunRecord.Builder record;
  private final RunItems items;

  BlockList(RunRecord.Builder record, RunItems items) {
    this.record = record;
    this.items = items;
  }

  static int getEndPosition(StoredBlock block) {
    return block.getFirstPosition()
        + block.getEntries().getEntryCount()
        + (block.getLastEntry().isEmpty() ? 0 : 1);
  }

  int getEntryCount() {
    return getState().getEntryCount();
  }

  /** Returns the number that the next block gets. */
  long getEndNumber() {
    return getState().getEndBlock();
  }

  boolean isDiscarded(long number) {
    return number < getState().getFirstBlock();
  }

  StoredBlock getBlock(long number) {
    return StoredMessages.parse(
        StoredBlock.parser(), items.get(RunItems.Kind.HISTORY_BLOCK, number));
  }

  /** Returns the number of the block with the entry at {@code position}, by binary search. */
  long findBlockNumber(int position) {
    long low = getState().getFirstBlock();
    // Every block has an entry, so position 0 needs no read.
    long high = Math.min(getEndNumber() - 1, low + position);
    while (low < high) {
      long middle = (low + high + 1) / 2;
      StoredBlock block = getBlock(middle);
      if (position < block.getFirstPosition()) {
        high = middle - 1;
      } else if (position >= getEndPosition(block)) {
        low = middle + 1;
      } else {
        return middle;
      }
    }
    return low;
  }

  Payload loadEventPayload(long number, long sequence) {
    for (HistoryEntry entry : HistoryBlocks.decodeBlock(getBlock(number).getEntries())) {
      for (MailboxEvent event : History.getEvents(entry)) {
        if (event.getSequence() == sequence) {
          return event.getPayload();
        }
      }
    }
    throw new IllegalStateException("History block " + number + " lacks event " + sequence);
  }

  void addBlock(StoredBlock.Builder builder) {
    SealedState.Builder state = record.getSealedBuilder();
    StoredBlock block = builder.setFirstPosition(state.getEntryCount()).build();
    items.put(RunItems.Kind.HISTORY_BLOCK, state.getEndBlock(), block.toByteArray());
    state.setEndBlock(state.getEndBlock() + 1).setEntryCount(getEndPosition(block));
    if (!block.getLastEntry().isEmpty() || block.getRetainedSequencesCount() > 0) {
      state.setReferringEndBlock(state.getEndBlock());
    }
  }

  /** Empties the list. Its blocks await {@link #removeDiscarded}. */
  void discardAll() {
    if (record.hasSealed()) {
      record
          .getSealedBuilder()
          .setFirstBlock(getEndNumber())
          .clearEntryCount()
          .clearKeptPositions()
          .clearKeptEntries()
          .clearUnsealedBytes();
    }
  }

  boolean hasDiscarded() {
    return isDiscarded(getState().getFirstDiscardedBlock());
  }

  /**
   * Deletes the oldest discarded block.
   *
   * @return the block if it may refer to other items, and otherwise an empty one, without a read
   */
  StoredBlock removeDiscarded() {
    SealedState.Builder state = record.getSealedBuilder();
    long number = state.getFirstDiscardedBlock();
    StoredBlock block =
        number < state.getReferringEndBlock() ? getBlock(number) : StoredBlock.getDefaultInstance();
    items.delete(RunItems.Kind.HISTORY_BLOCK, number);
    state.setFirstDiscardedBlock(number + 1);
    return block;
  }

  private SealedStateOrBuilder getState() {
    return record.getSealedOrBuilder();
  }
}
