package dev.mailrun.raft;

/** Receives the output of a {@link RaftNode}. No method may call back into the node. */
public interface RaftHost {
  /** Queues a message. The node itself withholds messages that depend on unsynced writes. */
  void send(int nodeId, Message message);

  /** Queues a write, in order with the writes to the {@link RaftLog}. */
  void saveHardState(HardState state);

  /**
   * Asks for a snapshot transfer to a follower that needs discarded entries. It is not requested
   * again in this term before {@link RaftNode#onSnapshotTransferEnded}.
   */
  void requestSnapshot(int nodeId);

  /** Returns the last index at which an append to a follower may now start. */
  long getMaxSendIndex(int nodeId);

  /** Returns whether callers wait for the results of entries that this leader has proposed. */
  boolean hasUnansweredProposals();
}
