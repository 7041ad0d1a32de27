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

  /** A node forwards to about as many nodes in a turn as it replicates to. */
  private static final int FORWARDED_FRAMES_PER_TURN = 4;

  /** Bounds the wait of a connection to two further turns. */
  private static final int MAX_DEFERRED_CONNECTIONS = 2 * FORWARDED_FRAMES_PER_TURN;

  private final TurnScheduler turns;
  private final Queue<NodeConnection> dirtyConnections = new ArrayDeque<>();

  private FrameBatcher(TurnScheduler turns) {
    this.turns = turns;
  }

  /** Flushes every connection in each of {@code turns}, whose owner sets the linger. */
  public static FrameBatcher attachTo(TurnScheduler turns) {
    var batcher = new FrameBatcher(turns);
    turns.addStage(
        TurnScheduler.Phase.SEND, () -> batcher.flushOldest(batcher.dirtyConnections.size()));
    return batcher;
  }

  /**
   * Flushes in the turns of a node, whose owner sets the linger. Forwarded requests are spread over
   * all nodes, so a frame per node and turn would carry about one. The connections therefore share
   * a few frames per turn, in the order in which they got output.
   */
  public static FrameBatcher createForwarding(TurnScheduler turns) {
    var batcher = new FrameBatcher(turns);
    turns.addStage(TurnScheduler.Phase.SEND, batcher::flushShareOfTurn);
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
    int requestCount = flushOldest(connectionCount);
    long lingerNanos = BASE_LINGER_NANOS + connectionCount * LINGER_NANOS_PER_CONNECTION;
    turns.setLingerNanos(requestCount > 1 ? Math.min(lingerNanos, MAX_LINGER_NANOS) : 0);
  }

  private void flushShareOfTurn() {
    int deferredCount =
        Math.clamp(
            dirtyConnections.size() - FORWARDED_FRAMES_PER_TURN, 0, MAX_DEFERRED_CONNECTIONS);
    flushOldest(dirtyConnections.size() - deferredCount);
    if (deferredCount > 0) {
      turns.requestTurn();
    }
  }

  /** Returns the number of requests that were written. */
  private int flushOldest(int connectionCount) {
    int requestCount = 0;
    for (int index = 0; index < connectionCount; index++) {
      requestCount += dirtyConnections.remove().flush();
    }
    return requestCount;
  }
}
