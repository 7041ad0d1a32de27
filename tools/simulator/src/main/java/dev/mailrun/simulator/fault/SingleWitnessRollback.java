package dev.mailrun.simulator.fault;

import dev.mailrun.simulator.cluster.SimulatedCluster;
import dev.mailrun.simulator.cluster.SimulatedNode;
import dev.mailrun.simulator.runtime.Machine;
import dev.mailrun.simulator.runtime.Scheduler;
import dev.mailrun.storage.disk.MemoryDisk;
import dev.mailrun.transport.EventLoop.ScheduledTask;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;

/**
 * Rolls a disk back in place while the node reaches only one peer. That witness lacks the lost
 * entries itself, so the two would form a majority without them if the rollback went unnoticed.
 */
final class SingleWitnessRollback {
  /** In this time the other nodes commit entries that the witness lacks. */
  private static final Duration LAG_TIME = Duration.ofMillis(700);

  /** Enough for the witness to learn and store the last position that the others learned. */
  private static final Duration PUBLICATION_TIME = Duration.ofMillis(300);

  private static final Duration TIME_UNTIL_RESTART = LAG_TIME.plus(PUBLICATION_TIME);

  /** Leaves time for an election after the restart. */
  static final Duration DURATION = TIME_UNTIL_RESTART.plusSeconds(3);

  private final Scheduler scheduler;
  private final SimulatedCluster cluster;
  private final Faults faults;
  private final SplittableRandom random;
  private final List<Runnable> endActions = new ArrayList<>();

  SingleWitnessRollback(
      Scheduler scheduler, SimulatedCluster cluster, Faults faults, SplittableRandom random) {
    this.scheduler = scheduler;
    this.cluster = cluster;
    this.faults = faults;
    this.random = random;
  }

  /** Returns the action that ends the fault. */
  Runnable begin(SimulatedNode victim, SimulatedNode witness) {
    scheduler.trace(witness, "is the witness of", victim);
    List<Machine> others =
        cluster.getNodes().stream()
            .filter(node -> !node.equals(victim) && !node.equals(witness))
            .map(SimulatedNode::getMachine)
            .toList();
    faults.takeBackup(FaultKind.RESTORED_VOLUME, victim);
    disconnect(witness, others);
    schedule(LAG_TIME, () -> disconnect(victim, others));
    schedule(TIME_UNTIL_RESTART, () -> rollBack(victim, witness));
    return () -> endActions.forEach(Runnable::run);
  }

  private void rollBack(SimulatedNode victim, SimulatedNode witness) {
    FaultKind kind = random.nextInt(4) == 0 ? FaultKind.CORRUPT_FILE : FaultKind.RESTORED_VOLUME;
    Runnable restartVictim = faults.inject(kind, victim);
    if (!restartVictim.equals(Faults.SKIPPED)) {
      victim.replaceStateDisk(new MemoryDisk());
    }
    if (random.nextBoolean() && witness.getProcess() != null) {
      witness.losePower();
      witness.start();
    }
    restartVictim.run();
  }

  private void disconnect(SimulatedNode node, List<Machine> others) {
    endActions.add(cluster.getNetwork().partition(List.of(node.getMachine()), others));
  }

  private void schedule(Duration delay, Runnable action) {
    ScheduledTask task = scheduler.schedule(delay, action);
    endActions.add(task::cancel);
  }
}
