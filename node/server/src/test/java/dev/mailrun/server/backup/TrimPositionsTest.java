package dev.mailrun.server.backup;

import static org.assertj.core.api.Assertions.assertThat;

import dev.mailrun.protocol.ClusterMap;
import dev.mailrun.protocol.PartitionInfo;
import java.util.Map;
import org.junit.jupiter.api.Test;

final class TrimPositionsTest {
  @Test
  void nodeGetsThePositionsOfItsReplicasAlone() {
    ClusterMap map =
        ClusterMap.newBuilder()
            .addPartitions(createPartition(0, 10, 1))
            .addPartitions(createPartition(10, 20, 2))
            .addPartitions(createPartition(20, 30, 2))
            .addPartitions(createPartition(30, 40, 1))
            .build();

    // The partition of slot 0 has split since the backup.
    assertThat(TrimPositions.divideByNode(Map.of(0, 5L, 20, 6L, 30, 7L), map))
        .isEqualTo(
            Map.of(1, Map.of(0, 5L, 10, 0L, 30, 7L, 40, 0L), 2, Map.of(10, 5L, 20, 6L, 30, 0L)));
  }

  private static PartitionInfo.Builder createPartition(int firstSlot, int endSlot, int nodeId) {
    return PartitionInfo.newBuilder()
        .setFirstSlot(firstSlot)
        .setEndSlot(endSlot)
        .addReplicaNodeIds(nodeId);
  }
}
