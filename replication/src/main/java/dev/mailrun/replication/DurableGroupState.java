package dev.mailrun.replication;

import dev.mailrun.protocol.SlotRange;
import dev.mailrun.raft.Entry;
import dev.mailrun.raft.HardState;
import dev.mailrun.replication.proto.AppliedState;
import dev.mailrun.replication.proto.GroupRecord;
import dev.mailrun.replication.proto.LogRecord;
import org.jspecify.annotations.Nullable;

/** What the write-ahead log stores for one group, and its conversion to and from records. */
final class DurableGroupState {
  private static final int MAX_RECORD_ENTRY_BYTES = 1 << 20;

  final int groupId;
  final GroupLog log = new GroupLog();

  private HardState hardState;
  private long commitIndex;
  private long recoveredIndex;
  private @Nullable SlotRange intactSlots;
  private boolean dirty;

  DurableGroupState(int groupId, boolean suspect) {
    this.groupId = groupId;
    this.hardState = new HardState(0, 0, suspect);
  }

  HardState getHardState() {
    return hardState;
  }

  boolean isSuspect() {
    return hardState.suspect();
  }

  void setHardState(HardState newState) {
    if (newState.suspect()) {
      intactSlots = null;
    } else if (hardState.suspect()) {
      recoveredIndex = log.getLastIndex();
    }
    hardState = newState;
    dirty = true;
  }

  void setSuspect(boolean suspect) {
    setHardState(new HardState(hardState.term(), hardState.votedFor(), suspect));
  }

  long getCommitIndex() {
    return commitIndex;
  }

  /** The value is written with the next record, but does not cause one. */
  void advanceCommitIndex(long index) {
    commitIndex = Math.max(commitIndex, index);
  }

  /**
   * Returns whether this node may have hosted, and then lost, a group that the entry at {@code
   * splitIndex} creates.
   */
  boolean mayHaveLostChild(long splitIndex) {
    return hardState.suspect() || splitIndex <= recoveredIndex;
  }

  /** Notes that the replica discards its state, and so will not apply any later split. */
  void onStateDiscarded(SlotRange slots, long appliedIndex) {
    if (intactSlots == null && !mayHaveLostChild(appliedIndex + 1)) {
      intactSlots = slots;
      dirty = true;
    }
  }

  /** Returns whether a group that the node has no record of has certainly never run on it. */
  boolean provesNeverHosted(SlotRange slots) {
    return intactSlots != null
        && intactSlots.firstSlot() < slots.firstSlot()
        && slots.endSlot() <= intactSlots.endSlot();
  }

  /** Makes the log continue from {@code state}. A replica whose log thereby shrinks is suspect. */
  void alignWith(AppliedState state) {
    if (!log.continues(state)) {
      if (log.isAheadOf(state)) {
        setSuspect(true);
      }
      resetLog(state.getIndex(), state.getTerm());
    }
    if (hardState.term() < state.getTerm()) {
      setHardState(new HardState(state.getTerm(), 0, hardState.suspect()));
    }
    advanceCommitIndex(state.getIndex());
  }

  void resetLog(long index, long term) {
    log.reset(index, term);
    commitIndex = index;
    dirty = true;
  }

  boolean isDirty() {
    return dirty || log.getWrittenIndex() < log.getLastIndex();
  }

  void markDirty() {
    dirty = true;
  }

  /** Adds the hard state and all unwritten entries to {@code batch}. */
  void writeTo(RecordBatch batch) {
    do {
      long previousIndex = log.getWrittenIndex();
      GroupRecord.Builder record =
          GroupRecord.newBuilder()
              .setGroupId(groupId)
              .setTerm(hardState.term())
              .setVotedFor(hardState.votedFor())
              .setSuspect(hardState.suspect())
              .setCommitIndex(commitIndex)
              .setRecoveredIndex(recoveredIndex)
              .setPreviousIndex(previousIndex)
              .setPreviousTerm(log.getTerm(previousIndex));
      if (intactSlots != null) {
        record.setIntactSlots(Records.encodeSlots(intactSlots));
      }
      for (Entry entry : log.getCachedEntries(previousIndex + 1, MAX_RECORD_ENTRY_BYTES)) {
        record.addEntries(Records.encodeEntry(entry));
      }
      long position = batch.add(LogRecord.newBuilder().setGroup(record).build());
      log.markWritten(position, record.getEntriesCount());
    } while (log.getWrittenIndex() < log.getLastIndex());
    dirty = false;
  }

  void replay(long position, GroupRecord record) {
    hardState = new HardState(record.getTerm(), record.getVotedFor(), record.getSuspect());
    commitIndex = record.getCommitIndex();
    recoveredIndex = record.getRecoveredIndex();
    intactSlots = record.hasIntactSlots() ? Records.decodeSlots(record.getIntactSlots()) : null;
    if (log.contains(record.getPreviousIndex(), record.getPreviousTerm())) {
      log.truncate(record.getPreviousIndex() + 1);
    } else {
      log.reset(record.getPreviousIndex(), record.getPreviousTerm());
    }
    Records.decodeEntries(record.getPreviousIndex(), record.getEntriesList()).forEach(log::append);
    log.markWritten(position, record.getEntriesCount());
  }
}
