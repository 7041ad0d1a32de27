package dev.mailrun.server.partition;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import dev.mailrun.cluster.time.ClusterClock;
import dev.mailrun.protocol.Command;
import dev.mailrun.protocol.CommandResult;
import dev.mailrun.protocol.CommitTask;
import dev.mailrun.transport.DeadlineTimer;
import dev.mailrun.transport.EventLoop;
import dev.mailrun.transport.TurnScheduler;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.function.IntToLongFunction;
import org.jspecify.annotations.Nullable;

/**
 * Holds each commit that opens a relative timeout until a majority of its partition's voters have
 * read their clocks after its arrival.
 *
 * <p>A leader extrapolates its upper bound of true time, so the bound is too low after both of its
 * clocks have stopped, and nothing on its machine shows that. A peer's answer raises the bound. The
 * handler asked for the wait before the round, so a later stop cannot make the timeout early.
 *
 * <p>One round serves all partitions of the node, and other commands pass the held ones. A task has
 * at most one commit in flight, and the dispatcher bounds their bytes.
 *
 * <p>While the node lingers, a round costs no packet: it travels with the appends of a turn, and
 * its answers with their acknowledgements. The next turn proposes the commits.
 */
public final class DeadlineConfirmer {
  /**
   * A round asks only as many voters as it needs. This long after their answers could have arrived,
   * all are asked.
   */
  private static final long RETRY_NANOS = MILLISECONDS.toNanos(10);

  private static final long MAX_HELD_NANOS = SECONDS.toNanos(2);

  /** The commit needs answers to {@code round} or a later one. */
  private record HeldCommit(
      Command command,
      Consumer<CommandResult> callback,
      boolean isExpedited,
      long round,
      long arrivalNanos) {}

  /** A peer's answer to {@code round}, which was the {@code ordinal}th answer of any peer. */
  private record Answer(long round, long ordinal) {}

  private static final Answer NO_ANSWER = new Answer(0, 0);
  private static final Comparator<Answer> MOST_RESPONSIVE_FIRST =
      Comparator.comparingLong(Answer::round).reversed().thenComparingLong(Answer::ordinal);

  private final EventLoop loop;
  private final TurnScheduler turns;
  private final DeadlineTimer retryTimer;
  private final Map<Leadership, ArrayDeque<HeldCommit>> commitsByLeadership = new LinkedHashMap<>();
  private final Map<Integer, Answer> answersByNodeId = new HashMap<>();
  private @Nullable ClusterClock clock;
  private IntToLongFunction getPropagationNanos = _ -> 0;
  private long lastRound;
  private long answerCount;
  private boolean isRoundExpedited;

  public DeadlineConfirmer(EventLoop loop, TurnScheduler turns) {
    this.loop = loop;
    this.turns = turns;
    this.retryTimer = new DeadlineTimer(loop, this::retryRound);
  }

  /** Sets the source of the propagation delay to a peer, by its node ID. */
  public void setPropagationSource(IntToLongFunction getPropagationNanos) {
    this.getPropagationNanos = getPropagationNanos;
  }

  void start(ClusterClock clock) {
    this.clock = clock;
    clock.setUpperBoundListener(this::acceptAnswer);
    turns.addStage(
        TurnScheduler.Phase.REPLICATE, () -> startRoundForNewCommits(getMaxReplyDelayNanos()));
  }

  /** Passes {@code command} to the proposer of {@code leadership}, once it may be stamped. */
  void submitCommand(
      Leadership leadership,
      Command command,
      boolean isExpedited,
      Consumer<CommandResult> callback) {
    if (!opensRelativeTimeout(command.getCommit()) || countRequiredPeers(leadership) == 0) {
      leadership.enqueueCommand(command, isExpedited, callback);
      return;
    }
    commitsByLeadership
        .computeIfAbsent(leadership, _ -> new ArrayDeque<>())
        .add(new HeldCommit(command, callback, isExpedited, lastRound + 1, loop.getNanoTime()));
    if (isExpedited) {
      expediteRound();
    } else {
      turns.requestTurn();
    }
    scheduleRetry();
  }

  /** Refuses the held commits of a leadership that has ended. */
  void abortCommits(Leadership leadership) {
    ArrayDeque<HeldCommit> commits = commitsByLeadership.remove(leadership);
    if (commits != null) {
      commits.forEach(commit -> commit.callback.accept(NodeResults.NOT_LEADER));
    }
  }

  /** Only the last entry of a commit can be a wait. */
  private static boolean opensRelativeTimeout(CommitTask commit) {
    int entryCount = commit.getEntriesCount();
    return entryCount > 0 && commit.getEntries(entryCount - 1).getWait().getTimeoutMs() > 0;
  }

