package dev.mailrun.cluster.time;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.fail;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.MessageLite;
import dev.mailrun.cluster.time.ClusterClock.Interval;
import dev.mailrun.transport.EventLoop;
import dev.mailrun.transport.ManualEventLoop;
import dev.mailrun.transport.peer.PeerChannel;
import dev.mailrun.transport.peer.PeerMessenger;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.IntStream;

/** Nodes with faulty clocks on a seeded network, and the true time to judge them by. */
final class ClockSimulation {
  private static final long NANOS_PER_MILLI = 1_000_000;
  private static final long MAX_TIGHT_WIDTH_MILLIS = 50;
  private static final long CHECK_COUNT = 200;
  private static final long START_NANOS = 1_800_000_000_000L * NANOS_PER_MILLI;

  final SplittableRandom random;
  final List<Node> nodes;
  long maxLatencyNanos = 300_000;
  double lossProbability;
  long messageCount;

  /** What a connection costs each of its two nodes, which handle one handshake at a time. */
  long handshakeNanos;

  /** Nodes share partitions, and so sample each other, within groups of this size. */
  int groupSize = Integer.MAX_VALUE;

  /**
   * Whether time may lag once a restarted node could take it from a suspended one with a wrong wall
   * clock, or a rebooted node from any suspended one.
   */
  boolean allowsLagAfterRestart;

  /** How much of the possible lag counts as part of an interval, as 50 ms do in a deadline. */
  long lagMarginMillis;

  private boolean mayLag;

  private final ManualEventLoop loop = new ManualEventLoop();

  ClockSimulation(int nodeCount, long seed) {
    this.random = new SplittableRandom(seed);
    this.nodes = IntStream.range(0, nodeCount).mapToObj(Node::new).toList();
  }

  /** Starts every node, and waits until each has a tight interval. */
  ClockSimulation startAll() {
    nodes.forEach(Node::start);
    advance(Duration.ofSeconds(2));
    return this;
  }

  Node getNode(int nodeId) {
    return nodes.get(nodeId);
  }

  void advance(Duration duration) {
    loop.advance(duration.toNanos());
  }

  /** Suspends the machines at the same instant. */
  void suspend(List<Node> machines, Duration duration) {
    machines.forEach(node -> node.paused = true);
    advance(duration);
    machines.forEach(node -> node.stepMonotonicClock(duration.negated()));
    machines.forEach(node -> node.suspendedSinceTightInterval = true);
    machines.forEach(Node::resume);
    updateMayLag();
  }

  void pauseNodes(List<Node> processes, Duration duration) {
    processes.forEach(node -> node.paused = true);
    advance(duration);
    processes.forEach(Node::resume);
  }

  private void updateMayLag() {
    List<Node> running = getRunningNodes();
    for (Node suspended : running) {
      mayLag |=
          allowsLagAfterRestart
              && suspended.hadInterval
              && suspended.suspendedSinceTightInterval
              && running.stream()
                  .anyMatch(
                      node ->
                          !node.hadInterval && (suspended.wallErrorNanos != 0 || node.bootId > 1));
    }
  }

  void assertLagCoveredFor(Duration duration) {
    repeatFor(duration, () -> getRunningNodes().forEach(Node::assertLagCovered));
  }

  /** Asserts throughout {@code duration} that each interval is null or contains true time. */
  void assertSafeFor(Duration duration) {
    repeatFor(duration, () -> getRunningNodes().forEach(Node::assertSafe));
  }

  /** Also asserts that each interval exists and is at most {@code maxWidthMillis} wide. */
  void assertAccurateFor(Duration duration, long maxWidthMillis) {
    repeatFor(duration, () -> getRunningNodes().forEach(n -> n.assertAccurate(maxWidthMillis)));
  }

  void repeatFor(Duration duration, Runnable check) {
    long meanStepNanos = duration.toNanos() / CHECK_COUNT;
    for (long remaining = duration.toNanos(); remaining > 0; ) {
      check.run();
      long stepNanos = Math.min(remaining, random.nextLong(1, 2 * meanStepNanos));
      advance(Duration.ofNanos(stepNanos));
      remaining -= stepNanos;
    }
  }

  private List<Node> getRunningNodes() {
    return nodes.stream().filter(node -> node.clock != null && !node.paused).toList();
  }

  private long getTrueNanos() {
    return START_NANOS + loop.getNanoTime();
  }

