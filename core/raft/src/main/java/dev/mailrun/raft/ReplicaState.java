package dev.mailrun.raft;

import dev.mailrun.raft.Message.AppendAccepted;
import dev.mailrun.raft.Message.AppendLogged;
import java.util.ArrayDeque;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.IntPredicate;
import java.util.random.RandomGenerator;

/**
 * The state that all roles share: hard state, log, commit index and membership. Every write passes
 * through this class, which therefore knows what is durable and which messages must wait.
 */
final class ReplicaState {
  final int nodeId;
  final RaftLog log;
  final RaftHost host;
  final RaftSettings settings;
  final RandomGenerator random;

  /** By log index: the last committed membership and all later ones. */
  private final NavigableMap<Long, Membership> memberships = new TreeMap<>();

  private final ArrayDeque<HeldMessage> heldMessages = new ArrayDeque<>();
  private final ArrayDeque<PendingSync> pendingSyncs = new ArrayDeque<>();
  private Membership membership;
  private HardState hardState;
  private long recoveryId;
  private boolean awaitingEvidence;
  private long commitIndex;
  private long loggedIndex;
  private long durableIndex;
  private long writeSequence;
  private long hardStateSequence;
  private long loggedSequence;
  private long syncedSequence;

  ReplicaState(
      int nodeId,
      RaftSettings settings,
      RestoredState restored,
      RaftLog log,
      RaftHost host,
      RandomGenerator random) {
    this.nodeId = nodeId;
    this.settings = settings;
    this.log = log;
    this.host = host;
    this.random = random;
    hardState = restored.hardState();
    commitIndex = restored.appliedIndex();
    durableIndex = log.getLastIndex();
    if (commitIndex < log.getBaseIndex() || commitIndex > durableIndex) {
      throw new IllegalArgumentException(
          "appliedIndex %d is outside the log [%d, %d]"
              .formatted(commitIndex, log.getBaseIndex(), durableIndex));
    }
    memberships.put(commitIndex, restored.membership());
    for (Entry entry : restored.membershipEntries()) {
      memberships.put(entry.index(), Membership.decode(entry.data()));
    }
    membership = memberships.lastEntry().getValue();
    recoveryId = isSuspect() ? createRecoveryId(getTrust()) : 0;
  }

  long getTerm() {
    return hardState.term();
  }

  int getVotedFor() {
    return hardState.votedFor();
  }

  Trust getTrust() {
    return hardState.trust();
  }

  /** Returns the trust that votes and replies state. */
  Trust getReportedTrust() {
    return awaitingEvidence && getTrust() == Trust.UNVERIFIED ? Trust.LOST : getTrust();
  }

  /** Returns whether the reported trust has changed. */
  boolean setAwaitingEvidence(boolean awaiting) {
    Trust previous = getReportedTrust();
    awaitingEvidence = awaiting;
    if (getReportedTrust() == previous) {
      return false;
    }
    recoveryId = createRecoveryId(getReportedTrust());
    return true;
  }

  boolean isSuspect() {
    return hardState.suspect();
  }

  /** Returns 0 only once the end of suspect mode is durable. */
  long getRecoveryId() {
    return recoveryId;
  }

  long getCommitIndex() {
    return commitIndex;
  }

  long getLoggedIndex() {
    return Math.max(loggedIndex, durableIndex);
  }

  long getDurableIndex() {
    return durableIndex;
  }

  long getLastTerm() {
    return log.getTerm(log.getLastIndex());
  }

  Membership getMembership() {
    return membership;
  }

  Membership getCommittedMembership() {
    return memberships.firstEntry().getValue();
  }

  boolean isMembershipCommitted() {
    return memberships.size() == 1;
  }

  /**
   * Returns whether voters that pass {@code isLost} could have committed entries by themselves.
   * Until the last membership is committed, they may have done so under the one before it.
   */
  boolean hasLostQuorum(IntPredicate isLost) {
    return memberships.descendingMap().values().stream()
        .limit(2)
        .anyMatch(recent -> recent.isMajorityOfAnySet(isLost));
  }

  boolean isHardStateDurable() {
    return hardStateSequence <= syncedSequence;
  }

  void saveVote(long term, int votedFor) {
    saveHardState(new HardState(term, votedFor, getTrust()));
  }

  void markLost() {
    saveHardState(hardState.withTrust(Trust.LOST));
  }

  void saveHardState(HardState newState) {
    if (newState.equals(hardState)) {
      return;
    }
    boolean needsRecoveryId = newState.suspect() && newState.trust() != hardState.trust();
    hardState = newState;
    if (needsRecoveryId) {
      recoveryId = createRecoveryId(getReportedTrust());
    }
    hardStateSequence = ++writeSequence;
    host.saveHardState(newState);
  }

