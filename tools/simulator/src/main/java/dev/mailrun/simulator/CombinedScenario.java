package dev.mailrun.simulator;

import dev.mailrun.engine.PartitionEngine;
import dev.mailrun.protocol.PartitionPolicy;
import dev.mailrun.simulator.cluster.ClusterShape;
import dev.mailrun.simulator.cluster.SimulatedNode;
import dev.mailrun.simulator.cluster.SimulatedWorker;
import dev.mailrun.simulator.fault.FaultKind;
import dev.mailrun.simulator.feed.FeedClient;
import dev.mailrun.simulator.feed.FeedFollower;
import dev.mailrun.simulator.history.Violation;
import dev.mailrun.simulator.order.OrderCluster;
import dev.mailrun.simulator.runtime.Latency;
import dev.mailrun.simulator.runtime.Scheduler;
import dev.mailrun.verification.order.OrderDriver.Phase;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;

/**
 * Orders that use many features together pass through their phases under faults, while an operator
 * holds the cluster, changes its settings and corrects its time. After a random phase, a restored
 * copy of the cluster continues the same orders.
 */
final class CombinedScenario {
  private static final int ORDER_COUNT = 10;
  private static final Duration FAULT_PERIOD = Duration.ofSeconds(8);

  /** Longer than the time for which an order stays failed, so its reset finds the history. */
  private static final Duration SHORT_RETENTION = Duration.ofSeconds(60);

  private static final Duration LONG_RETENTION = Duration.ofDays(40);

  private final Simulation simulation;
  private final Scheduler scheduler;
  private final SplittableRandom random;
  private final OrderCluster source;
  private final List<OrderCluster> clusters = new ArrayList<>();
  private final FeedFollower follower;
  private final boolean hasShortRetention;
  private boolean hasActiveFaults;

  private CombinedScenario(Simulation simulation) {
    this.simulation = simulation;
    scheduler = simulation.scheduler;
    random = simulation.random.split();
    source = new OrderCluster(scheduler, simulation.cluster, random.split());
    clusters.add(source);
    follower =
        new FeedFollower(
            scheduler,
            new FeedClient(scheduler, simulation.cluster.getClients().getLast(), random.split()),
            FeedScenario.ALL,
            Latency.ofMillis(0, 500),
            random.split());
    hasShortRetention = random.nextInt(4) == 0;
  }

  static void run(Simulation simulation) {
    new CombinedScenario(simulation).runPhases();
  }

  private void runPhases() {
    AccountingScenarios.delayDeliveries(simulation);
    if (hasShortRetention) {
      source.setRetentions(SHORT_RETENTION);
    }
    source.addOrders(ORDER_COUNT);
    int faultIndex = random.nextInt(Phase.values().length - 1);
    int backupIndex = drawIndexOrNone();
    int correctionIndex = drawIndexOrNone();
    int index = 0;
    for (Phase phase : Phase.values()) {
      if (index == faultIndex) {
        planFaults();
      }
      if (phase == Phase.REPEAT) {
        finishFeed();
        passRetention();
      }
      clusters.forEach(cluster -> cluster.startPhase(phase));
      clusters.reversed().forEach(this::operateCluster);
      clusters.forEach(OrderCluster::finishPhase);
      if (index == backupIndex) {
        restoreCopy();
      }
      // A wrong time would end a short retention.
      if (index == correctionIndex && !hasShortRetention) {
        correctWrongTime();
      }
      index++;
    }
    for (OrderCluster cluster : clusters) {
      cluster.checkOrders(simulation.faults.getMaxClockLag(), simulation.scenarioCounters);
    }
    for (OrderCluster copy : clusters.subList(1, clusters.size())) {
      copy.cluster.getNodes().forEach(SimulatedNode::kill);
      copy.cluster.getWorkers().forEach(SimulatedWorker::kill);
    }
  }

  /** Returns the index of a phase before the last, or -1. Most closing times follow the first. */
  private int drawIndexOrNone() {
    return switch (random.nextInt(4)) {
      case 0 -> -1;
      case 1 -> 0;
      default -> random.nextInt(Phase.values().length - 1);
    };
  }

