package dev.mailrun.replication;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.mailrun.protocol.SlotRange;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Counts the entries that a slow node applies in one turn, for the groups that it leads. */
class ApplyBudgetTest {
  private static final int GROUP_COUNT = 4;

  private final TestCluster cluster = new TestCluster(1, 1);
  private final TestNode node = cluster.getNode(1);

  @ParameterizedTest
  @CsvSource({"5, 8", "40, 3", "200, 1"})
  void turnAppliesMoreEntriesThanItProposesUnlessThatDelaysHeartbeats(
      int entryMillis, int expectedCount) {
    for (int slot = 0; slot < GROUP_COUNT; slot++) {
      cluster.bootstrap(
          TestCluster.FIRST_GROUP_ID + slot, new SlotRange(slot, slot + 1), List.of(1));
    }
    cluster.waitUntil(() -> cluster.listLeaders().size() == GROUP_COUNT);
    cluster.runFor(1_000);
    node.entryDurationNanos = MILLISECONDS.toNanos(entryMillis);
    List<Integer> countsByTurn = new ArrayList<>();
    node.addTurnListener(
        () -> {
          countsByTurn.add(node.executedCount);
          node.executedCount = 0;
        });

    for (int index = 0; index < 4 * GROUP_COUNT; index++) {
      assertThat(cluster.propose(index % GROUP_COUNT)).isTrue();
    }
    cluster.waitUntil(() -> cluster.acknowledged.size() == 4 * GROUP_COUNT);

    assertThat(Collections.max(countsByTurn)).isEqualTo(expectedCount);
  }
}
