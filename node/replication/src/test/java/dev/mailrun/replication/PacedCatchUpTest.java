package dev.mailrun.replication;

import static org.assertj.core.api.Assertions.assertThat;

import dev.mailrun.protocol.Fitness;
import dev.mailrun.protocol.SlotRange;
import dev.mailrun.protocol.Slots;
import java.util.List;
import java.util.function.BooleanSupplier;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A node returns to a leader of several groups that has no spare capacity. */
class PacedCatchUpTest {
  private static final List<Integer> GROUP_IDS = List.of(1, 2, 3, 4);
  private static final int SLOTS_PER_GROUP = Slots.COUNT / GROUP_IDS.size();
  private static final int OUTAGE_MILLIS = 10_000;
  private static final int WRITE_INTERVAL_MILLIS = 100;

  /** Delays proposals enough to keep the pacer at its lowest rate, and makes no node slow. */
  private static final int BUSY_WAL_DELAY_MICROS = 15_000;

  private final TestCluster cluster = new TestCluster(1, 3);
  private final TestNode leader = cluster.getNode(1);
  private final TestNode survivor = cluster.getNode(2);
  private final TestNode returning = cluster.getNode(3);

  @BeforeEach
  void returnFromOutage() {
    for (int groupId : GROUP_IDS) {
      var slots = new SlotRange((groupId - 1) * SLOTS_PER_GROUP, groupId * SLOTS_PER_GROUP);
      cluster.bootstrap(groupId, slots, List.of(1, 2, 3));
    }
    cluster.waitForConvergence();
    writeFor(1_000);
    cluster.isolate(returning.id);
    writeFor(OUTAGE_MILLIS);
    cluster.heal();
    cluster.nodes.forEach(node -> node.walDelayMicros = BUSY_WAL_DELAY_MICROS);
    writeUntil(() -> countLaggingGroups() == GROUP_IDS.size());
  }

  @Test
  void firstGroupIsCurrentLongBeforeTheLast() {
    long firstMillis = writeUntil(() -> countLaggingGroups() < GROUP_IDS.size());
    long remainingMillis = writeUntil(() -> countLaggingGroups() == 0);

    assertThat(firstMillis).isLessThan(OUTAGE_MILLIS / 2).isLessThan(remainingMillis / 3);
    assertThat(returning.host.getStatistics().installedSnapshotCount()).isZero();
  }

  @Test
  void nodeAcceptsLeadershipWhileItWaitsForOtherGroups() {
    writeUntil(() -> countLaggingGroups() < GROUP_IDS.size());

    assertThat(returning.host.getFitness()).isEqualTo(Fitness.FITNESS_CATCHING_UP);
    assertThat(returning.host.acceptsLeadership()).isTrue();
  }

  @Test
  void nodeThatWarmsUpAcceptsNoLeadership() {
    returning.host.setFitnessInputs(
        new FitnessInputs() {
          @Override
          public boolean isWarmingUp() {
            return true;
          }
        });
    writeUntil(() -> countLaggingGroups() < GROUP_IDS.size());

    assertThat(returning.host.acceptsLeadership()).isFalse();
  }

  @Test
  void followerThatCommitsNeedDoesNotWaitForOtherGroups() {
    writeFor(500);
    survivor.kill();

    assertThat(writeUntil(() -> countLaggingGroups() == 0)).isLessThan(2_500);
  }

  @Test
  void catchUpStaysPacedWhileTheOtherFollowerMissesCheckpoints() {
    survivor.storeDelayMicros = 1_200_000;

    writeFor(7_000);

    assertThat(countLaggingGroups()).isPositive();
  }

  @Test
  void unfitLeaderKeepsServingIfTheOnlyFitterFollowerIsBehind() {
    FitnessInputs unreachable =
        new FitnessInputs() {
          @Override
          public Fitness getReachability() {
            return Fitness.FITNESS_NO_WORKERS;
          }
        };
    leader.host.setFitnessInputs(unreachable);
    survivor.host.setFitnessInputs(unreachable);
    writeFor(1_000);
    int acknowledgedCount = cluster.acknowledged.size();
    long laggingCount = countLaggingGroups();

    writeFor(1_000);

    assertThat(laggingCount).isEqualTo(GROUP_IDS.size());
    assertThat(cluster.acknowledged.size() - acknowledgedCount).isGreaterThan(30);
  }

  @Test
  void capacityIsNotComparedWithAPeerThatCatchesUp() {
    leader.walDelayMicros = 100_000;
    survivor.walDelayMicros = 100_000;
    returning.walDelayMicros = 1_000;
    returning.applyPaused = true;

    writeUntil(() -> countLaggingGroups() == 0 || cluster.acknowledged.size() > 1_400);

    assertThat(leader.host.getCapacityPercent()).isEqualTo(100);
  }

  private long countLaggingGroups() {
    return GROUP_IDS.stream().filter(returning.host::isLagging).count();
  }

  private void writeFor(long millis) {
    for (long count = millis / WRITE_INTERVAL_MILLIS; count > 0; count--) {
      GROUP_IDS.forEach(groupId -> cluster.propose((groupId - 1) * SLOTS_PER_GROUP));
      cluster.runFor(WRITE_INTERVAL_MILLIS);
    }
  }

  /** Returns the elapsed milliseconds. */
  private long writeUntil(BooleanSupplier condition) {
    long millis = 0;
    for (; !condition.getAsBoolean(); millis += WRITE_INTERVAL_MILLIS) {
      assertThat(millis).as(cluster::describe).isLessThan(10 * OUTAGE_MILLIS);
      writeFor(WRITE_INTERVAL_MILLIS);
    }
    return millis;
  }
}