  private static int countRequiredPeers(Leadership leadership) {
    return Math.ceilDiv(leadership.getReplica().listOtherVoterIds().size(), 2);
  }

  private void expediteRound() {
    if (!isRoundExpedited) {
      isRoundExpedited = true;
      loop.execute(
          () -> {
            isRoundExpedited = false;
            startRoundForNewCommits(0);
          });
    }
  }

  private long getMaxReplyDelayNanos() {
    return turns.getLingerNanos() / 2;
  }

  /** Returns how long the linger can delay the answer for a commit. */
  private long getMaxLingerDelayNanos() {
    return turns.getLingerNanos() + getMaxReplyDelayNanos();
  }

  private void startRoundForNewCommits(long maxReplyDelayNanos) {
    if (commitsByLeadership.values().stream().anyMatch(held -> held.getLast().round > lastRound)) {
      startRound(maxReplyDelayNanos);
    }
  }

  private void startRound(long maxReplyDelayNanos) {
    Set<Integer> nodeIds = new TreeSet<>();
    commitsByLeadership.forEach(
        (leadership, commits) -> {
          if (getHeldNanos(commits.getFirst()) >= computeRetryNanos(leadership)) {
            nodeIds.addAll(leadership.getReplica().listOtherVoterIds());
          } else if (commits.getLast().round > lastRound) {
            nodeIds.addAll(selectPeers(leadership));
          }
        });
    if (!nodeIds.isEmpty()) {
      lastRound++;
      for (int nodeId : nodeIds) {
        Objects.requireNonNull(clock).requestUpperBound(nodeId, lastRound, maxReplyDelayNanos);
      }
    }
  }

  /** Returns the most responsive voters that form a majority with the leader. */
  private List<Integer> selectPeers(Leadership leadership) {
    List<Integer> voterIds = new ArrayList<>(leadership.getReplica().listOtherVoterIds());
    voterIds.sort(Comparator.comparing(this::getAnswer, MOST_RESPONSIVE_FIRST));
    return voterIds.subList(0, countRequiredPeers(leadership));
  }

  /** Counts the nearest majority, so that a distant voter that has answered once is replaced. */
  private long computeRetryNanos(Leadership leadership) {
    return RETRY_NANOS
        + getMaxLingerDelayNanos()
        + leadership.getReplica().listOtherVoterIds().stream()
            .mapToLong(getPropagationNanos::applyAsLong)
            .sorted()
            .limit(countRequiredPeers(leadership))
            .max()
            .orElse(0);
  }

  private Answer getAnswer(int nodeId) {
    return answersByNodeId.getOrDefault(nodeId, NO_ANSWER);
  }

  /** A slow peer has a wide interval, so its answer must not count once others have confirmed. */
  private boolean acceptAnswer(int nodeId, long round) {
    if (round <= getAnswer(nodeId).round) {
      return false;
    }
    answersByNodeId.put(nodeId, new Answer(round, ++answerCount));
    boolean isNeeded =
        commitsByLeadership.values().stream()
            .anyMatch(commits -> commits.getFirst().round <= round);
    releaseCommits();
    if (isNeeded) {
      retryTimer.cancel();
      scheduleRetry();
    }
    return isNeeded;
  }

  private void releaseCommits() {
    for (Leadership leadership : List.copyOf(commitsByLeadership.keySet())) {
      List<Integer> peerIds = selectPeers(leadership);
      long confirmedRound = peerIds.isEmpty() ? Long.MAX_VALUE : getAnswer(peerIds.getLast()).round;
      ArrayDeque<HeldCommit> commits = Objects.requireNonNull(commitsByLeadership.get(leadership));
      while (!commits.isEmpty() && commits.getFirst().round <= confirmedRound) {
        HeldCommit commit = commits.removeFirst();
        leadership.enqueueCommand(commit.command, commit.isExpedited, commit.callback);
      }
      while (!commits.isEmpty() && getHeldNanos(commits.getFirst()) > MAX_HELD_NANOS) {
        commits.removeFirst().callback.accept(NodeResults.UNAVAILABLE);
      }
      if (commits.isEmpty()) {
        commitsByLeadership.remove(leadership);
      }
    }
  }

  private long getHeldNanos(HeldCommit commit) {
    return loop.getNanoTime() - commit.arrivalNanos;
  }

  private void scheduleRetry() {
    if (!commitsByLeadership.isEmpty()) {
      retryTimer.runWithin(RETRY_NANOS + getMaxLingerDelayNanos());
    }
  }

  private void retryRound() {
    releaseCommits();
    startRound(0);
    scheduleRetry();
  }
}
