package dev.mailrun.simulator.membership;

import static dev.mailrun.simulator.membership.LostMajorityTest.createRequest;
import static org.assertj.core.api.Assertions.assertThat;

import dev.mailrun.cluster.wire.AdminResponse;
import dev.mailrun.protocol.PartitionInfo;
import dev.mailrun.storage.MemoryStateStore;
import dev.mailrun.storage.disk.MemoryDisk;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Partition 17, on nodes 5 to 7, splits. Two survivors have states from before that. */
class DormantSurvivorTest {
  private static final int PARENT_ID = 17;

  private final MemberCluster cluster = MemberCluster.form(1, 7, 1);
  private final MemberNode operatorNode = cluster.getNodeById(4);
  private final MemberNode older = cluster.getNodeById(5);
  private final MemberNode lost = cluster.getNodeById(6);
  private final MemberNode newer = cluster.getNodeById(7);

  @Test
  void recoveryChoosesTheNewerDormantReplicaAlsoAfterRestarts() {
    MemoryDisk disk = older.disk.copyBlocks();
    MemoryStateStore store = older.store.copyFlushed();
    truncateParentLogs();
    splitWithoutNewerNode();
    lost.losePower();
    older.losePower();
    older.deleteStateFile();
    older.disk = disk;
    older.store = store;
    older.start();
    newer.start();
    cluster.runSeconds(15);
    assertThat(cluster.execute(operatorNode, createRequest(PARENT_ID, true)).hasRecovery())
        .isTrue();
    cluster.runSeconds(20);
    int childId = getChild().getId();
    for (MemberNode node : List.of(older, newer)) {
      assertThat(node.host.getStatus(childId).voters()).isEmpty();
      node.shutDown();
      node.start();
    }
    cluster.runSeconds(5);

    AdminResponse response = cluster.execute(operatorNode, createRequest(childId, true));

    assertThat(response.getRecovery().getSurvivorNodeId()).isEqualTo(7);
  }

  private void truncateParentLogs() {
    KeyWriter parent = cluster.findLeader(PARENT_ID).partitions.get(PARENT_ID);
    for (int round = 0; round < 300; round++) {
      IntStream.range(0, 100).forEach(_ -> parent.proposeKeyIfLeading(cluster.random));
      cluster.scheduler.runFor(Duration.ofMillis(10));
    }
  }

  private void splitWithoutNewerNode() {
    for (MemberNode node : cluster.nodes) {
      node.member.setLoadSource(id -> id == PARENT_ID ? 10 * cluster.scheduler.getNowMillis() : 0);
    }
    cluster.waitUntil("a split starts", () -> getChild().getParentId() == PARENT_ID);
    cluster.nodes.forEach(node -> node.member.setLoadSource(_ -> 0));
    newer.losePower();
    cluster.waitUntil("the split ends", () -> getChild().getParentId() == 0);
  }

  private PartitionInfo getChild() {
    return cluster.getMap().getPartitions(17);
  }
}
