package dev.mailrun.migration.store;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.mailrun.engine.store.KeyValueReader;
import dev.mailrun.engine.store.Table;
import dev.mailrun.engine.store.WriteBatch;
import dev.mailrun.storage.MemoryStateStore;
import dev.mailrun.storage.StateStore;
import dev.mailrun.storage.disk.CorruptionException;
import dev.mailrun.storage.disk.Disk;
import dev.mailrun.storage.disk.MemoryDisk;
import dev.mailrun.storage.recordlog.RecordLogSettings;
import dev.mailrun.storage.recordlog.RecordLogStore;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HexFormat;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * The fixture has the files and rows that the store of 0.2.0 wrote for random puts and deletions,
 * and the runs that it then held. It crashed between the two writes of {@code deleteSlots}.
 */
class LegacyRecordLogTest {
  private static final Path FIXTURE = Path.of("src/test/resources/legacy-record-log.txt");
  private static final HexFormat HEX = HexFormat.of();

  private final Random random = new Random(1);
  private final Map<String, String> expectedRuns = new TreeMap<>();
  private MemoryDisk disk;
  private MemoryStateStore ordered;

  @ParameterizedTest
  @ValueSource(ints = {1, 30, Integer.MAX_VALUE})
  void migrationLeavesEveryRunInTheOrderedStore(int maxEntriesPerPass) throws IOException {
    loadFixture();
    assertThat(readRows(ordered, Table.RUNS)).isNotEqualTo(expectedRuns);

    LegacyRecordLog.migrateRecords(ordered, disk, maxEntriesPerPass);

    assertThat(readRows(ordered.copyFlushed(), Table.RUNS)).isEqualTo(expectedRuns);
    assertThat(readRows(ordered.copyFlushed(), Table.REPLICAS)).isEmpty();
  }

  @Test
  void crashAtAnyOperationOfTheMigrationLosesNoRun() throws IOException {
    int crashCount = 0;
    for (int operationCount = 0; operationCount < 200; operationCount++) {
      loadFixture();
      disk.failAfter(operationCount);
      try {
        openStore();
      } catch (UncheckedIOException injected) {
        crashCount++;
      }
      disk.losePower(random);
      ordered = ordered.copyAfterCrash(random);

      assertThat(readRows(openStore(), Table.RUNS)).isEqualTo(expectedRuns);
      assertThat(disk.list(RecordLogStore.DIRECTORY)).isEmpty();
    }
    assertThat(crashCount).isBetween(10, 199);
  }

  @Test
  void damagedFileIsReportedAndKept() throws IOException {
    loadFixture();
    String path = RecordLogStore.DIRECTORY + "/8.summary";
    try (Disk.OpenFile file = disk.open(path)) {
      file.write(20, ByteBuffer.wrap(new byte[] {1, 2, 3}));
    }

    assertThatThrownBy(this::openStore).isInstanceOf(CorruptionException.class);
    assertThat(disk.exists(path)).isTrue();
  }

  private StateStore openStore() {
    var settings = new RecordLogSettings(2048, Integer.MAX_VALUE, Long.MAX_VALUE, 512);
    LegacyRecordLog.migrateRecords(ordered, disk);
    return new RecordLogStore(ordered, disk, settings, random);
  }

  private void loadFixture() throws IOException {
    disk = new MemoryDisk();
    ordered = new MemoryStateStore();
    disk.createDirectory(RecordLogStore.DIRECTORY);
    var rows = new WriteBatch();
    for (String line : Files.readAllLines(FIXTURE)) {
      String[] fields = line.split(" ", -1);
      switch (fields[0]) {
        case "file" -> writeFile(fields[1], HEX.parseHex(fields[2]));
        case "stored" ->
            rows.put(Table.valueOf(fields[1]), HEX.parseHex(fields[2]), HEX.parseHex(fields[3]));
        default -> expectedRuns.put(fields[2], fields[3]);
      }
    }
    disk.syncDirectory(RecordLogStore.DIRECTORY);
    ordered.write(rows);
    ordered.flush();
  }

  private void writeFile(String path, byte[] contents) {
    try (Disk.OpenFile file = disk.open(path)) {
      file.write(0, ByteBuffer.wrap(contents));
      file.sync();
    }
  }

  private static Map<String, String> readRows(KeyValueReader store, Table table) {
    Map<String, String> rows = new TreeMap<>();
    try (var cursor = store.openCursor(table, HEX.parseHex("ffffffffff"))) {
      for (boolean hasKey = cursor.seek(new byte[0]); hasKey; hasKey = cursor.next()) {
        rows.put(HEX.formatHex(cursor.getKey()), HEX.formatHex(cursor.getValue()));
      }
    }
    return rows;
  }
}
