package dev.mailrun.replication;

import static org.assertj.core.api.Assertions.assertThat;

import dev.mailrun.protocol.Fitness;
import dev.mailrun.protocol.Slots;
import java.util.function.IntBinaryOperator;
import org.junit.jupiter.api.Test;

class FitnessTest {
  private static final int GROUP_ID = TestCluster.FIRST_GROUP_ID;

  private final TestCluster cluster = TestCluster.createWithGroup(1, 3);
  private final TestNode leader = cluster.getNode(1);

  @Test
  void leaderThatLosesOutboundPacketsHandsOver() {
    spreadLeaderships();
    writeWithLoss((senderId, _) -> senderId == leader.id ? 5 : 0);
    assertOnlyFormerLeaderIsSlow();
  }

  @Test
  void leaderThatLosesInboundPacketsHandsOver() {
    spreadLeaderships();
    writeWithLoss((_, receiverId) -> receiverId == leader.id ? 5 : 0);
    assertOnlyFormerLeaderIsSlow();
  }

  @Test
  void lossOnAllLinksMovesNoLeadership() {
    long term = leader.host.getStatus(GROUP_ID).term();
    writeWithLoss((_, _) -> 5);
    assertThat(leader.host.getStatus(GROUP_ID).term()).isEqualTo(term);
  }

  @Test
  void nodeWithBusyPeersHandsOverOnlyWhenItStalls() {
    FitnessInputs busy =
        new FitnessInputs() {
          @Override
          public int pollCpuLoadPercent() {
            return 70;
          }
        };
    cluster.nodes.forEach(node -> node.host.setFitnessInputs(busy));
    leader.walDelayMicros = 200_000;
    cluster.write(600);
    assertThat(leader.host.getStatus(GROUP_ID).leaderNodeId()).isEqualTo(leader.id);

    leader.walDelayMicros = 5_000_000;
    cluster.write(200);
    assertOnlyFormerLeaderIsSlow();
  }

  @Test
  void nodeThatEveryCommitNeedsHandsOverOnlyWhenItStalls() {
    cluster.isolate(3);
    cluster.write(800);
    leader.walDelayMicros = 200_000;
    cluster.write(600);
    assertThat(leader.host.getStatus(GROUP_ID).leaderNodeId()).isEqualTo(leader.id);

    leader.walDelayMicros = 5_000_000;
    cluster.propose();
    cluster.waitUntil(() -> leader.host.getFitness() == Fitness.FITNESS_SLOW);
  }

  @Test
  void nodeWhosePeersReportNothingIsSlowOnlyDuringAStall() {
    cluster.dropsFitnessReports = true;
    leader.walDelayMicros = 5_000_000;
    cluster.waitUntil(
        () -> {
          cluster.propose();
          return leader.host.getFitness() == Fitness.FITNESS_SLOW;
        });

    leader.walDelayMicros = 100_000;
    cluster.tryWrite(Integer.MAX_VALUE / 2, 10_000, cluster::propose);

    assertThat(leader.host.getFitness()).isNotEqualTo(Fitness.FITNESS_SLOW);
  }

  @Test
  void latencyThatCrossesTheLimitEveryTwoSecondsDoesNotFlap() {
    int changeCount = 0;
    boolean wasSlow = false;
    for (int round = 0; round < 16; round++) {
      leader.walDelayMicros = round % 2 == 0 ? 100_000 : 25_000;
      cluster.tryWrite(Integer.MAX_VALUE / 2, 2_000, cluster::propose);
      boolean isSlow = leader.host.getFitness() == Fitness.FITNESS_SLOW;
      changeCount += isSlow == wasSlow ? 0 : 1;
      wasSlow = isSlow;
    }
    assertThat(changeCount).isOne();
  }

  @Test
  void stallThatHasEndedCostsNoCapacity() {
    leader.walDelayMicros = 3_000_000;
    cluster.propose();
    cluster.waitUntil(() -> leader.host.getFitness() == Fitness.FITNESS_SLOW);
    leader.walDelayMicros = cluster.getNode(2).walDelayMicros;

    cluster.tryWrite(Integer.MAX_VALUE / 2, 15_000, cluster::propose);

    assertThat(leader.host.getFitness()).isEqualTo(Fitness.FITNESS_FIT);
    assertThat(leader.host.getCapacityPercent()).isEqualTo(100);
  }

  @Test
  void transferLeavesNoProposalInDoubt() {
    leader.walDelayMicros = 30_000;
    int acknowledgedCount = cluster.acknowledged.size();
    assertThat(cluster.propose()).isTrue();
    assertThat(leader.host.transferLeadership(GROUP_ID, 2)).isTrue();
    cluster.waitUntil(() -> leader.host.getStatus(GROUP_ID).leaderNodeId() == 2);
    assertThat(cluster.acknowledged).hasSize(acknowledgedCount + 1);
  }

  @Test
  void formerLeaderNamesItsSuccessorDuringTheElection() {
    assertThat(leader.host.transferLeadership(GROUP_ID, 3)).isTrue();
    cluster.waitUntil(() -> leader.host.getStatus(GROUP_ID).leaderNodeId() == 0);
    assertThat(leader.machines.get(GROUP_ID).replica.getLeaderNodeId()).isEqualTo(3);
  }

  @Test
  void groupsOfADeadLeaderGetDifferentSuccessors() {
    cluster.requestOnLeader(GROUP_ID, host -> host.splitGroup(GROUP_ID, Slots.COUNT / 2, 2));
    cluster.runFor(500);
    leader.kill();
    cluster.waitForConvergence();
    assertThat(cluster.listLeaders()).map(ReplicaStatus::leaderNodeId).containsExactly(2, 3);
  }

  /** Gives every link traffic. */
  private void spreadLeaderships() {
    cluster.requestOnLeader(GROUP_ID, host -> host.splitGroup(GROUP_ID, Slots.COUNT / 2, 2));
    cluster.requestOnLeader(2, host -> host.transferLeadership(2, 2));
    cluster.write(100);
  }

  /** Writes for 3 s. */
  private void writeWithLoss(IntBinaryOperator lossPercents) {
    cluster.lossPercents = lossPercents;
    cluster.write(600);
  }

  private void assertOnlyFormerLeaderIsSlow() {
    assertThat(cluster.nodes)
        .extracting(node -> node.host.getFitness())
        .containsExactly(Fitness.FITNESS_SLOW, Fitness.FITNESS_FIT, Fitness.FITNESS_FIT);
    assertThat(leader.host.getStatus(GROUP_ID).leaderNodeId()).isIn(2, 3);
  }
}
