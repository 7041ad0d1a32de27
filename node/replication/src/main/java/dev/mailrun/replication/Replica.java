package dev.mailrun.replication;

import com.google.protobuf.ByteString;
import dev.mailrun.protocol.SlotRange;
import dev.mailrun.raft.RaftNode;
import java.util.List;

/** The local member of one Raft group, as its state machine sees it. Confined to the loop. */
public interface Replica {
  int getGroupId();

  /** Returns the slots, which are constant for the life of the state machine. */
  SlotRange getSlots();

  long getTerm();

  /** Returns the number of forced recoveries of this group. The upper half of a split has none. */
  default long getRecoveryEpoch() {
    return getTerm() >> RaftNode.FORCED_TERM_BITS;
  }

  /** Returns the node that leads the group or is being elected, or 0 if it is unknown. */
  int getLeaderNodeId();

  /** Returns the voters of the applied configuration, without this node. */
  List<Integer> listOtherVoterIds();

  /**
   * Appends an entry in the current term. {@link StateMachine#onAppend} follows before the entry is
   * applied, but not within this call.
   *
   * @param data a non-empty command
   * @return the index of the entry, or 0 if the replica does not lead, is splitting or handing
   *     over, or has too many unapplied entries; a turn follows when it accepts again
   */
  long propose(ByteString data);

  /**
   * Returns whether this leader may take new data: its own disk is not nearly full, and it has a
   * majority without the voters whose disks are. A node stops when its disk is full, so the
   * remaining space is kept for the commands that end runs.
   */
  boolean hasDiskSpace();

  /** Returns whether no majority has answered this leader for half an election timeout. */
  boolean isIsolated();

  /**
   * Confirms leadership with a majority. The callback runs exactly once: with true when the state
   * machine has applied every entry that was committed before this call, or else with false.
   */
  void confirmRead(ReadCallback callback);

  /** Asks for another {@link StateMachine#apply} call after one that returned false. */
  void resumeApply();

  /** Asks for {@link StateMachine#drainWrites} as soon as no earlier checkpoint is in flight. */
  void requestCheckpoint();

  /** Receives the result of {@link #confirmRead}. */
  interface ReadCallback {
    void onRead(boolean confirmed);
  }
}
