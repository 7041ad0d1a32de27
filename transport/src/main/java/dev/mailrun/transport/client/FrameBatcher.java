package dev.mailrun.transport.client;

import static java.util.concurrent.TimeUnit.MICROSECONDS;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import dev.mailrun.transport.EventLoop;
import dev.mailrun.transport.TurnScheduler;
import java.util.ArrayDeque;
import java.util.Queue;

/** Flushes the {@link NodeConnection}s that have output, in the SEND phase of a turn. */
public final class FrameBatcher {
  private static final long BASE_LINGER_NANOS = MILLISECONDS.toNanos(1);
  private static final long LINGER_NANOS_PER_CONNECTION = MICROSECONDS.toNanos(100);
  private static final long MAX_LINGER_NANOS = MILLISECONDS.toNanos(8);

  private final TurnScheduler turns;
  private final boolean controlsLinger;
  private final Queue<NodeConnection> dirtyConnections = new ArrayDeque<>();

  private FrameBatcher(TurnScheduler turns, boolean controlsLinger) {
    this.turns = turns;
    this.controlsLinger = controlsLinger;
    turns.addStage(TurnScheduler.Phase.SEND, this::flushConnections);
  }

  /** Flushes in the turns of a node, whose owner sets the linger. */
  public static FrameBatcher attachTo(TurnScheduler turns) {
    return new FrameBatcher(turns, false);
  }

  /**
   * Flushes in turns of its own. A caller with one request at a time is never delayed. After a turn
   * with several requests the next turn lingers, for longer if more packets were needed.
   */
  public static FrameBatcher createAdaptive(EventLoop loop) {
    return new FrameBatcher(new TurnScheduler(loop), true);
  }

  void requestFlush(NodeConnection connection) {
    dirtyConnections.add(connection);
    turns.requestTurn();
  }

  private void flushConnections() {
    int connectionCount = dirtyConnections.size();
    int requestCount = 0;
    for (int index = 0; index < connectionCount; index++) {
      requestCount += dirtyConnections.remove().flush();
    }
    if (controlsLinger) {
      long lingerNanos = BASE_LINGER_NANOS + connectionCount * LINGER_NANOS_PER_CONNECTION;
      turns.setLingerNanos(requestCount > 1 ? Math.min(lingerNanos, MAX_LINGER_NANOS) : 0);
    }
  }
}
