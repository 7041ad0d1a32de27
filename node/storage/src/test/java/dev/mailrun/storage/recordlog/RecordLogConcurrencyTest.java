package dev.mailrun.storage.recordlog;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.mailrun.engine.store.KeyValueReader;
import dev.mailrun.engine.store.RowScan;
import dev.mailrun.engine.store.Table;
import dev.mailrun.engine.store.WriteBatch;
import dev.mailrun.engine.store.WriteBatch.Mutation;
import dev.mailrun.protocol.SlotRange;
import dev.mailrun.protocol.Slots;
import dev.mailrun.storage.MemoryStateStore;
import dev.mailrun.storage.StateStore;
import dev.mailrun.storage.StoreKeys;
import dev.mailrun.storage.StoreSettings;
import dev.mailrun.storage.disk.FileSystemDisk;
import dev.mailrun.storage.rocksdb.RocksStateStore;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * Compares a {@link RecordLogStore} on RocksDB and real files with a model, while other threads
 * read, flush and clean it. The simulator has one thread, so it cannot interleave those.
 */
class RecordLogConcurrencyTest {
  private static final int ROUND_COUNT = Integer.getInteger("roundCount", 4);
  private static final int WRITES_PER_ROUND = 100;
  private static final int RUN_COUNT = 48;
  private static final int SLOT_COUNT = 4;
  private static final int SLOT_STRIDE = Slots.COUNT / SLOT_COUNT;
  private static final List<Table> RECORD_TABLES =
      List.of(Table.RUNS, Table.OVERFLOW, Table.PAYLOADS);
  private static final List<Table> INDEX_TABLES =
      List.of(Table.TIMERS, Table.RETENTION, Table.LISTING);

  private record Row(Table table, ByteString key, ByteString value) {}

  private final Random random = new Random(Long.getLong("seed", 1));
  private final MemoryStateStore model = new MemoryStateStore();

  /** The model after each write that the store has started. */
  private final List<KeyValueReader> versions =
      Collections.synchronizedList(new ArrayList<>(List.of(model.openSnapshot())));

  private volatile int completedVersion;

  @Test
  void concurrentReadsMatchAVersionOfTheirInterval(@TempDir Path directory) {
    for (int round = 0; round < ROUND_COUNT; round++) {
      try (StateStore store = openStore(directory, round);
          ExecutorService executor = Executors.newCachedThreadPool()) {
        verifySnapshot(store, random);
        List<Consumer<Random>> actions =
            List.of(
                _ -> store.flush(),
                source -> verifyPointRead(store, source),
                source -> verifyCursor(store, source),
                source -> verifySnapshot(store, source));
        long seed = random.nextLong();
        var writer = CompletableFuture.runAsync(() -> writeVersions(store), executor);
        var tasks = new ArrayList<>(List.of(writer));
        for (Consumer<Random> action : actions) {
          var source = new Random(seed + tasks.size());
          tasks.add(
              CompletableFuture.runAsync(
                  () -> {
                    while (!writer.isDone()) {
                      action.accept(source);
                    }
                  },
                  executor));
        }
        tasks.forEach(CompletableFuture::join);
      }
    }
  }

  /** Round 0 has no log. Later rounds alternate between limits that evict and that do not. */
  private StateStore openStore(Path directory, int round) {
    var settings =
        new RecordLogSettings(
            /* segmentBytes= */ 16 << 10,
            /* maxSegmentCount= */ round % 3 == 0 ? 8 : Integer.MAX_VALUE,
            /* maxIndexBytes= */ round % 2 == 0 ? 64 * RUN_COUNT : Long.MAX_VALUE,
            /* minItemBytes= */ 300);
    return new RecordLogStore(
        RocksStateStore.open(
            directory, new StoreSettings(1 << 20, 1 << 20, 1 << 20).withMaxOpenFiles(20)),
        new FileSystemDisk(directory),
        settings,
        random);
  }

  private void writeVersions(StateStore store) {
    for (int count = 0; count < WRITES_PER_ROUND; count++) {
      if (random.nextInt(50) == 0) {
        SlotRange slots = createSlotRange(random);
        model.deleteSlots(slots);
        versions.add(model.openSnapshot());
        store.deleteSlots(slots);
      } else {
        // As in merged checkpoints, a run may change several times.
        var batch = new WriteBatch();
        random.ints(12, 0, RUN_COUNT).forEach(run -> changeRun(run, batch));
        versions.add(model.openSnapshot());
        store.write(batch);
      }
      completedVersion = versions.size() - 1;
    }
  }

