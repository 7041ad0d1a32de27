package dev.mailrun.replication;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.mailrun.protocol.SlotRange;
import dev.mailrun.replication.host.ReplicaHost;
import dev.mailrun.storage.MemoryStateStore;
import java.util.SplittableRandom;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Seeded runs that mix faults, splits and moves. {@code -Dseeds=N} runs more of them. */
class RandomFaultTest {
  private static final int NODE_COUNT = 5;
  private static final int MAX_GROUP_ID = 8;

  private TestCluster cluster;
  private SplittableRandom random;
  private int nextGroupId = TestCluster.FIRST_GROUP_ID + 1;

  /** The only node that loses its disk, since two losses can defeat any protocol. */
  private TestNode faultyNode;

  private TestNode.Backup backup;
  private TestNode.Backup image;

  static LongStream listSeeds() {
    long firstSeed = Long.getLong("firstSeed", 0);
    return LongStream.range(firstSeed, firstSeed + Long.getLong("seeds", 25));
  }

  @ParameterizedTest(name = "-DfirstSeed={0} -Dseeds=1")
  @MethodSource("listSeeds")
  void acknowledgedCommandsSurvive(long seed) {
    cluster = TestCluster.createWithGroup(seed, NODE_COUNT);
    random = cluster.random;
    faultyNode = pickNode();
    if (random.nextBoolean()) {
      for (TestNode node : cluster.nodes) {
        node.kill();
        node.witnessDisk = null;
        node.start();
      }
    }
    cluster.messageFaultRate = random.nextBoolean() ? 0 : 0.03;
    for (int step = 0; step < 150; step++) {
      if (random.nextInt(3) == 0) {
        injectFault(pickNode());
      }
      reconfigure(pickNode());
      runLoad(random.nextInt(1, 60));
    }

    repairCluster();
    for (int round = 0; round < 10; round++) {
      runLoad(200);
      cluster.nodes.forEach(this::destroyRemovedReplicas);
    }
    cluster.write(20);
    cluster.waitForConvergence();
    assertThat(cluster.confirmedReadCount).isPositive();
  }

  private TestNode pickNode() {
    return cluster.getNode(1 + random.nextInt(NODE_COUNT));
  }

  private void runLoad(int commandCount) {
    for (int i = 0; i < commandCount; i++) {
      cluster.propose();
      ByteString command = cluster.acknowledged.getLast();
      if (i % 10 == 0) {
        cluster.findLeaders(KeySetMachine.getSlot(command)).forEach(m -> m.verifyRead(command));
      }
      cluster.runFor(random.nextInt(15));
    }
  }

  private void injectFault(TestNode node) {
    if (!node.isUp()) {
      node.start();
      return;
    }
    switch (random.nextInt(15)) {
      case 0 -> node.kill();
      case 1 -> node.losePower();
      case 2 -> {
        cluster.listUpNodes().forEach(TestNode::losePower);
        cluster.nodes.forEach(TestNode::start);
      }
      case 3 -> cluster.isolate(node.id);
      case 4 -> cluster.block(node.id, pickNode().id);
      case 5 -> node.walDelayMicros = random.nextBoolean() ? 1_000 : 400_000;
      case 6 -> node.flushDelayMicros = random.nextBoolean() ? 50_000 : 3_000_000;
      case 7 -> {
        node.diskFaultInjected = true;
        node.disk.failAfter(random.nextInt(40));
      }
      case 8, 9 -> damageFaultyNode();
      case 10 -> rollBackFaultyNodeInPlace();
      default -> {
        cluster.heal();
        cluster.nodes.forEach(this::startIfDown);
      }
    }
  }

  private void startIfDown(TestNode node) {
    if (!node.isUp()) {
      node.start();
    }
  }

  private void damageFaultyNode() {
    if (!faultyNode.isUp()) {
      return;
    }
    faultyNode.losePower();
    switch (random.nextInt(4)) {
      case 0 -> faultyNode.emptyDisk();
      case 1 -> faultyNode.corruptLog();
      case 2 -> faultyNode.store = new MemoryStateStore();
      default -> {
        if (backup == null) {
          backup = faultyNode.copyFiles();
        } else {
          faultyNode.restore(backup);
          backup = null;
        }
      }
    }
    faultyNode.start();
  }

  private void rollBackFaultyNodeInPlace() {
    if (image == null) {
      image = faultyNode.copyBlocks();
      return;
    }
    faultyNode.losePower();
    faultyNode.restore(image);
    image = null;
    faultyNode.start();
  }

  private void repairCluster() {
    cluster.heal();
    cluster.messageFaultRate = 0;
    for (TestNode node : cluster.nodes) {
      node.walDelayMicros = 1_000;
      node.flushDelayMicros = 50_000;
      if (node.diskFaultInjected) {
        node.kill();
      }
      startIfDown(node);
    }
  }

  private void reconfigure(TestNode node) {
    if (!node.isUp()) {
      return;
    }
    destroyRemovedReplicas(node);
    for (ReplicaStatus status : node.host.listReplicas()) {
      if (status.role() == ReplicaStatus.Role.LEADER) {
        changeGroup(node.host, status);
      }
    }
  }

  private void changeGroup(ReplicaHost host, ReplicaStatus status) {
    int groupId = status.groupId();
    SlotRange slots = status.slots();
    if (random.nextInt(5) == 0 && nextGroupId <= MAX_GROUP_ID) {
      if (host.splitGroup(groupId, slots.firstSlot() + slots.size() / 2, nextGroupId)) {
        nextGroupId++;
      }
    } else if (random.nextInt(5) == 0) {
      host.transferLeadership(groupId, pickNode().id);
    } else if (status.voters().size() > 3) {
      host.removeMember(groupId, pickNode().id);
    } else if (status.learners().isEmpty()) {
      host.addLearner(groupId, pickNode().id);
    } else {
      host.promoteLearner(groupId, status.learners().getFirst());
    }
  }

  private void destroyRemovedReplicas(TestNode node) {
    for (ReplicaStatus leader : cluster.listLeaders()) {
      if (!leader.voters().contains(node.id) && !leader.learners().contains(node.id)) {
        node.host.destroyReplica(leader.groupId(), leader.configurationVersion());
      }
    }
  }
}
