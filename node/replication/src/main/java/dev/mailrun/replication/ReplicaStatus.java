package dev.mailrun.replication;

import dev.mailrun.protocol.SlotRange;
import java.util.List;

/**
 * The state of one local replica.
 *
 * @param leaderNodeId the leader, or 0 if it is unknown
 * @param voters the voters of the last applied, and therefore committed, configuration
 * @param jointVoters empty, or the two voters in which the sets of a joint configuration differ
 * @param resizing whether both joint voters join or leave, instead of one replacing the other
 * @param configurationVersion increases with each applied membership change or split
 * @param changePending whether the log holds a membership change or split that is not yet applied
 * @param suspect whether the replica may have lost synced data, and so neither votes nor leads
 * @param sizeBytes an estimate that is refreshed every few seconds
 * @param followers the other members, on a leader; otherwise empty
 */
public record ReplicaStatus(
    int groupId,
    SlotRange slots,
    Role role,
    int leaderNodeId,
    long term,
    List<Integer> voters,
    List<Integer> learners,
    List<Integer> jointVoters,
    boolean resizing,
    long configurationVersion,
    boolean changePending,
    long lastIndex,
    long commitIndex,
    long appliedIndex,
    boolean suspect,
    long sizeBytes,
    List<Follower> followers) {

  /** The role in the current term. A learner is a follower. */
  public enum Role {
    FOLLOWER,
    CANDIDATE,
    LEADER
  }

  /**
   * The leader's view of another member.
   *
   * @param caughtUp whether it responds, is not suspect and receives entries as they are appended
   */
  public record Follower(int nodeId, long matchIndex, boolean caughtUp) {}
}
