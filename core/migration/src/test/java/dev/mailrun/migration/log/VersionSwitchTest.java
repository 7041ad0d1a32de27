package dev.mailrun.migration.log;

import static org.assertj.core.api.Assertions.assertThat;

import dev.mailrun.engine.PartitionEngine;
import dev.mailrun.migration.EarlierPartitions;
import dev.mailrun.protocol.SlotRange;
import org.junit.jupiter.api.Test;

/** The entry that changes the state machine version of a partition. */
class VersionSwitchTest {
  @Test
  void stateMachineVersionSwitchesThroughTheLogAndNeverDecreases() {
    var upgraded = EarlierPartitions.createPartition(1);
    upgraded.restart(SlotRange.ALL);
    assertThat(upgraded.engine.getPolicy().getStateMachineVersion()).isEqualTo(1);

    upgraded.setPolicy(PartitionEngine.DEFAULT_POLICY.toBuilder().setStateMachineVersion(2));
    upgraded.setPolicy(PartitionEngine.DEFAULT_POLICY.toBuilder().setStateMachineVersion(1));
    upgraded.restart(SlotRange.ALL);

    assertThat(upgraded.engine.getPolicy().getStateMachineVersion()).isEqualTo(2);
  }
}
