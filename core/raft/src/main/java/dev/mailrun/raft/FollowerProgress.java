package dev.mailrun.raft;

import dev.mailrun.raft.Message.Append;
import dev.mailrun.raft.Message.AppendRejected;
import java.util.ArrayDeque;
import java.util.List;

/** A leader's replication stream to one follower, with flow control and retransmission. */
final class FollowerProgress {
  private enum Mode {
    /** Searches for the last matching index, with one empty append at a time. */
    PROBE,
    /** Pipelines entries. */
    REPLICATE,
    /** Waits for the host's snapshot transfer. */
    SNAPSHOT
  }

  final int nodeId;

  /** Ticks since the last reply. */
  int silentTicks;

  long confirmedReadId;

  /** The last nonzero recovery ID that the follower reported. */
  long recoveryId;

  /** The entry that ends the follower's recovery, or 0 if the follower is not suspect. */
  long recoveryIndex;

  /**
   * Whether the last reply had a recovery ID. The follower may not have learned that it recovered.
   */
  boolean reportsSuspect;

  private final ReplicaState state;
  private final ArrayDeque<InflightAppend> inflightAppends = new ArrayDeque<>();
  private Mode mode = Mode.REPLICATE;
  private long matchIndex;
  private long loggedIndex;
  private long nextIndex;
  private long inflightBytes;
  private int stalledTicks;
  private boolean probeDue;

  FollowerProgress(ReplicaState state, int nodeId, long nextIndex) {
    this.state = state;
    this.nodeId = nodeId;
    this.nextIndex = nextIndex;
  }

  long getMatchIndex() {
    return matchIndex;
  }

  long getLoggedIndex() {
    return Math.max(loggedIndex, matchIndex);
  }

  void onLogged(long index) {
    loggedIndex = Math.max(loggedIndex, index);
  }

  boolean isSuspect() {
    return recoveryIndex != 0;
  }

  boolean hasLostData() {
    return isSuspect() && recoveryId > 0;
  }

  boolean isReplicating() {
    return mode == Mode.REPLICATE;
  }

  void tick() {
    silentTicks = Math.min(silentTicks + 1, state.settings.maxElectionTicks());
    stalledTicks = matchIndex < state.log.getLastIndex() ? Math.min(stalledTicks + 1, 2) : 0;
  }

  /** Probes a reachable follower that made no progress for a whole tick, to detect a loss. */
  void onHeartbeatReply() {
    if (stalledTicks == 2) {
      stalledTicks = 1;
      probeDue = true;
    }
  }

  /** Forgets everything that the follower acknowledged. */
  void startRecovery(long newRecoveryId, long newRecoveryIndex) {
    recoveryId = newRecoveryId;
    recoveryIndex = newRecoveryIndex;
    loggedIndex = 0;
    matchIndex = 0;
    if (mode != Mode.SNAPSHOT) {
      startProbe(newRecoveryIndex);
    }
  }

  void onAccepted(long index) {
    if (index > matchIndex) {
      matchIndex = index;
      stalledTicks = 0;
    }
    while (!inflightAppends.isEmpty() && inflightAppends.getFirst().lastIndex() <= index) {
      inflightBytes -= inflightAppends.removeFirst().sizeBytes();
    }
    boolean resumable =
        mode == Mode.PROBE ? index >= nextIndex - 1 : index >= state.log.getBaseIndex();
    if (mode != Mode.REPLICATE && resumable) {
      mode = Mode.REPLICATE;
      nextIndex = matchIndex + 1;
    }
    nextIndex = Math.max(nextIndex, matchIndex + 1);
  }

  void onRejected(AppendRejected rejection) {
    if (mode == Mode.SNAPSHOT
        || (mode == Mode.PROBE && rejection.previousIndex() != nextIndex - 1)) {
      return;
    }
    if (rejection.previousIndex() <= matchIndex) {
      if (!isSuspect()) {
        return;
      }
      // A delayed acknowledgement from before the loss of data raised matchIndex.
      matchIndex = 0;
    }
    long candidate = state.findLastIndexWithTermAtMost(rejection.hintIndex(), rejection.hintTerm());
    startProbe(Math.max(candidate, matchIndex) + 1);
  }

  void onSnapshotTransferEnded() {
    if (mode == Mode.SNAPSHOT) {
      startProbe(state.log.getLastIndex() + 1);
      // The next heartbeat reply sends the probe, which paces retries after a failure.
      probeDue = false;
    }
  }

  private void startProbe(long newNextIndex) {
    mode = Mode.PROBE;
    nextIndex = newNextIndex;
    probeDue = true;
    inflightAppends.clear();
    inflightBytes = 0;
  }

  void flush() {
    if (mode == Mode.SNAPSHOT) {
      return;
    }
    if (nextIndex <= state.log.getBaseIndex()) {
      // Only a follower that has just replied is worth a transfer.
      if (probeDue) {
        startProbe(nextIndex);
        probeDue = false;
        mode = Mode.SNAPSHOT;
        state.host.requestSnapshot(nodeId);
      }
      return;
    }
    if (probeDue) {
      probeDue = false;
      sendAppend(List.of());
    }
    if (mode == Mode.REPLICATE) {
      sendEntries();
    }
  }

  private void sendEntries() {
    long maxIndex = Math.min(state.log.getLastIndex(), state.host.getMaxSendIndex(nodeId));
    while (nextIndex <= maxIndex && inflightBytes < state.settings.maxInflightBytes()) {
      List<Entry> entries = state.log.getEntries(nextIndex, state.settings.maxAppendBytes());
      if (entries.isEmpty()) {
        return;
      }
      sendAppend(entries);
      long sizeBytes = 0;
      for (Entry entry : entries) {
        sizeBytes += entry.getSizeBytes();
      }
      nextIndex += entries.size();
      inflightAppends.add(new InflightAppend(nextIndex - 1, sizeBytes));
      inflightBytes += sizeBytes;
    }
  }

  private void sendAppend(List<Entry> entries) {
    long previousIndex = nextIndex - 1;
    long previousTerm = state.log.getTerm(previousIndex);
    state.host.send(
        nodeId,
        new Append(state.getTerm(), previousIndex, previousTerm, entries, state.getCommitIndex()));
  }

  private record InflightAppend(long lastIndex, long sizeBytes) {}
}
