package dev.mailrun.migration.record;

import static dev.mailrun.protocol.ResultCode.RESULT_CODE_INVALID_ARGUMENT;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.mailrun.engine.PartitionEngine;
import dev.mailrun.engine.TestPartition;
import dev.mailrun.engine.item.RunKeys;
import dev.mailrun.engine.query.ListingsTest;
import dev.mailrun.engine.store.Table;
import dev.mailrun.migration.EarlierPartitions;
import dev.mailrun.protocol.ListCursor;
import dev.mailrun.protocol.QueryResult;
import dev.mailrun.protocol.Slots;
import java.util.Arrays;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A listing of release 0.1.0 had another order, and its cursors equal those of later releases. */
class ObsoleteCursorTest {

  @ParameterizedTest
  @ValueSource(strings = {"1 2", "1 3", "1 4", "1 2 3", "1 2 4", "1 2 3 4", "2 3", "2 4"})
  void indexKeyIsRefusedAfterVersion1Or2AndANewListingContinues(String versions) {
    assertIndexKeyIsRefused(createPartitionWithRuns(versions));
  }

  /** A backup does not show whether its cluster has run release 0.1.0. */
  @Test
  void indexKeyIsRefusedAfterARestore() {
    TestPartition source = createPartitionWithRuns("1 2 3");
    TestPartition restored = EarlierPartitions.createPartition(4);
    restored.now = source.now;
    restored.restoreRows(source.exportRows(), 3);
    restored.writeCheckpoint();

    assertIndexKeyIsRefused(restored);
  }

  @ParameterizedTest
  @ValueSource(strings = {"3", "3 4"})
  void indexKeyContinuesInAPartitionThatBeganAtVersion3(String versions) {
    TestPartition partition = createPartitionWithRuns(versions);

    assertThat(
            ListingsTest.listPage(partition, createCursor(readFirstKey(partition))).getRunsList())
        .hasSize(2);
  }

  private static void assertIndexKeyIsRefused(TestPartition partition) {
    QueryResult refusal = ListingsTest.listPage(partition, createCursor(readFirstKey(partition)));
    ListCursor cursor =
        ListingsTest.listPage(partition, ListCursor.getDefaultInstance()).getNextCursor();

    assertThat(refusal.getRunsList()).isEmpty();
    assertThat(refusal.getCode()).isEqualTo(RESULT_CODE_INVALID_ARGUMENT);
    assertThat(refusal.getMessage()).contains("0.1.0");
    assertThat(ListingsTest.listPage(partition, cursor).getRunsList()).hasSize(1);
  }

  /** Starts three runs of one slot at the first of {@code versions}, and passes the others. */
  private static TestPartition createPartitionWithRuns(String versions) {
    int[] numbers = Arrays.stream(versions.split(" ", -1)).mapToInt(Integer::parseInt).toArray();
    TestPartition partition = EarlierPartitions.createPartition(numbers[0]);
    ListingsTest.findRunIdsOfSlot(3).forEach(partition::startRun);
    for (int version : numbers) {
      partition.setPolicy(
          PartitionEngine.DEFAULT_POLICY.toBuilder().setStateMachineVersion(version));
    }
    partition.writeCheckpoint();
    return partition;
  }

  private static ByteString readFirstKey(TestPartition partition) {
    try (var keys = partition.store.openCursor(Table.LISTING, Slots.encodeKeyPrefix(Slots.COUNT))) {
      assertThat(keys.seek(new byte[0])).isTrue();
      return ByteString.copyFrom(keys.getKey());
    }
  }

  private static ListCursor createCursor(ByteString key) {
    return ListCursor.newBuilder()
        .setSlot(RunKeys.decodeSlot(key.toByteArray()))
        .setAfterKey(key)
        .build();
  }
}
