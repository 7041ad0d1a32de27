package dev.mailrun.transport;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import org.jspecify.annotations.Nullable;

/**
 * Batches the output of all components of a process. A component queues work and calls {@link
 * #requestTurn}; a turn then runs every stage in phase order, so that one packet and one fsync
 * carry the work of all partitions. At most one turn starts in each linger period.
 *
 * <p>Work lingers once. What a turn has batched, here or on a peer, advances in partial turns,
 * which start at once and omit the phases that create batches.
 */
public final class TurnScheduler {
  /** The phases of a turn, in order. */
  public enum Phase {
    /** Applies committed entries. */
    APPLY,
    /** Turns queued commands into proposals, and assigns tasks. A partial turn omits it. */
    PROPOSE,
    /** Produces appends and heartbeats. A partial turn omits it. */
    REPLICATE,
    /** Writes the log, and collects the Raft messages of each peer. */
    WRITE,
    /** Writes frames to peers, clients and workers. */
    SEND
  }

  private final EventLoop loop;
  private final Map<Phase, List<Runnable>> stages = new EnumMap<>(Phase.class);
  private final Queue<Runnable> awaitedProposals = new ArrayDeque<>();
  private long lingerNanos;
  private boolean aligned;
  private long originNanos;
  private long lastTurnNanos;
  private EventLoop.@Nullable ScheduledTask lingerTimer;
  private boolean turnDue;
  private boolean runQueued;
  private boolean turnAwaited;
  private long awaitedTurnCount;

  public TurnScheduler(EventLoop loop) {
    this.loop = loop;
    this.lastTurnNanos = loop.getNanoTime();
  }

  /** Adds a stage that runs in every turn with {@code phase}. It must be cheap without work. */
  public void addStage(Phase phase, Runnable stage) {
    getStages(phase).add(stage);
  }

  public void setLingerNanos(long lingerNanos) {
    this.lingerNanos = lingerNanos;
  }

  public long getLingerNanos() {
    return lingerNanos;
  }

  /** Returns whether at least half of the linger has passed since the last full turn began. */
  public boolean hasHalfOfLingerPassed() {
    return loop.getNanoTime() - lastTurnNanos >= lingerNanos / 2;
  }

  /** Counts linger periods from {@code originNanos}, instead of from the previous turn. */
  public void alignPeriods(long originNanos) {
    this.aligned = true;
    this.originNanos = originNanos;
  }

  /** Ensures that another turn starts after this call. */
  public void requestTurn() {
    if (turnDue || lingerTimer != null) {
      return;
    }
    long delayNanos = lingerNanos == 0 ? 0 : getPeriodEndNanos() - loop.getNanoTime();
    if (delayNanos > 0) {
      lingerTimer = loop.schedule(delayNanos, this::runTurn);
    } else {
      expediteTurn();
    }
  }

  /** Requests a turn, and precedes it with a partial turn if it lingers. */
  public void requestPartialTurn() {
    requestTurn();
    queueRun();
  }

  /** Requests a turn that does not linger. */
  public void expediteTurn() {
    if (lingerTimer != null) {
      lingerTimer.cancel();
      lingerTimer = null;
    }
    turnDue = true;
    queueRun();
  }

  /**
   * Requests an awaited turn: a partial turn that also runs {@code propose} and replicates its
   * entries, whose result a task awaits before its next commit. Other work keeps lingering.
   */
  public void requestAwaitedTurn(Runnable propose) {
    awaitedProposals.add(propose);
    recordAwaitedTurn();
    requestPartialTurn();
  }

  /** Returns whether the running turn serves {@link #requestAwaitedTurn}. */
  public boolean isTurnAwaited() {
    return turnAwaited;
  }

  /** Counts an awaited turn of this process or of a peer. */
  public void recordAwaitedTurn() {
    awaitedTurnCount++;
  }

  /** Returns the number of all awaited turns so far. */
  public long getAwaitedTurnCount() {
    return awaitedTurnCount;
  }

  private long getPeriodEndNanos() {
    long offsetNanos = aligned ? Math.floorMod(lastTurnNanos - originNanos, lingerNanos) : 0;
    return lastTurnNanos - offsetNanos + lingerNanos;
  }

  private void queueRun() {
    if (!runQueued) {
      runQueued = true;
      loop.execute(this::runQueuedTurn);
    }
  }

  private void runQueuedTurn() {
    runQueued = false;
    if (turnDue) {
      runTurn();
    } else {
      runPhases(/* isPartial= */ true);
    }
  }

  private void runTurn() {
    lingerTimer = null;
    turnDue = false;
    lastTurnNanos = loop.getNanoTime();
    runPhases(/* isPartial= */ false);
  }

  private void runPhases(boolean isPartial) {
    runStages(Phase.APPLY);
    if (!isPartial) {
      runStages(Phase.PROPOSE);
    }
    turnAwaited = !awaitedProposals.isEmpty();
    for (int remaining = awaitedProposals.size(); remaining > 0; remaining--) {
      awaitedProposals.remove().run();
    }
    if (!isPartial || turnAwaited) {
      runStages(Phase.REPLICATE);
    }
    runStages(Phase.WRITE);
    runStages(Phase.SEND);
  }

  private void runStages(Phase phase) {
    getStages(phase).forEach(Runnable::run);
  }

  private List<Runnable> getStages(Phase phase) {
    return stages.computeIfAbsent(phase, unused -> new ArrayList<>());
  }
}
