package dev.mailrun.transport;

import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;

/**
 * Batches the output of all components of a node. A component queues work and calls {@link
 * #requestTurn}; a turn then runs every stage in phase order, so that one packet and one fsync
 * carry the work of all partitions. Consecutive turns start at least one linger period apart.
 */
public final class TurnScheduler {
  /** The phases of a turn, in order. */
  public enum Phase {
    /** Applies committed entries. */
    APPLY,
    /** Turns queued commands into proposals, and assigns tasks. */
    PROPOSE,
    /** Writes the log and produces Raft messages. */
    REPLICATE,
    /** Writes frames to peers, clients and workers. */
    SEND
  }

  private final EventLoop loop;
  private final Map<Phase, List<Runnable>> stages = new EnumMap<>(Phase.class);
  private long lingerNanos;
  private long lastTurnNanos;
  private boolean turnRequested;

  public TurnScheduler(EventLoop loop) {
    this.loop = loop;
    this.lastTurnNanos = loop.getNanoTime();
  }

  /** Adds a stage that runs in every turn. It must be cheap when it has no work. */
  public void addStage(Phase phase, Runnable stage) {
    stages.computeIfAbsent(phase, unused -> new ArrayList<>()).add(stage);
  }

  public void setLingerNanos(long lingerNanos) {
    this.lingerNanos = lingerNanos;
  }

  /** Ensures that another turn starts after this call. */
  public void requestTurn() {
    if (turnRequested) {
      return;
    }
    turnRequested = true;
    long delayNanos = lastTurnNanos + lingerNanos - loop.getNanoTime();
    if (delayNanos > 0) {
      loop.schedule(delayNanos, this::runTurn);
    } else {
      loop.execute(this::runTurn);
    }
  }

  private void runTurn() {
    turnRequested = false;
    lastTurnNanos = loop.getNanoTime();
    for (List<Runnable> phaseStages : stages.values()) {
      phaseStages.forEach(Runnable::run);
    }
  }
}
