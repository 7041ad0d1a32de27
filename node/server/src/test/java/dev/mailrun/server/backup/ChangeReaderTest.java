package dev.mailrun.server.backup;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.mailrun.engine.format.PartitionMetadata;
import dev.mailrun.engine.store.SortedMapStore;
import dev.mailrun.engine.store.Table;
import dev.mailrun.engine.store.WriteBatch;
import dev.mailrun.protocol.Keys;
import dev.mailrun.protocol.SlotRange;
import dev.mailrun.protocol.Slots;
import dev.mailrun.server.partition.ChangeJournal;
import dev.mailrun.server.partition.KeyNameDeletion;
import dev.mailrun.server.partition.StoredPartition;
import dev.mailrun.server.partition.format.ChangeRow;
import dev.mailrun.server.partition.format.DependencyMetadata;
import dev.mailrun.storage.MemoryStateStore;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** An entry's log time is ten times its position, unless a test says otherwise. */
final class ChangeReaderTest {
  private static final SlotRange SLOTS = new SlotRange(0, 4);

  private final SortedMapStore store = new SortedMapStore();

  @Test
  void checkpointsOfAnotherReplicaMayStraddleThePreviousBackup() {
    putRow(SLOTS, 3, 7);
    putRow(SLOTS, 7, 9);

    assertThat(listCoveredSlots(SLOTS, createState(5, 50), 9)).containsExactly(0, 1, 2, 3);
  }

  @Test
  void missingFirstMiddleOrLastRowIsAGap() {
    putRow(SLOTS, 3, 5);
    putRow(SLOTS, 7, 9);

    assertThat(listCoveredSlots(SLOTS, createState(2, 20), 5)).isEmpty();
    assertThat(listCoveredSlots(SLOTS, createState(4, 40), 9)).isEmpty();
    assertThat(listCoveredSlots(SLOTS, createState(7, 70), 11)).isEmpty();
    assertThat(listCoveredSlots(SLOTS, createState(7, 70), 9)).hasSize(4);
  }

  @Test
  void entryThatWasLostAndReplacedBreaksTheChain() {
    putRow(SLOTS, 3, 9);

    assertThat(listCoveredSlots(SLOTS, createState(5, 45), 9)).isEmpty();
    assertThat(listCoveredSlots(SLOTS, createState(9, 85), 9)).isEmpty();
    assertThat(listCoveredSlots(SLOTS, createState(12, 120), 9)).isEmpty();
  }

  @Test
  void splitWithinARowLosesOnlyTheSlotsOfThatRow() {
    putRow(new SlotRange(0, 2), 3, 5);
    putRow(new SlotRange(2, 4), 3, 5);
    IntStream.range(1, 4).forEach(slot -> putRow(new SlotRange(slot, slot + 1), 5, 6));

    assertThat(listCoveredSlots(new SlotRange(1, 4), createState(3, 30), 6)).containsExactly(2, 3);
  }

  @Test
  void keysAreCollectedForAsManySlotsAsFitTheLimit() {
    putRow(SLOTS, 3, 5);
    putRow(SLOTS, 5, 6);

    var reader = new ChangeReader(SLOTS, createState(3, 30));
    ChangeReader.ChangedKeys first = reader.collectKeys(store, SLOTS, 3);
    ChangeReader.ChangedKeys rest = reader.collectKeys(store, new SlotRange(3, 4), 0);

    assertThat(first.keys()).map(ChangeReader::decodeSlot).containsExactly(0, 1, 2);
    assertThat(first.endSlot()).isEqualTo(3);
    assertThat(rest.keys()).map(ChangeReader::decodeSlot).containsExactly(3);
  }