  private long createRecoveryId(Trust trust) {
    return random.nextLong(1, Long.MAX_VALUE) * (trust == Trust.LOST ? 1 : -1);
  }

  void append(Entry entry) {
    log.append(entry);
    writeSequence++;
    if (entry.type() == Entry.Type.MEMBERSHIP) {
      membership = Membership.decode(entry.data());
      memberships.put(entry.index(), membership);
    }
  }

  /** Returns whether the entry at a retained index differs, and throws if it is committed. */
  boolean hasConflict(long index, long leaderTerm) {
    long localTerm = log.getTerm(index);
    if (localTerm != leaderTerm && index <= commitIndex) {
      throw new DivergenceException(index, localTerm, leaderTerm);
    }
    return localTerm != leaderTerm;
  }

  void truncate(long fromIndex) {
    log.truncate(fromIndex);
    writeSequence++;
    memberships.tailMap(fromIndex, true).clear();
    membership = memberships.lastEntry().getValue();
    loggedIndex = Math.min(loggedIndex, fromIndex - 1);
    durableIndex = Math.min(durableIndex, fromIndex - 1);
    for (PendingSync sync : pendingSyncs) {
      sync.lastIndex = Math.min(sync.lastIndex, fromIndex - 1);
    }
  }

  void advanceCommitIndex(long index) {
    commitIndex = Math.max(commitIndex, index);
    while (memberships.size() > 1 && memberships.higherKey(memberships.firstKey()) <= commitIndex) {
      memberships.pollFirstEntry();
    }
  }

  /**
   * Returns the highest index up to {@code maxIndex} whose term is at most {@code maxTerm}, or an
   * index below the base index if no retained entry qualifies.
   */
  long findLastIndexWithTermAtMost(long maxIndex, long maxTerm) {
    long low = log.getBaseIndex();
    long high = Math.min(maxIndex, log.getLastIndex());
    while (low <= high) {
      long middle = (low + high) >>> 1;
      if (log.getTerm(middle) <= maxTerm) {
        low = middle + 1;
      } else {
        high = middle - 1;
      }
    }
    return high;
  }

  /** Sends a message once all earlier writes are durable. */
  void sendAfterSync(int receiverId, Message message) {
    if (writeSequence == syncedSequence) {
      host.send(receiverId, message);
      return;
    }
    HeldMessage held = new HeldMessage(writeSequence, receiverId, message);
    // Retransmissions during a disk stall must not grow the queue.
    if (!held.equals(heldMessages.peekLast())) {
      heldMessages.add(held);
    }
  }

  void sendAfterSync(List<Integer> receiverIds, Message message) {
    for (int receiverId : receiverIds) {
      if (receiverId != nodeId) {
        sendAfterSync(receiverId, message);
      }
    }
  }

  long beginSync() {
    pendingSyncs.add(new PendingSync(writeSequence, log.getLastIndex()));
    return writeSequence;
  }

  void onLogged(long sequence) {
    for (PendingSync sync : pendingSyncs) {
      if (sync.sequence <= sequence) {
        loggedIndex = Math.max(loggedIndex, sync.lastIndex);
      }
    }
    // A rollback may undo what is only logged, so the term must be synced before the leader counts.
    if (recoveryId == 0 && isHardStateDurable()) {
      announceLastLoggedAppend(sequence);
    }
    loggedSequence = sequence;
  }

  private void announceLastLoggedAppend(long sequence) {
    for (HeldMessage held : heldMessages.reversed()) {
      if (held.sequence() <= loggedSequence) {
        return;
      }
      if (held.sequence() <= sequence && held.message() instanceof AppendAccepted reply) {
        host.send(held.receiverId(), new AppendLogged(reply.term(), reply.matchIndex()));
        return;
      }
    }
  }

  void onSynced(long sequence) {
    syncedSequence = Math.max(syncedSequence, sequence);
    if (!isSuspect() && isHardStateDurable()) {
      recoveryId = 0;
    }
    while (!pendingSyncs.isEmpty() && pendingSyncs.getFirst().sequence <= sequence) {
      durableIndex = Math.max(durableIndex, pendingSyncs.removeFirst().lastIndex);
    }
    while (!heldMessages.isEmpty() && heldMessages.getFirst().sequence() <= sequence) {
      HeldMessage held = heldMessages.removeFirst();
      host.send(held.receiverId(), held.message());
    }
  }

  private record HeldMessage(long sequence, int receiverId, Message message) {}

  private static final class PendingSync {
    final long sequence;
    long lastIndex;

    PendingSync(long sequence, long lastIndex) {
      this.sequence = sequence;
      this.lastIndex = lastIndex;
    }
  }
}