  private void restoreCopy() {
    if (random.nextBoolean()) {
      // No command then reaches an order between the release and the backup.
      source.holdTimeouts();
      endHold(source);
    }
    clusters.add(source.restoreCopy(drawRestoredShape()));
    simulation.scenarioCounters.put("combined.restores", 1L);
  }

  private ClusterShape drawRestoredShape() {
    PartitionPolicy.Builder policy = PartitionEngine.DEFAULT_POLICY.toBuilder();
    if (hasShortRetention && random.nextBoolean()) {
      policy
          .setRunRetentionMs(SHORT_RETENTION.toMillis())
          .setHistoryRetentionMs(SHORT_RETENTION.toMillis());
    }
    return ClusterShape.draw(random, policy.build());
  }

  private void planFaults() {
    if (random.nextInt(4) == 0) {
      // A new node makes partitions split and move.
      simulation.cluster.addNode();
      simulation.faults.planRandomFaults(FAULT_PERIOD, FaultKind.ADD_NODE, FaultKind.DRAIN_NODE);
      simulation.faults.planCrashAtRandomStage();
    } else {
      simulation.faults.planRandomFaults(FAULT_PERIOD);
    }
    hasActiveFaults = true;
    scheduler.schedule(
        FAULT_PERIOD,
        () -> {
          simulation.heal();
          hasActiveFaults = false;
        });
  }

  private void waitUntilHealed() {
    simulation.cluster.waitUntil("the faults end", () -> !hasActiveFaults, FAULT_PERIOD);
  }

  private void operateCluster(OrderCluster cluster) {
    if (!cluster.isHeld() && random.nextInt(4) == 0) {
      runRandomly(1_000);
      cluster.holdTimeouts();
    }
    if (cluster.isHeld()) {
      endHold(cluster);
    }
    if (random.nextInt(4) == 0) {
      cluster.setBufferTimeout(
          random.nextInt(4) == 0 ? Duration.ofDays(1).toMillis() : random.nextInt(100, 3_000));
    }
  }

  private void endHold(OrderCluster cluster) {
    runRandomly(4_000);
    if (random.nextInt(4) != 0) {
      cluster.sendScans();
    }
    cluster.releaseTimeouts();
  }

  private void runRandomly(int maxMillis) {
    scheduler.runFor(Duration.ofMillis(random.nextInt(maxMillis)));
  }

  /** Under a hold, a time that is an hour ahead closes no name and expires no buffered event. */
  private void correctWrongTime() {
    waitUntilHealed();
    simulation.waitUntilReplicasConverge();
    source.holdTimeouts();
    ClockScenarios.restartWithWallError(simulation, Duration.ofHours(1));
    source.sendScans();
    ClockScenarios.setWallError(simulation.cluster.getNodes(), Duration.ZERO);
    source.operator.correctTime();
    source.releaseTimeouts();
    if (random.nextBoolean()) {
      // Closing times pass without a command, and the next phase starts under a hold.
      runRandomly(4_000);
      source.holdTimeouts();
    }
    simulation.scenarioCounters.put("combined.corrections", 1L);
  }

  private void finishFeed() {
    waitUntilHealed();
    follower.finish();
    if (follower.getExpiryCount() > 0) {
      throw new Violation("FEED", "the cursor of a follower has expired");
    }
    source.addChanges(follower.changes);
  }

  /** Lets the short retention pass. In half of the seeds, it grows shortly before its end. */
  private void passRetention() {
    if (hasShortRetention) {
      long endMillis = scheduler.getNowMillis() + SHORT_RETENTION.toMillis() + 5_000;
      scheduler.runFor(SHORT_RETENTION.minusMillis(random.nextInt(15_000)));
      if (random.nextBoolean()) {
        clusters.forEach(cluster -> cluster.setRetentions(LONG_RETENTION));
      }
      scheduler.runFor(Duration.ofMillis(Math.max(0, endMillis - scheduler.getNowMillis())));
    }
  }
}
