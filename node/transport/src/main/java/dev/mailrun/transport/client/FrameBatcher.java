package dev.mailrun.transport.client;

import static java.util.concurrent.TimeUnit.MICROSECONDS;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import dev.mailrun.transport.EventLoop;
import dev.mailrun.transport.TurnScheduler;
import java.util.ArrayDeque;
import java.util.Queue;

/** Flushes the {@link NodeConnection}s that have output, once in a turn. */
public final class FrameBatcher {
  private static final long BASE_LINGER_NANOS = MILLISECONDS.toNanos(1);
  private static final long LINGER_NANOS_PER_CONNECTION = MICROSECONDS.toNanos(100);
  private static final long MAX_LINGER_NANOS = MILLISECONDS.toNanos(8);

  private final TurnScheduler turns;
  private final Queue<NodeConnection> dirtyConnections = new ArrayDeque<>();

  private FrameBatcher(TurnScheduler turns) {
    this.turns = turns;
  }

  /** Flushes every connection in each of {@code turns}, whose owner sets the linger. */
  public static FrameBatcher attachTo(TurnScheduler turns) {
    var batcher = new FrameBatcher(turns);
    turns.addStage(TurnScheduler.Phase.SEND, batcher::flushConnections);
    return batcher;
  }

  /**
   * Flushes in turns of its own. A caller with one request at a time is never delayed. After a turn
   * with several requests the next turn lingers, for longer if more packets were needed.
   */
  public static FrameBatcher createAdaptive(EventLoop loop) {
    var batcher = new FrameBatcher(new TurnScheduler(loop));
    batcher.turns.addStage(TurnScheduler.Phase.SEND, batcher::flushAllAndAdaptLinger);
    return batcher;
  }

  void requestFlush(NodeConnection connection) {
    dirtyConnections.add(connection);
    turns.requestTurn();
  }

  private void flushAllAndAdaptLinger() {
    int connectionCount = dirtyConnections.size();
    int requestCount = flushConnections();
    long lingerNanos = BASE_LINGER_NANOS + connectionCount * LINGER_NANOS_PER_CONNECTION;
    turns.setLingerNanos(requestCount > 1 ? Math.min(lingerNanos, MAX_LINGER_NANOS) : 0);
  }

  /** Returns the number of requests that were written. */
  private int flushConnections() {
    int requestCount = 0;
    for (int remaining = dirtyConnections.size(); remaining > 0; remaining--) {
      requestCount += dirtyConnections.remove().flush();
    }
    return requestCount;
  }
}