  @Test
  void trimmingKeepsTheRowsAfterItsTimeAndPosition() {
    putRow(SLOTS, 1, 3);
    putRow(SLOTS, 3, 5);
    putRow(SLOTS, 5, 7);

    assertThat(ChangeReader.trimRows(store, Map.of(), 70, 1).getMutations()).hasSize(1);
    assertThat(ChangeReader.trimRows(store, Map.of(), 70, 10).getMutations()).hasSize(2);
    store.write(ChangeReader.trimRows(store, Map.of(0, 6L, 4, 9L), 0, 10));

    assertThat(listCoveredSlots(SLOTS, createState(4, 40), 7)).isEmpty();
    assertThat(listCoveredSlots(SLOTS, createState(5, 50), 7)).hasSize(4);
  }

  @Test
  void scrubBreaksTheChainOnlyOfASlotWhoseKeyNameItRemoves() {
    var items = new WriteBatch();
    items.put(Table.OVERFLOW, encodeReferenceKey(1, "kept"), new byte[1]);
    items.delete(Table.OVERFLOW, encodeReferenceKey(2, "erased"));
    ChangeRow.Builder row = ChangeRow.newBuilder().setEndSlot(SLOTS.endSlot());
    row.addPositions(3).addLogTimes(30).addPositions(5).addLogTimes(50);
    items
        .getMutations()
        .forEach(item -> row.addKeys(ByteString.copyFrom(ChangeJournal.encodeChangedKey(item))));
    byte[] rowKey = ChangeJournal.encodeRowKey(0, 5);
    items.put(Table.BACKUP_CHANGES, rowKey, row.build().toByteArray());
    putRow(SLOTS, 5, 7);

    try (var node = new MemoryStateStore()) {
      node.write(items);
      assertThat(new KeyNameDeletion(node).executePage(1 << 20)).isTrue();
      var redacted = new WriteBatch();
      redacted.put(
          Table.BACKUP_CHANGES, rowKey, requireNonNull(node.get(Table.BACKUP_CHANGES, rowKey)));
      store.write(redacted);
    }

    assertThat(store.get(Table.BACKUP_CHANGES, rowKey))
        .asString(ISO_8859_1)
        .doesNotContain("erased");
    assertThat(listCoveredSlots(SLOTS, createState(3, 30), 7)).containsExactly(0, 1, 3);
    assertThat(new ChangeReader(SLOTS, createState(3, 30)).collectKeys(store, SLOTS, 100).keys())
        .anyMatch(key -> new String(key, ISO_8859_1).contains("kept"));
  }

  private static byte[] encodeReferenceKey(int slot, String keyName) {
    return ByteString.copyFrom(Slots.encodeKeyPrefix(slot))
        .concat(ByteString.copyFromUtf8(Keys.REFERENCE_PREFIX + keyName))
        .toByteArray();
  }

  /** Each slot has one changed key. */
  private void putRow(SlotRange slots, long previousPosition, long lastPosition) {
    ChangeRow.Builder row = ChangeRow.newBuilder().setEndSlot(slots.endSlot());
    for (long position = previousPosition; position <= lastPosition; position++) {
      row.addPositions(position).addLogTimes(10 * position);
    }
    for (int slot = slots.firstSlot(); slot < slots.endSlot(); slot++) {
      var deletion = new WriteBatch.Mutation(Table.RUNS, Slots.encodeKeyPrefix(slot), null);
      row.addKeys(ByteString.copyFrom(ChangeJournal.encodeChangedKey(deletion)));
    }
    var batch = new WriteBatch();
    batch.put(
        Table.BACKUP_CHANGES,
        ChangeJournal.encodeRowKey(slots.firstSlot(), lastPosition),
        row.build().toByteArray());
    store.write(batch);
  }

  private List<Integer> listCoveredSlots(SlotRange slots, StoredPartition start, long endPosition) {
    return new ChangeReader(slots, start)
        .findCoveredSlots(store, createState(endPosition, 10 * endPosition)).stream()
            .boxed()
            .toList();
  }

  private static StoredPartition createState(long position, long logTime) {
    ByteString metadata = PartitionMetadata.newBuilder().setLogTime(logTime).build().toByteString();
    return new StoredPartition(
        SLOTS,
        metadata.concat(
            DependencyMetadata.newBuilder().setPosition(position).build().toByteString()));
  }
}