  /** A machine: its clocks, its event loop and its network interface. */
  final class Node implements EventLoop, PeerMessenger {
    MajorityClock clock;
    boolean isolated;

    /** Added to the latency of each message that this node sends. */
    long sendDelayNanos;

    /** The rate error of the monotonic clock. The wall clock has none, as under NTP. */
    long driftPartsPerMillion;

    /** When each connection of this node is established. */
    final Map<Integer, Long> connectedNanosByNodeId = new HashMap<>();

    long sentCount;
    private long handshakesEndNanos;
    private final int id;
    private final List<Runnable> deferredTasks = new ArrayList<>();
    private Receiver receiver;
    private long bootTrueNanos;
    private long monotonicOrigin;
    private long bootId;
    private long storedEpoch;
    private long wallErrorNanos;
    private boolean paused;
    private boolean hadInterval;
    private boolean suspendedSinceTightInterval;

    Node(int id) {
      this.id = id;
    }

    /** Boots the machine, which resets its monotonic clock, and starts the process. */
    void start() {
      bootTrueNanos = getTrueNanos();
      monotonicOrigin = random.nextLong();
      bootId++;
      startProcess();
    }

    /** Starts the process on another machine, whose uptime is longer by {@code difference}. */
    void startOnOtherMachine(Duration difference) {
      stepMonotonicClock(difference);
      bootId++;
      startProcess();
    }

    void startProcess() {
      List<Integer> peerIds =
          IntStream.range(0, nodes.size()).filter(other -> other != id).boxed().toList();
      List<Integer> sampledIds =
          peerIds.stream().filter(other -> other / groupSize == id / groupSize).toList();
      var members = new ClockMembers(peerIds, sampledIds, /* isOnlyVoter= */ false);
      clock =
          new MajorityClock(
              id,
              this,
              this,
              new MachineClocks(
                  () -> (getTrueNanos() + wallErrorNanos) / NANOS_PER_MILLI,
                  this::getNanoTime,
                  bootId),
              () -> members,
              ClockSettings.DEFAULT);
      clock.recordLogTime(storedEpoch, 0);
      clock.start();
      hadInterval = false;
      updateMayLag();
    }

    void kill() {
      clock.close();
      clock = null;
    }

    void stepWallClock(Duration step) {
      wallErrorNanos += step.toNanos();
    }

    void stepMonotonicClock(Duration step) {
      monotonicOrigin += step.toNanos();
    }

    /** Stops the process, as SIGSTOP does. Its tasks run after the caller's next step. */
    void pause(Duration duration) {
      pauseNodes(List.of(this), duration);
    }

    private void resume() {
      paused = false;
      deferredTasks.forEach(task -> loop.schedule(0, task));
      deferredTasks.clear();
    }

    /** Stops the machine and its monotonic clock. The wall clock is right afterwards. */
    void suspend(Duration duration) {
      ClockSimulation.this.suspend(List.of(this), duration);
    }

    /** Delivers a worker's bound on true time, which is ahead by {@code error}. */
    void receiveWorkerTime(Duration error) {
      receiveWorkerTime(error, clock.getEpoch());
    }

    void receiveWorkerTime(Duration error, long epoch) {
      clock.onWorkerTime(epoch, getTrueNanos() / NANOS_PER_MILLI - 3 + error.toMillis());
    }

    /** Delivers a map with the next time epoch, which the node stores. */
    void beginNextEpoch() {
      clock.recordLogTime(++storedEpoch, 0);
    }

    /** Returns the middle of the interval minus true time. */
    long getErrorMillis() {
      Interval interval = clock.getInterval();
      assertThat(interval).as("interval of node %d", id).isNotNull();
      return (interval.earliest() + interval.latest()) / 2 - getTrueNanos() / NANOS_PER_MILLI;
    }

    /** Asserts that true time is within the interval plus its possible lag. */
    void assertLagCovered() {
      Interval interval = clock.getInterval();
      if (interval != null) {
        long upperBound = interval.latest() + interval.possibleLagMillis();
        assertThat(getTrueNanos())
            .as("true time for %s of node %d", interval, id)
            .isBetween(interval.earliest() * NANOS_PER_MILLI, upperBound * NANOS_PER_MILLI);
      }
    }

