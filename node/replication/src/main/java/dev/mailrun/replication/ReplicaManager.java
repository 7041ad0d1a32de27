package dev.mailrun.replication;

import com.google.protobuf.ByteString;
import dev.mailrun.protocol.DiskState;
import dev.mailrun.protocol.Fitness;
import dev.mailrun.protocol.SlotRange;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.function.IntPredicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Creates, inspects and reconfigures the replicas of one node. Confined to the loop.
 *
 * <p>A change returns whether it was started, and may still be lost with the leadership. The caller
 * compares {@link #getStatus} with its goal and repeats the call. A change is refused unless the
 * local replica leads and has no other membership change or split in progress.
 *
 * <p>A replica that a node lacks, because it is a new learner or its disk was emptied, is created
 * and filled by the group's leader without any call on that node.
 */
public interface ReplicaManager {
  /**
   * Creates the local replica of a new group, unless it exists or has existed on this disk. Call it
   * with equal arguments on at least a majority of {@code voters}, and never on a node whose disk
   * was replaced after the group was planned: the replica votes at once, unless the node knows that
   * it has lost data. The replica appears after a flush of the store.
   *
   * @param voters node IDs; the first one campaigns first
   */
  void bootstrapGroup(int groupId, SlotRange slots, List<Integer> voters, ByteString metadata);

  /** Returns the replicas that have state, ordered by group ID. */
  List<ReplicaStatus> listReplicas();

  /** Returns null if the node has no state for the group. */
  @Nullable ReplicaStatus getStatus(int groupId);

  /**
   * Returns whether the node is still applying entries that were committed before it started. It
   * cannot lead until then.
   */
  boolean isReplaying();

  /** Returns whether every local group has at least two other voters, all of which are fit. */
  boolean canGroupsSpareNode();

  /** Returns whether a voter of this node has lately refused a snapshot for lack of disk space. */
  boolean lacksSpaceForRefill();

  /**
   * Returns whether any replica is replaying, installing a snapshot, {@linkplain
   * #lacksSpaceForRefill waiting for the space} of one, or far behind its leader.
   */
  boolean isCatchingUp();

  /** Returns whether a replica that has state is far behind its leader. */
  boolean isLagging();

  /** Returns whether the replica of {@code groupId} has state and is far behind its leader. */
  boolean isLagging(int groupId);

  /** Returns whether this node should lead, as of the last tick. */
  Fitness getFitness();

  /**
   * Returns whether this node may take over its current groups, as of the last tick. It does if it
   * is fit, and also if it is catching up but only waits for data from other groups' leaders.
   */
  boolean acceptsLeadership();

  /** Returns how much this node should lead, from 0 to 100 for a node as fast as its peers. */
  int getCapacityPercent();

  /** Runs {@code listener} after a replica's existence, leader, members or slots changed. */
  void addChangeListener(Runnable listener);

  boolean addLearner(int groupId, int nodeId);

  /**
   * Makes a learner a voter. Refused until the learner has caught up. In a joint configuration,
   * {@code nodeId} must be one of the joint voters, and both become ordinary voters.
   */
  boolean promoteLearner(int groupId, int nodeId);

  /**
   * Promotes two learners at once. Unless the leader is the only voter, that enters a joint
   * configuration, and every node must support state machine version 4.
   */
  boolean promoteLearners(int groupId, List<Integer> nodeIds);

  /**
   * Takes the next of two steps that remove two voters other than the leader: the first enters a
   * joint configuration. Every node must support state machine version 4.
   */
  boolean removeVoters(int groupId, List<Integer> nodeIds);

  /**
   * Like {@link #promoteLearner}, but enters a joint configuration, which the removal of either
   * node ends. The other voters thus keep their majority if both nodes fail. Every node must
   * support state machine version 3.
   */
  boolean replaceVoter(int groupId, int learnerId, int voterId);

  /**
   * Removes a voter or a learner other than the leader, which must transfer leadership first. In a
   * joint configuration, a voter must be one of the joint voters.
   */
  boolean removeMember(int groupId, int nodeId);

  /** Refuses while the leader sends a snapshot, which its successor would begin again. */
  boolean transferLeadership(int groupId, int nodeId);

  /**
   * Makes the local follower execute the log for {@code duration}, instead of storing the leader's
   * checkpoints. It then meets a transfer or a split with no backlog, and with its code compiled.
   */
  void executeLog(int groupId, Duration duration);

  /** Returns {@link StateMachine#prepareLeadership} of the local replica, or false without one. */
  boolean prepareLeadership(int groupId);

  /** Moves the slots from {@code splitSlot} on to a new group with the same members. */
  boolean splitGroup(int groupId, int splitSlot, int newGroupId);

  /**
   * Like {@link #splitGroup}, for a {@code newGroupId} that may have replicas elsewhere. The new
   * replica has no members and is older than any other, so only {@link #forceSingleVoter} makes it
   * lead.
   */
  boolean splitOffDormantReplica(int groupId, int splitSlot, int newGroupId);

  /**
   * Keeps the slots of splits that a replica has missed, as dormant replicas, when it is destroyed
   * or replaced by a snapshot.
   */
  void preserveMissedChildren(MissedChildren missedChildren);

  /**
   * Delays {@link StateMachine#onLeadershipStart} until the group ID passes {@code mayServe}. Such
   * a leader still applies its log and can split.
   */
  void restrictServingLeaders(IntPredicate mayServe);

  /**
   * Deletes the local replica of a group that has removed this node. It needs no leadership.
   *
   * @param configurationVersion the version of a committed configuration that lacks this node; the
   *     call is refused if the replica knows a later one that includes it
   */
  boolean destroyReplica(int groupId, long configurationVersion);

  /**
   * Lets a suspect replica campaign only if its group ID passes {@code isCandidate}. Call it again
   * when the predicate's results change.
   */
  void restrictSuspectCandidates(IntPredicate isCandidate);

  /**
   * Polls {@code probe} each tick while an only voter on a remounted disk waits to campaign. Its
   * timeout for unknown peers runs only while the probe passes.
   */
  void setPeerProbe(Supplier<ProbeResult> probe);

  /** Returns the gravest reason for which a replica without a leader does not count. */
  DiskState getDiskState();

  /**
   * Applies the operator's statement that the remounted or copied disk is current. Returns false if
   * the disk is known to lack data, for which a replica still waits.
   */
  boolean confirmDisk();

  /**
   * Applies the operator's statement that no volume or machine was restored. It changes only
   * replicas in {@code DISK_STATE_UNCONFIRMED}.
   */
  void confirmRemount();

  /**
   * Notes that this node belongs to a fork that has not resumed. If it started without a copy, its
   * members then count as unverified instead of lost, so that they can elect the copies of others.
   */
  void acceptMissingCopy();

  /**
   * Empties the suspect members of {@code groupIds}, and those that cannot lead: no members in
   * their own logs, or learners without state. They then vote for older copies. Repeat the call
   * until it returns true.
   */
  boolean resetSuspectMembers(Set<Integer> groupIds);

  /** Returns whether this node is a learner in its own log of {@code groupId}. */
  boolean isLearner(int groupId);

  /** Makes a learner campaign, unless it has a leader. Voters need no such call. */
  void campaignAsLearner(int groupId);

  /** Returns the new group of a split in the uncommitted end of a copied log, or 0. */
  int findUncommittedChildId(int groupId);

  /** Truncates the log before the split that {@link #findUncommittedChildId} reports. */
  void discardUncommittedSplit(int groupId);

  /**
   * Makes the local replica the only voter of a group that has lost its majority permanently.
   * Entries that this replica lacks are lost, even acknowledged ones. It needs no leadership.
   */
  boolean forceSingleVoter(int groupId);

  /**
   * Returns the number of forced recoveries of the group that this node has seen, also if it no
   * longer has a replica.
   */
  int getRecoveryEpoch(int groupId);

  /** Returns the term of the last entry that this node has of the group, or 0. */
  long getLastTerm(int groupId);

  /** Returns the term of the ancestor's last entry that a dormant replica includes, or 0. */
  long getAncestorTerm(int groupId);

  /** Returns the index of the entry of {@link #getAncestorTerm}, or 0. */
  long getAncestorIndex(int groupId);

  /**
   * Creates a group that has lost every replica anew, with this node as its only voter. The replica
   * appears after a flush of the store.
   *
   * @param recoveryEpoch above that of every remaining node, so that former members can return
   */
  void recreateGroup(int groupId, SlotRange slots, ByteString metadata, int recoveryEpoch);

  /**
   * Transfers every leadership, checkpoints and flushes, and then runs {@code onStopped} on the
   * loop. No transfer is awaited for longer than one election timeout.
   */
  void shutDown(Runnable onStopped);
}