  /** Applies a change of {@code run} to the model, and adds it to {@code batch}. */
  private void changeRun(int run, WriteBatch batch) {
    var change = new WriteBatch();
    byte[] key = encodeKey(run);
    boolean exists = model.get(Table.RUNS, key) != null;
    boolean isDeleted = random.nextInt(10) == 0;
    for (Table table : INDEX_TABLES) {
      if (isDeleted || !exists || random.nextBoolean()) {
        readRows(model, table).stream()
            .filter(row -> row.key().byteAt(row.key().size() - 1) == run)
            .forEach(row -> change.delete(table, row.key().toByteArray()));
        if (!isDeleted && (table == Table.LISTING || random.nextInt(3) == 0)) {
          change.put(table, createIndexKey(table, key), new byte[random.nextInt(2)]);
        }
      }
    }
    for (Table table : RECORD_TABLES) {
      byte[] value =
          new byte[random.nextInt(500) == 0 ? RecordEntry.MAX_STORED_BYTES : random.nextInt(900)];
      random.nextBytes(value);
      if (isDeleted) {
        change.delete(table, key);

      } else if (table == Table.RUNS || random.nextBoolean()) {
        change.put(table, key, value);
      }
    }
    model.write(change);
    change.getMutations().forEach(batch::add);
  }

  @SuppressWarnings("ReferenceEquality")
  private void verifyPointRead(StateStore store, Random source) {
    Table table = RECORD_TABLES.get(source.nextInt(RECORD_TABLES.size()));
    byte[] key = encodeKey(source.nextInt(RUN_COUNT));
    int firstVersion = completedVersion;
    byte[] value = source.nextBoolean() ? store.get(table, key) : store.getIfCached(table, key);
    if (value != StateStore.UNCACHED) {
      assertMatchesAVersion(
          wrapValue(value),
          listVersions(firstVersion),
          version -> wrapValue(version.get(table, key)));
    }
  }

  private void verifyCursor(StateStore store, Random source) {
    Table table = source.nextBoolean() ? Table.OVERFLOW : Table.TIMERS;
    int firstVersion = completedVersion;
    assertMatchesAVersion(
        readRows(store, table), listVersions(firstVersion), version -> readRows(version, table));
  }

  private void verifySnapshot(StateStore store, Random source) {
    SlotRange slots = createSlotRange(source);
    int firstVersion = completedVersion;
    try (StateStore.Snapshot snapshot = store.openSnapshot()) {
      List<KeyValueReader> candidates = listVersions(firstVersion);
      // These flushes would release the segments that the snapshot reads.
      for (int count = source.nextInt(3); count > 0; count--) {
        store.flush();
      }
      assertMatchesAVersion(readTables(snapshot), candidates, RecordLogConcurrencyTest::readTables);
      snapshot.restrictTo(List.of(slots));
      assertMatchesAVersion(
          scanRows(snapshot, slots), candidates, version -> scanRows(version, slots));
    }
  }

  private List<KeyValueReader> listVersions(int firstVersion) {
    return IntStream.range(firstVersion, versions.size()).mapToObj(versions::get).toList();
  }

  private static <T> void assertMatchesAVersion(
      T actual, List<KeyValueReader> candidates, Function<KeyValueReader, T> read) {
    assertThat(actual).isIn(candidates.stream().map(read).toList());
  }

  private static Optional<ByteBuffer> wrapValue(byte @Nullable [] value) {
    return Optional.ofNullable(value).map(ByteBuffer::wrap);
  }

  private static List<List<Row>> readTables(KeyValueReader reader) {
    return StoreKeys.SLOTTED_TABLES.stream().map(table -> readRows(reader, table)).toList();
  }

  private static List<Row> readRows(KeyValueReader reader, Table table) {
    List<Row> rows = new ArrayList<>();
    try (var cursor = reader.openCursor(table, Slots.encodeKeyPrefix(Slots.COUNT))) {
      for (boolean found = cursor.seek(new byte[0]); found; found = cursor.next()) {
        rows.add(createRow(table, cursor.getKey(), cursor.getValue()));
      }
    }
    return rows;
  }

  private static Set<Row> scanRows(KeyValueReader snapshot, SlotRange slots) {
    Set<Row> rows = new HashSet<>();
    RowScan scan = snapshot.scanRows(StoreKeys.SLOTTED_TABLES, slots);
    for (Mutation row = scan.readRow(); row != null; row = scan.readRow()) {
      assertThat(rows.add(createRow(row.table(), row.key(), requireNonNull(row.value())))).isTrue();
    }
    return rows;
  }

  private static Row createRow(Table table, byte[] key, byte[] value) {
    return new Row(table, ByteString.copyFrom(key), ByteString.copyFrom(value));
  }

  private static SlotRange createSlotRange(Random source) {
    int firstSlot = source.nextInt(SLOT_COUNT) * SLOT_STRIDE;
    return new SlotRange(firstSlot, firstSlot + SLOT_STRIDE);
  }

  private static byte[] encodeKey(int run) {
    ByteBuffer key = ByteBuffer.allocate(StoreKeys.SLOT_BYTES + 1);
    return key.putShort((short) (run % SLOT_COUNT * SLOT_STRIDE)).put((byte) run).array();
  }

  /** The key has an empty workflow, and one of a few times. */
  private byte[] createIndexKey(Table table, byte[] runKey) {
    byte[] prefix = new byte[Short.BYTES + (table == Table.LISTING ? 1 : 0)];
    return ByteBuffer.allocate(runKey.length + prefix.length + Long.BYTES)
        .put(runKey, 0, StoreKeys.SLOT_BYTES)
        .put(prefix)
        .putLong(random.nextInt(3))
        .put(runKey[StoreKeys.SLOT_BYTES])
        .array();
  }
}