    /**
     * Asserts that each interval after the answer of {@code peerId} covers the time of this call.
     */
    void assertUpperBoundConfirmedBy(int peerId) {
      long callNanos = getTrueNanos();
      List<Long> upperBounds = new ArrayList<>();
      List<Integer> answeringIds = new ArrayList<>();
      clock.setUpperBoundListener((nodeId, _) -> answeringIds.add(nodeId));
      clock.requestUpperBound(peerId, 1, 0);
      for (int stepCount = 0; stepCount < 1_000; stepCount++) {
        advance(Duration.ofNanos(100_000));
        Interval interval = answeringIds.isEmpty() ? null : clock.getInterval();
        if (interval != null) {
          upperBounds.add((interval.latest() + interval.possibleLagMillis()) * NANOS_PER_MILLI);
        }
      }
      assertThat(answeringIds).containsExactly(peerId);
      assertThat(upperBounds).isNotEmpty().allMatch(upperBound -> upperBound >= callNanos);
    }

    void assertSafe() {
      Interval interval = clock.getInterval();
      if (interval == null) {
        return;
      }
      hadInterval = true;
      suspendedSinceTightInterval &=
          interval.latest() - interval.earliest() > MAX_TIGHT_WIDTH_MILLIS;
      long upperBound =
          interval.latest()
              + Math.min(interval.possibleLagMillis(), mayLag ? Long.MAX_VALUE : lagMarginMillis);
      if (interval.earliest() * NANOS_PER_MILLI > getTrueNanos()
          || upperBound * NANOS_PER_MILLI < getTrueNanos()) {
        fail("node %d has %s at true time %d ns", id, interval, getTrueNanos());
      }
    }

    void assertAvailable() {
      assertThat(clock.getInterval()).as("interval of node %d", id).isNotNull();
    }

    void assertAccurate(long maxWidthMillis) {
      assertSafe();
      assertAvailable();
      Interval interval = clock.getInterval();
      assertThat(interval.latest() - interval.earliest()).isLessThanOrEqualTo(maxWidthMillis);
    }

    @Override
    public long getNanoTime() {
      long uptime = getTrueNanos() - bootTrueNanos;
      return monotonicOrigin + uptime + (long) (uptime * 1e-6 * driftPartsPerMillion);
    }

    @Override
    public ScheduledTask schedule(long delayNanos, Runnable task) {
      boolean[] cancelled = {false};
      runLater(
          delayNanos,
          () -> {
            if (!cancelled[0]) {
              task.run();
            }
          });
      return () -> cancelled[0] = true;
    }

    @Override
    public void execute(Runnable task) {
      runLater(0, task);
    }

    @Override
    public void register(PeerChannel channel, Receiver receiver) {
      this.receiver = receiver;
    }

    @Override
    public void send(int nodeId, PeerChannel channel, MessageLite message) {
      sendNow(nodeId, channel, message);
    }

    @Override
    public void sendNow(int nodeId, PeerChannel channel, MessageLite message) {
      messageCount++;
      sentCount++;
      Node target = getNode(nodeId);
      if (!isolated && !target.isolated && random.nextDouble() >= lossProbability) {
        target.runLater(
            connectTo(target) + sendDelayNanos + random.nextLong(maxLatencyNanos),
            () -> target.receive(id, message.toByteString()));
      }
    }

    /** Returns the time until the connection is established, which a stopped node refuses. */
    private long connectTo(Node target) {
      if (target.clock == null) {
        return 0;
      }
      long connectedNanos =
          connectedNanosByNodeId.computeIfAbsent(
              target.id, _ -> Math.max(queueHandshake(), target.queueHandshake()));
      target.connectedNanosByNodeId.put(id, connectedNanos);
      return Math.max(0, connectedNanos - getTrueNanos());
    }

    private long queueHandshake() {
      handshakesEndNanos = Math.max(handshakesEndNanos, getTrueNanos()) + handshakeNanos;
      return handshakesEndNanos;
    }

    @Override
    public boolean isWritable(int nodeId) {
      return true;
    }

    private void receive(int senderId, ByteString message) {
      try {
        if (clock != null) {
          receiver.onMessage(senderId, message);
        }
      } catch (InvalidProtocolBufferException e) {
        throw new AssertionError(e);
      }
    }

    private void runLater(long delayNanos, Runnable task) {
      loop.schedule(
          delayNanos,
          () -> {
            if (paused) {
              deferredTasks.add(task);
            } else {
              task.run();
            }
          });
    }
  }
}
