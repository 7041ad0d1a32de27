package dev.mailrun.cluster.control;

import static org.assertj.core.api.Assertions.assertThat;

import dev.mailrun.cluster.wire.ReplicaPosition;
import dev.mailrun.cluster.wire.ReplicaPositions;
import dev.mailrun.cluster.wire.Reply;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** Node 1 was copied before group 1 split, and node 2 afterwards. */
class ForkDecisionTest {
  private static final ReplicaPosition PARENT = createPosition(1, 0, 100, 10);
  private static final ReplicaPosition LOWER_HALF = createPosition(1, 0, 50, 20);
  private static final ReplicaPosition UPPER_HALF = createPosition(2, 50, 100, 20);
  private static final ForkDecision WAIT = new ForkDecision(List.of(), List.of(), List.of());
  private static final ForkDecision LEAD_GROUP_1 =
      new ForkDecision(List.of(1), List.of(), List.of());

  @Test
  void newHalfWaitsUntilTheOlderCopyHasFollowedTheSplit() {
    assertThat(decideOnBothNodes(LOWER_HALF, UPPER_HALF)).containsExactly(WAIT, LEAD_GROUP_1);
  }

  @Test
  void parentCampaignsOnlyAfterAHalfWithoutASiblingIsDiscarded() {
    for (ReplicaPosition half : List.of(LOWER_HALF, UPPER_HALF)) {
      assertThat(decideOnBothNodes(half))
          .containsExactly(
              WAIT, new ForkDecision(List.of(), List.of(half.getGroupId()), List.of()));
    }
    assertThat(decideOnBothNodes()).containsExactly(LEAD_GROUP_1, WAIT);
  }

  private static List<ForkDecision> decideOnBothNodes(ReplicaPosition... halves) {
    Map<Integer, Reply> replies = Map.of(1, createReply(PARENT), 2, createReply(halves));
    return List.of(ForkDecision.decide(1, replies, 2, 2), ForkDecision.decide(2, replies, 2, 2));
  }

  private static Reply createReply(ReplicaPosition... positions) {
    return Reply.newBuilder()
        .setPositions(ReplicaPositions.newBuilder().addAllPositions(List.of(positions)))
        .build();
  }

  private static ReplicaPosition createPosition(
      int groupId, int firstSlot, int endSlot, long lastIndex) {
    return ReplicaPosition.newBuilder()
        .setGroupId(groupId)
        .setFirstSlot(firstSlot)
        .setEndSlot(endSlot)
        .setLastIndex(lastIndex)
        .build();
  }
}
