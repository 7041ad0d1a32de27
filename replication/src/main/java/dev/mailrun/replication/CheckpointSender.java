package dev.mailrun.replication;

import dev.mailrun.raft.RaftNode;
import dev.mailrun.replication.proto.Checkpoint;
import java.util.ArrayDeque;
import java.util.Map;
import java.util.TreeMap;

/**
 * Sends a leader's checkpoints to each follower in order, from the index that the follower reports
 * and no further ahead than its {@link CheckpointInbox} holds. One that is behind gets them from
 * the {@link CheckpointHistory}. Nothing is retransmitted: a follower executes what it misses.
 */
final class CheckpointSender {
  /** A follower that is silent for this long may be restarting, and thus fall back. */
  private static final int SILENCE_TIMEOUT_TICKS = 5;

  /** A tick sends a follower this fraction of the largest checkpoint from the history. */
  private static final int TICK_BYTES_DIVISOR = 8;

  private record Inflight(long index, long sizeBytes) {}

  /** The position of a follower that replies to heartbeats. */
  private static final class Follower {
    final int nodeId;
    final ArrayDeque<Inflight> inflight = new ArrayDeque<>();
    long inflightBytes;
    long appliedIndex;
    int silentTicks;

    Follower(int nodeId) {
      this.nodeId = nodeId;
    }

    long getSentIndex() {
      return inflight.isEmpty() ? appliedIndex : inflight.getLast().index();
    }
  }

  private final HostContext context;
  private final ReplicationSettings.Apply settings;
  private final Group group;
  private final CheckpointHistory history;
  private final Map<Integer, Follower> followers = new TreeMap<>();

  CheckpointSender(HostContext context, Group group, CheckpointHistory history) {
    this.context = context;
    this.settings = context.settings.apply();
    this.group = group;
    this.history = history;
  }

  /** An {@code appliedIndex} of 0 means that the follower has no state. */
  void onHeartbeatReply(int nodeId, long appliedIndex) {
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
    }
  }

  /** Sends a new checkpoint to the followers that need no earlier one, and retains it. */
  void publish(Checkpoint checkpoint) {
    for (Follower follower : followers.values()) {
      if (history.findNext(follower.getSentIndex()) == null && canSend(follower, checkpoint)) {
        send(follower, checkpoint);
      }
    }
    history.add(checkpoint);
  }

  void tick() {
    RaftNode leader = group.getLeader();
    if (leader == null) {
      followers.clear();
      history.tick(Long.MAX_VALUE);
      return;
    }
    followers.values().removeIf(follower -> ++follower.silentTicks > SILENCE_TIMEOUT_TICKS);
    followers.values().forEach(this::sendFromHistory);
    history.tick(findMinAppliedIndex(leader));
  }

  private long findMinAppliedIndex(RaftNode leader) {
    long minIndex = Long.MAX_VALUE;
    for (int nodeId : leader.getMembership().getMembers()) {
      if (nodeId != context.nodeId) {
        Follower follower = followers.get(nodeId);
        minIndex = Math.min(minIndex, follower == null ? 0 : follower.appliedIndex);
      }
    }
    return minIndex;
  }

  private void sendFromHistory(Follower follower) {
    long endBytes = follower.inflightBytes + settings.checkpointBytes() / TICK_BYTES_DIVISOR;
    while (follower.inflightBytes < endBytes) {
      CheckpointHistory.Retained next = history.findNext(follower.getSentIndex());
      if (next == null || !canSend(follower, next.header())) {
        return;
      }
      send(follower, next.load());
    }
  }

  private boolean canSend(Follower follower, Checkpoint checkpoint) {
    RaftNode leader = group.getLeader();
    return leader != null
        && leader.getMatchIndex(follower.nodeId) >= checkpoint.getPreviousIndex()
        && CheckpointInbox.hasRoom(settings, follower.inflight.size(), follower.inflightBytes)
        && context.environment.messenger().isWritable(follower.nodeId);
  }

  private void send(Follower follower, Checkpoint checkpoint) {
    follower.inflight.add(new Inflight(checkpoint.getIndex(), checkpoint.getSerializedSize()));
    follower.inflightBytes += checkpoint.getSerializedSize();
    context.peers.send(follower.nodeId, group.createMessage().setCheckpoint(checkpoint).build());
  }
}
