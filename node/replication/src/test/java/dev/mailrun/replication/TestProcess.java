package dev.mailrun.replication;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.MessageLite;
import dev.mailrun.transport.EventLoop;
import dev.mailrun.transport.peer.PeerChannel;
import dev.mailrun.transport.peer.PeerMessenger;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Executor;
import java.util.function.Supplier;

/** One run of a node: its loop, executors and connections, which all end when it is killed. */
final class TestProcess implements EventLoop, PeerMessenger {
  private final TestCluster cluster;
  private final int nodeId;
  private final Map<Integer, Long> sentCounts = new HashMap<>();
  private Receiver receiver;
  private final List<Runnable> pausedTasks = new ArrayList<>();
  private boolean alive = true;
  private boolean paused;
  private long postDelayNanos;

  /** The time that has passed within tasks, on the clock of this process only. */
  long computeNanos;

  TestProcess(TestCluster cluster, int nodeId) {
    this.cluster = cluster;
    this.nodeId = nodeId;
  }

  @Override
  public long getPropagationNanos(int peerId) {
    return cluster.propagationNanos;
  }

  void kill() {
    alive = false;
  }

  void pause() {
    paused = true;
  }

  void resume() {
    paused = false;
    pausedTasks.forEach(task -> schedule(0, task));
    pausedTasks.clear();
  }

  /**
   * Returns an executor that runs tasks in order. Each takes effect at a random instant of its
   * duration, and what it posts to the loop arrives at the end.
   */
  Executor createExecutor(Supplier<Integer> maxDelayMicros) {
    long[] busyUntilNanos = {0};
    return task -> {
      long delayNanos = 1000L * maxDelayMicros.get();
      long durationNanos = cluster.random.nextLong(delayNanos / 2, delayNanos);
      long remainingNanos = cluster.random.nextLong(durationNanos);
      busyUntilNanos[0] = Math.max(busyUntilNanos[0], getNanoTime()) + durationNanos;
      schedule(
          busyUntilNanos[0] - remainingNanos - getNanoTime(),
          () -> {
            postDelayNanos = remainingNanos;
            task.run();
            postDelayNanos = 0;
          });
    };
  }

  void deliver(int senderId, ByteString message) {
    try {
      if (!paused) {
        receiver.onMessage(senderId, message);
      }
    } catch (InvalidProtocolBufferException e) {
      throw new AssertionError(e);
    }
  }

  void reportDisconnect(int peerId) {
    execute(() -> receiver.onDisconnect(peerId));
  }

  @Override
  public long getNanoTime() {
    return cluster.loop.getNanoTime() + computeNanos;
  }

  @Override
  public ScheduledTask schedule(long delayNanos, Runnable task) {
    return cluster.loop.schedule(
        delayNanos,
        () -> {
          if (paused) {
            pausedTasks.add(task);
          } else if (alive) {
            task.run();
          }
        });
  }

  @Override
  public void execute(Runnable task) {
    schedule(postDelayNanos + 10_000, task);
  }

  @Override
  public void register(PeerChannel channel, Receiver receiver) {
    this.receiver = receiver;
  }

  @Override
  public void send(int receiverId, PeerChannel channel, MessageLite message) {
    sentCounts.merge(receiverId, 1L, Long::sum);
    cluster.transmit(nodeId, receiverId, message.toByteString());
  }

  @Override
  public void sendNow(int receiverId, PeerChannel channel, MessageLite message) {
    send(receiverId, channel, message);
  }

  @Override
  public long getRetransmissionCount(int receiverId) {
    return sentCounts.getOrDefault(receiverId, 0L)
        * cluster.lossPercents.applyAsInt(nodeId, receiverId)
        / 100;
  }

  @Override
  public boolean isWritable(int receiverId) {
    return true;
  }
}
