package dev.mailrun.replication;

import static org.assertj.core.api.Assertions.assertThat;

import dev.mailrun.storage.directory.DataDirectory;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ForkedReplicasTest {
  private static final int GROUP_ID = TestCluster.FIRST_GROUP_ID;

  /** With 600 entries, the log of the later copy starts beyond the end of the leader's. */
  @ParameterizedTest
  @ValueSource(ints = {5, 600})
  void learnerDiscardsEntriesThatFollowTheCopiesOfAllVoters(int laterEntryCount) {
    TestCluster original = TestCluster.createWithGroup(1, 4);
    original.waitForConvergence();
    List<TestNode.Backup> copies = original.nodes.stream().map(TestNode::copyFiles).toList();
    addFourthReplica(original);
    original.write(laterEntryCount);
    original.waitForConvergence();
    // Flushes the store. The fork would otherwise compare the digests of this node's local replay.
    original.getNode(4).host.shutDown(() -> {});
    original.runFor(1_000);

    var fork = new TestCluster(2, 4);
    for (TestNode node : fork.nodes) {
      node.kill();
      node.restore(node.id == 4 ? original.getNode(4).copyFiles() : copies.get(node.id - 1));
      node.editDirectory(DataDirectory::markAsCopy);
    }
    fork.nodes.forEach(TestNode::start);
    fork.write(10);
    addFourthReplica(fork);
    fork.waitForConvergence();

    assertThat(fork.getNode(4).host.getStatus(GROUP_ID).appliedIndex())
        .isEqualTo(fork.listLeaders().getFirst().appliedIndex());
  }

  private static void addFourthReplica(TestCluster cluster) {
    cluster.requestOnLeader(GROUP_ID, host -> host.addLearner(GROUP_ID, 4));
  }
}
