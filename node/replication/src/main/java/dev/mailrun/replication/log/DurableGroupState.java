package dev.mailrun.replication.log;

import dev.mailrun.protocol.SlotRange;
import dev.mailrun.raft.Entry;
import dev.mailrun.raft.HardState;
import dev.mailrun.raft.Trust;
import dev.mailrun.replication.proto.AppliedState;
import dev.mailrun.replication.proto.GroupRecord;
import dev.mailrun.replication.proto.LogRecord;
import org.jspecify.annotations.Nullable;

/** What the write-ahead log stores for one group, and its conversion to and from records. */
public final class DurableGroupState {
  private static final int MAX_RECORD_ENTRY_BYTES = 1 << 20;

  public final int groupId;
  public final GroupLog log = new GroupLog();

  private HardState hardState;
  private long commitIndex;

  /** The last index of the log when the replica last ceased to be lost, and to be unverified. */
  private long recoveredIndex;

  private long verifiedIndex;

  /**
   * Whether the replica is, or last was, suspect only because its directory was remounted or
   * copied.
   */
  private boolean confirmable;

  private @Nullable SlotRange intactSlots;
  private boolean intactSlotsUnsynced;
  private boolean dirty;

  public DurableGroupState(int groupId, Trust trust) {
    this.groupId = groupId;
    this.hardState = new HardState(0, 0, trust);
  }

  public HardState getHardState() {
    return hardState;
  }

  public boolean isSuspect() {
    return hardState.suspect();
  }

  public Trust getTrust() {
    return hardState.trust();
  }

  /** Returns whether the replica is suspect only because its directory was remounted. */
  public boolean isRemounted() {
    return confirmable && getTrust() == Trust.UNVERIFIED;
  }

  /** Returns whether the replica is suspect, and {@link #confirmIntact} would end that. */
  public boolean isConfirmable() {
    return confirmable && isSuspect();
  }

  public void setHardState(HardState newState) {
    confirmable &= newState.trust() == getTrust() || !newState.suspect();
    if (newState.trust() == Trust.LOST) {
      intactSlots = null;
    } else if (getTrust() == Trust.LOST) {
      recoveredIndex = log.getLastIndex();
    } else if (isSuspect() && !newState.suspect()) {
      verifiedIndex = log.getLastIndex();
    }
    hardState = newState;
    dirty = true;
  }

  /** Sets a trust that {@link #confirmIntact} does not change. */
  public void setTrust(Trust trust) {
    setHardState(hardState.withTrust(trust));
    confirmable = false;
  }

  /** Lowers the trust to {@code trust}, because the directory was remounted or copied. */
  public void lowerTrust(Trust trust) {
    if (trust.compareTo(getTrust()) > 0) {
      boolean wasIntact = confirmable || !isSuspect();
      setTrust(trust);
      confirmable = wasIntact;
    }
  }

  /** Undoes {@link #lowerTrust}, also for the groups that will split off. */
  public void confirmIntact() {
    if (confirmable) {
      hardState = hardState.withTrust(Trust.TRUSTED);
      verifiedIndex = 0;
      confirmable = false;
      dirty = true;
    }
  }

  /** Accepts whatever the replica has lost so far, since its directory was forked. */
  public void acceptLoss() {
    setTrust(Trust.UNVERIFIED);
    recoveredIndex = 0;
    intactSlots = null;
  }

  public long getCommitIndex() {
    return commitIndex;
  }

  /** The value is written with the next record, but does not cause one. */
  public void advanceCommitIndex(long index) {
    commitIndex = Math.max(commitIndex, index);
  }

  /**
   * Returns the state of a group that the entry at {@code splitIndex} creates. It is suspect if
   * this node may have hosted that group before, and lost it.
   */
  public DurableGroupState createChild(int childId, long splitIndex) {
    var child = new DurableGroupState(childId, getChildTrust(splitIndex));
    child.confirmable = confirmable && splitIndex > recoveredIndex;
    return child;
  }

  private Trust getChildTrust(long splitIndex) {
    if (splitIndex <= recoveredIndex) {
      return Trust.LOST;
    }
    return splitIndex <= verifiedIndex && !isSuspect() ? Trust.UNVERIFIED : getTrust();
  }

  /** Notes that the replica discards its state, and so will not apply any later split. */
  public void onStateDiscarded(SlotRange slots, long appliedIndex) {
    if (intactSlots == null && getChildTrust(appliedIndex + 1) != Trust.LOST) {
      intactSlots = slots;
      intactSlotsUnsynced = true;
      dirty = true;
    }
  }

  /** Returns whether a power loss could undo {@link #onStateDiscarded}. */
  public boolean hasUnsyncedIntactSlots() {
    return intactSlotsUnsynced;
  }

  public void onIntactSlotsSynced() {
    intactSlotsUnsynced = false;
  }

  /** Returns whether a group that the node has no record of has never run on this disk. */
  public boolean provesNeverHosted(SlotRange slots) {
    return intactSlots != null
        && intactSlots.firstSlot() < slots.firstSlot()
        && slots.endSlot() <= intactSlots.endSlot();
  }

  /** Makes the log continue from {@code state}. A replica whose log thereby shrinks is lost. */
  public void alignWith(AppliedState state) {
    if (!log.continues(state)) {
      if (log.isAheadOf(state)) {
        setTrust(Trust.LOST);
      }
      resetLog(state.getIndex(), state.getTerm());
    }
    if (hardState.term() < state.getTerm()) {
      setHardState(new HardState(state.getTerm(), 0, getTrust()));
    }
    advanceCommitIndex(state.getIndex());
  }

  public void resetLog(long index, long term) {
    log.reset(index, term);
    commitIndex = index;
    dirty = true;
  }

  public boolean isDirty() {
    return dirty || log.getWrittenIndex() < log.getLastIndex();
  }

  public void markDirty() {
    dirty = true;
  }

  /** Adds the hard state and all unwritten entries to {@code batch}. */
  public void writeTo(RecordBatch batch) {
    do {
      long previousIndex = log.getWrittenIndex();
      GroupRecord.Builder record =
          GroupRecord.newBuilder()
              .setGroupId(groupId)
              .setTerm(hardState.term())
              .setVotedFor(hardState.votedFor())
              .setSuspect(hardState.suspect())
              .setUnverified(getTrust() == Trust.UNVERIFIED)
              .setConfirmable(confirmable)
              .setVerifiedIndex(verifiedIndex)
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

  public void replay(long position, GroupRecord record) {
    hardState =
        new HardState(
            record.getTerm(),
            record.getVotedFor(),
            Records.decodeTrust(record.getSuspect(), record.getUnverified()));
    confirmable = record.getConfirmable();
    verifiedIndex = record.getVerifiedIndex();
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
