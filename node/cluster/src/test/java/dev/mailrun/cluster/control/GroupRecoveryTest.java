package dev.mailrun.cluster.control;

import static org.assertj.core.api.Assertions.assertThat;

import dev.mailrun.cluster.wire.ReplicaInspection;
import dev.mailrun.protocol.SlotRange;
import dev.mailrun.replication.ReplicaStatus;
import java.util.List;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;

class GroupRecoveryTest {
  @Test
  void aLearnerCountsAsAVoterWhileItsPromotionMayBeInTheLog() {
    assertThat(inspectVoterIds(false)).containsExactly(1, 2, 3);
    assertThat(inspectVoterIds(true)).containsExactly(1, 2, 3, 4);
  }

  @Test
  void theLongestLogOfTheLatestTermSurvivesWhateverItsCommitIndex() {
    var inspections = new TreeMap<Integer, ReplicaInspection>();
    inspections.put(1, createInspection(2, 30, 9));
    inspections.put(2, createInspection(3, 20, 8));
    inspections.put(3, createInspection(3, 15, 10));

    assertThat(GroupRecovery.chooseMostCompleteLog(inspections)).isEqualTo(2);
  }

  private static ReplicaInspection createInspection(
      long lastTerm, long lastIndex, long commitIndex) {
    return ReplicaInspection.newBuilder()
        .setLastTerm(lastTerm)
        .setLastIndex(lastIndex)
        .setCommitIndex(commitIndex)
        .build();
  }

  private static List<Integer> inspectVoterIds(boolean changePending) {
    var replica =
        new ReplicaStatus(
            1,
            SlotRange.ALL,
            ReplicaStatus.Role.FOLLOWER,
            0,
            1,
            List.of(1, 2, 3),
            List.of(4),
            List.of(),
            false,
            1,
            changePending,
            10,
            9,
            9,
            false,
            0,
            List.of());
    return GroupRecovery.inspectReplica(replica).getVoterIdsList();
  }
}
