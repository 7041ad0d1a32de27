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
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A listing of release 0.1.0 had another order, so its page tokens cannot continue. */
class ObsoleteCursorTest {

  @ParameterizedTest
  @ValueSource(ints = {3, 4})
  void indexKeyIsRefusedAfterVersion1AndANewListingContinues(int version) {
    TestPartition partition = createPartitionWithRuns(1, version);

    QueryResult refusal = ListingsTest.listPage(partition, createCursor(readFirstKey(partition)));
    ListCursor cursor =
        ListingsTest.listPage(partition, ListCursor.getDefaultInstance()).getNextCursor();

    assertThat(refusal.getCode()).isEqualTo(RESULT_CODE_INVALID_ARGUMENT);
    assertThat(refusal.getMessage()).contains("0.1.0");
    assertThat(ListingsTest.listPage(partition, cursor).getRunsList()).hasSize(1);
  }

  @ParameterizedTest
  @ValueSource(ints = {3, 4})
  void indexKeyOfALaterReleaseContinuesUnlessItIsMarkedAsInKeyOrder(int version) {
    TestPartition partition = createPartitionWithRuns(3, version);
    ByteString key = readFirstKey(partition);
    ByteString marked = key.concat(ByteString.copyFrom(new byte[] {(byte) 0xff}));

    assertThat(ListingsTest.listPage(partition, createCursor(key)).getRunsList()).hasSize(2);
    assertThat(ListingsTest.listPage(partition, createCursor(marked)).getCode())
        .isEqualTo(RESULT_CODE_INVALID_ARGUMENT);
  }

  private static TestPartition createPartitionWithRuns(int firstVersion, int lastVersion) {
    TestPartition partition = EarlierPartitions.createPartition(firstVersion);
    ListingsTest.findRunIdsOfSlot(3).forEach(partition::startRun);
    partition.setPolicy(
        PartitionEngine.DEFAULT_POLICY.toBuilder().setStateMachineVersion(lastVersion));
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
