package dev.mailrun.replication.group;

import dev.mailrun.engine.store.WriteBatch;
import dev.mailrun.raft.RaftNode;
import dev.mailrun.replication.ReplicationSettings;
import dev.mailrun.replication.checkpoint.CheckpointInbox;
import dev.mailrun.replication.checkpoint.RetainedCheckpoints;
import dev.mailrun.replication.proto.AppliedState;
import dev.mailrun.replication.proto.Checkpoint;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CopyOnWriteArrayList;

/**
 * Sends a leader's checkpoints to each follower in order, from the index that the follower reports
 * and no further ahead than its {@link CheckpointInbox} holds. One that is behind gets the {@link
 * RetainedCheckpoints}, at the pace of its store and of the {@link CatchUpPacer}. Nothing is
 * retransmitted: a follower executes what it misses.
 */
public final class CheckpointSender {
  /** A follower that is silent for this long may be restarting, and thus fall back. */
  private static final int SILENCE_TIMEOUT_TICKS = 5;

  /** Receives each checkpoint that this replica has computed and stored, whatever its size. */
  interface Listener {
    void onCheckpoint(long previousIndex, AppliedState state, WriteBatch batch);
  }

  private record Inflight(long index, long sizeBytes) {}

  /** The position of a follower that replies to heartbeats. */
  private static final class Follower {
    final int nodeId;
    final ArrayDeque<Inflight> inflight = new ArrayDeque<>();
    long inflightBytes;
    long appliedIndex;
    int silentTicks;
    boolean reading;
    boolean isWaitingForPacer;

    /** Whether it has been behind ever since its first reply. */
    boolean isReturning = true;

    Follower(int nodeId) {
      this.nodeId = nodeId;
    }

    long getSentIndex() {
      return inflight.isEmpty() ? appliedIndex : inflight.getLast().index();
    }
  }

  final List<Listener> listeners = new CopyOnWriteArrayList<>();

  private final HostContext context;
  private final ReplicationSettings.Apply settings;
  private final RaftMember group;
  private final RetainedCheckpoints retained;
  private final Map<Integer, Follower> followers = new TreeMap<>();
  private long minAppliedIndex;

  CheckpointSender(HostContext context, RaftMember group, RetainedCheckpoints retained) {
    this.context = context;
    this.settings = context.settings.apply();
    this.group = group;
    this.retained = retained;
  }

  /** Returns the index that all followers have applied, or 0 if one is silent or has no state. */
  long getMinAppliedIndex() {
    return minAppliedIndex;
  }

  /** Returns 0 if the follower is silent or has no state. */
  long getAppliedIndex(int nodeId) {
    Follower follower = followers.get(nodeId);
    return follower == null ? 0 : follower.appliedIndex;
  }

  /**
   * Keeps the entries for a follower, which it holds in memory, in step with its checkpoints.
   *
   * <p>A follower that has stayed in contact and is served from memory is never held back, since it
   * shortens commits. One that returns would get all cached entries of every group at once.
   */
  long getMaxEntryIndex(int nodeId, long matchIndex, boolean isServedFromMemory) {
    Follower follower = followers.get(nodeId);
    if (follower == null) {
      // It answers an append before its first heartbeat.
      boolean isBehind = !isServedFromMemory || retained.hasCheckpointAfter(matchIndex);
      return isBehind && !isNeededForQuorum(nodeId) ? matchIndex : Long.MAX_VALUE;
    }
    boolean isHeld =
        isBehind(follower)
            && (!isServedFromMemory || (follower.isReturning && !isNeededForQuorum(nodeId)));
    return isHeld ? follower.getSentIndex() : Long.MAX_VALUE;
  }

  /** An {@code appliedIndex} of 0 means that the follower has no state. */
  public void onHeartbeatReply(int nodeId, long appliedIndex) {
    Follower follower = followers.get(nodeId);
    if (follower != null && appliedIndex < follower.appliedIndex) {
      followers.remove(nodeId);
    }
    if (appliedIndex > 0) {
      follower = followers.computeIfAbsent(nodeId, Follower::new);
      follower.appliedIndex = appliedIndex;
      follower.silentTicks = 0;
      while (!follower.inflight.isEmpty() && follower.inflight.getFirst().index() <= appliedIndex) {
        follower.inflightBytes -= follower.inflight.removeFirst().sizeBytes();
      }
      follower.isReturning &= isBehind(follower);
      sendRetained(follower);
    }
  }

  /** The checkpoints in flight to {@code nodeId} may be lost, and later ones would be. */
  public void onDisconnect(int nodeId) {
    followers.remove(nodeId);
  }

