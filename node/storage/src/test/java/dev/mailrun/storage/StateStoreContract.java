package dev.mailrun.storage;

import static org.assertj.core.api.Assertions.assertThat;

import dev.mailrun.engine.store.KeyValueReader;
import dev.mailrun.engine.store.Table;
import dev.mailrun.engine.store.WriteBatch;
import dev.mailrun.protocol.SlotRange;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.SplittableRandom;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;

/** The behaviour that both stores share, checked against sorted maps of hexadecimal strings. */
public abstract class StateStoreContract {
  private static final HexFormat HEX = HexFormat.of();
  private static final List<Table> TABLES = List.of(Table.values());
  private static final int[] SLOTS = {0, 1, 127, 128, 255, 256, 2047, 2048, 9000, 16_383, 16_384};

  public final SplittableRandom random = new SplittableRandom(1);

  public abstract StateStore openStore();

  @Test
  void randomOperationsMatchTheModel() {
    Map<Table, NavigableMap<String, String>> model = copyModel(Map.of());
    try (StateStore store = openStore()) {
      for (int round = 0; round < 150; round++) {
        Map<Table, NavigableMap<String, String>> modelBefore = copyModel(model);
        try (StateStore.Snapshot snapshot = store.openSnapshot()) {
          writeRandomBatch(store, model);
          if (round % 7 == 0) {
            deleteRandomSlots(store, model);
          }
          if (round % 10 == 0) {
            store.flush();
          }
          assertMatches(snapshot, modelBefore);
        }
        assertMatches(store, model);
      }
    }
  }

  @Test
  void sizeEstimateCoversOnlyTheGivenSlots() {
    try (StateStore store = openStore()) {
      WriteBatch batch = new WriteBatch();
      for (int i = 0; i < 1000; i++) {
        batch.put(Table.RUNS, HEX.parseHex("0005%04x".formatted(i)), createBytes(1000));
      }
      store.write(batch);
      store.flush();
      assertThat(store.estimateSizeBytes(new SlotRange(5, 6))).isBetween(900_000L, 1_200_000L);
      assertThat(store.estimateSizeBytes(new SlotRange(6, 16_384))).isLessThan(50_000);
    }
  }

  public byte[] createBytes(int size) {
    byte[] bytes = new byte[size];
    random.nextBytes(bytes);
    return bytes;
  }

  private void writeRandomBatch(StateStore store, Map<Table, NavigableMap<String, String>> model) {
    WriteBatch batch = new WriteBatch();
    for (int count = random.nextInt(200); count > 0; count--) {
      Table table = TABLES.get(random.nextInt(TABLES.size()));
      String key = createKey();
      if (random.nextInt(3) == 0) {
        batch.delete(table, HEX.parseHex(key));
        model.get(table).remove(key);

      } else {
        byte[] value = createBytes((1 << random.nextInt(random.nextInt(50) == 0 ? 17 : 9)) - 1);
        batch.put(table, HEX.parseHex(key), value);
        model.get(table).put(key, HEX.formatHex(value));
      }
    }
    store.write(batch);
  }

  private void deleteRandomSlots(StateStore store, Map<Table, NavigableMap<String, String>> model) {
    int index = random.nextInt(SLOTS.length - 1);
    store.deleteSlots(new SlotRange(SLOTS[index], SLOTS[index + 1]));
    model.forEach(
        (table, entries) -> {
          if (table != Table.REPLICAS) {
            entries.subMap(formatSlot(SLOTS[index]), formatSlot(SLOTS[index + 1])).clear();
          }
        });
  }

  private void assertMatches(
      KeyValueReader reader, Map<Table, NavigableMap<String, String>> model) {
    model.forEach(
        (table, entries) -> {
          List<String> keys = List.of(createKey(), createKey(), createKey());
          assertThat(reader.getAll(table, keys.stream().map(HEX::parseHex).toList()))
              .map(value -> value == null ? null : HEX.formatHex(value))
              .isEqualTo(keys.stream().map(entries::get).toList());
          List<String> bounds = keys.stream().sorted().toList();
          assertThat(scan(reader, table, bounds.getFirst(), bounds.getLast()))
              .containsExactlyElementsOf(
                  entries.subMap(bounds.getFirst(), bounds.getLast()).entrySet());
        });
  }

  private static List<Map.Entry<String, String>> scan(
      KeyValueReader reader, Table table, String startKey, String endKey) {
    List<Map.Entry<String, String>> entries = new ArrayList<>();
    try (KeyValueReader.Cursor cursor = reader.openCursor(table, HEX.parseHex(endKey))) {
      for (boolean found = cursor.seek(HEX.parseHex(startKey)); found; found = cursor.next()) {
        entries.add(Map.entry(HEX.formatHex(cursor.getKey()), HEX.formatHex(cursor.getValue())));
      }
    }
    return entries;
  }

  private String createKey() {
    String suffix = List.of("00", "7f", "ff").get(random.nextInt(3));
    int suffixLength = random.nextInt(20) == 0 ? 200 : random.nextInt(3);
    return formatSlot(SLOTS[random.nextInt(SLOTS.length - 1)]) + suffix.repeat(suffixLength);
  }

  private static String formatSlot(int slot) {
    return HEX.toHexDigits((short) slot);
  }

  private static Map<Table, NavigableMap<String, String>> copyModel(
      Map<Table, NavigableMap<String, String>> model) {
    Map<Table, NavigableMap<String, String>> copy = new EnumMap<>(Table.class);
    for (Table table : Table.values()) {
      copy.put(table, new TreeMap<>(model.getOrDefault(table, new TreeMap<>())));
    }
    return copy;
  }
}
