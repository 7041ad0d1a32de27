package dev.mailrun.transport;

import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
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
  /**
   * The number of commits after which a task expedites its turns. Each commit waits for the result
   * of the previous one, so lingers would limit the run to one wait or step per period.
   */
  public static final int MAX_LINGERING_COMMITS = 8;

  /** The phases of a turn, in order. */
  public enum Phase {
    /** Applies committed entries. */
    APPLY,
    /** Turns queued commands into proposals, and assigns tasks. A partial turn omits it. */
    PROPOSE,
    /** Produces appends, heartbeats and forwarded requests. A partial turn omits it. */
    REPLICATE,
    /** Writes the log, and collects the Raft messages of each peer. */
    WRITE,
    /** Writes frames to peers, clients and workers. */
    SEND
  }

  private static final List<Phase> ALL_PHASES = List.of(Phase.values());
  private static final List<Phase> PARTIAL_PHASES = List.of(Phase.APPLY, Phase.WRITE, Phase.SEND);

  private final EventLoop loop;
  private final Map<Phase, List<Runnable>> stages = new EnumMap<>(Phase.class);
  private long lingerNanos;
  private boolean aligned;
  private long originNanos;
  private long lastTurnNanos;
  private EventLoop.@Nullable ScheduledTask lingerTimer;
  private boolean turnDue;
  private boolean runQueued;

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
      runPhases(PARTIAL_PHASES);
    }
  }

  private void runTurn() {
    lingerTimer = null;
    turnDue = false;
    lastTurnNanos = loop.getNanoTime();
    runPhases(ALL_PHASES);
  }

  private void runPhases(List<Phase> phases) {
    for (Phase phase : phases) {
      getStages(phase).forEach(Runnable::run);
    }
  }

  private List<Runnable> getStages(Phase phase) {
    return stages.computeIfAbsent(phase, unused -> new ArrayList<>());
  }
}