  /** Sends a new checkpoint to the followers that can take it, and retains it for the others. */
  void publish(Checkpoint.Builder builder) {
    RaftNode leader = group.getLeader();
    if (leader != null) {
      List<Follower> receivers =
          followers.values().stream()
              .filter(follower -> !isBehind(follower) && hasRoom(follower))
              .toList();
      Checkpoint checkpoint =
          builder
              .setMissed(receivers.size() < leader.getMembership().getMembers().size() - 1)
              .build();
      receivers.forEach(follower -> send(follower, checkpoint));
      retained.addIfMissed(checkpoint);
      long pacedCount =
          followers.values().stream()
              .filter(follower -> !receivers.contains(follower))
              .filter(follower -> !isNeededForQuorum(follower.nodeId))
              .count();
      context.catchUpPacer.recordNewCheckpoint(
          checkpoint.getRows().getData().size() * (int) Math.max(1, pacedCount));
    }
  }

  void tick() {
    RaftNode leader = group.getLeader();
    if (leader == null) {
      followers.clear();
      minAppliedIndex = 0;
      return;
    }
    followers.values().removeIf(follower -> ++follower.silentTicks > SILENCE_TIMEOUT_TICKS);
    minAppliedIndex = findMinAppliedIndex(leader);
    retained.onAppliedByAll(minAppliedIndex);
  }

  private long findMinAppliedIndex(RaftNode leader) {
    long minIndex = Long.MAX_VALUE;
    for (int nodeId : leader.getMembership().getMembers()) {
      if (nodeId != context.nodeId) {
        minIndex = Math.min(minIndex, getAppliedIndex(nodeId));
      }
    }
    return minIndex;
  }

  private void sendRetained(Follower follower) {
    if (follower.reading || !isBehind(follower) || !hasRoom(follower)) {
      return;
    }
    if (isNeededForQuorum(follower.nodeId)) {
      readRetained(follower);
    } else if (!follower.isWaitingForPacer) {
      follower.isWaitingForPacer = true;
      context.catchUpPacer.submitSend(
          new CatchUpPacer.Send(
              retained.getSizeBytesAfter(follower.getSentIndex()),
              retained.countCheckpointsAfter(follower.getSentIndex()),
              () -> follower.isWaitingForPacer && isPresent(follower),
              () -> readRetained(follower)));
    }
  }

  /**
   * Live traffic waits for such a follower, so its catch-up yields to nothing. Of those that are
   * behind, only the nearest count: an overload makes every follower miss some checkpoints.
   */
  private boolean isNeededForQuorum(int nodeId) {
    RaftNode leader = group.getLeader();
    if (leader == null || !leader.getMembership().isVoter(nodeId)) {
      return false;
    }
    Follower follower = followers.get(nodeId);
    long index = follower == null ? leader.getMatchIndex(nodeId) : follower.getSentIndex();
    return !leader
        .getMembership()
        .isQuorum(id -> id == context.nodeId || isCurrentOrAhead(leader, id, index));
  }

  private boolean isCurrentOrAhead(RaftNode leader, int nodeId, long index) {
    Follower follower = followers.get(nodeId);
    return follower != null
        && (!isBehind(follower) || follower.getSentIndex() > index)
        && leader.isFollowerResponsive(nodeId);
  }

  private void readRetained(Follower follower) {
    follower.isWaitingForPacer = false;
    if (context.stopped || follower.reading || !isPresent(follower) || !isBehind(follower)) {
      return;
    }
    follower.reading = true;
    retained.readCheckpointAfter(
        follower.getSentIndex(),
        checkpoint -> {
          follower.reading = false;
          if (isPresent(follower) && checkpoint.getIndex() > follower.getSentIndex()) {
            send(follower, checkpoint);
            sendRetained(follower);
          }
        });
  }

  private boolean isPresent(Follower follower) {
    return follower.equals(followers.get(follower.nodeId));
  }

  private boolean isBehind(Follower follower) {
    return retained.hasCheckpointAfter(follower.getSentIndex());
  }

  /** Another group's checkpoint fills the connection briefly, which is no reason to miss one. */
  private boolean hasRoom(Follower follower) {
    return CheckpointInbox.hasRoom(settings, follower.inflight.size(), follower.inflightBytes)
        && (follower.inflight.size() <= 1
            || context.environment.messenger().isWritable(follower.nodeId));
  }

  private void send(Follower follower, Checkpoint checkpoint) {
    follower.inflight.add(new Inflight(checkpoint.getIndex(), checkpoint.getSerializedSize()));
    follower.inflightBytes += checkpoint.getSerializedSize();
    context.peers.send(follower.nodeId, group.createMessage().setCheckpoint(checkpoint).build());
  }
}
