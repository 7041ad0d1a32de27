package dev.mailrun.storage.rocksdb;

import static org.assertj.core.api.Assertions.assertThat;

import dev.mailrun.storage.StoreSettings;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.rocksdb.ColumnFamilyHandle;
import org.rocksdb.RocksDB;

class RangeCompactorTest {
  private static final int ROW_COUNT = 40_000;

  /** More than RocksDB reads the statistics of for one flush. */
  private static final int DELETION_FILE_COUNT = 70;

  @TempDir Path directory;

  @ParameterizedTest
  @CsvSource({"20, 71", "200, 0"})
  void judgesTheDeletionsOfAReopenedFamilyByAllItsFiles(
      int deletionsPerFile, int expectedLevel0FileCount) throws Exception {
    try (var options = new RocksOptions(StoreSettings.DEFAULT.withMaxOpenFiles(1_000))) {
      options.families.forEach(
          family ->
              family.getOptions().setDisableAutoCompactions(true).setTargetFileSizeBase(64 << 10));
      try (RocksDB database = openDatabase(options, new ArrayList<>())) {
        writeRows(database, options, deletionsPerFile);
      }
      List<ColumnFamilyHandle> families = new ArrayList<>();
      try (RocksDB database = openDatabase(options, families)) {
        database.delete(options.write, encodeKey(ROW_COUNT - 1));
        database.flush(options.flush);
        var compactor = new RangeCompactor(database, options, () -> Long.MAX_VALUE, () -> {});
        compactor.compactDeletions(families.getFirst(), false);
        compactor.stop();
        assertThat(database.getLiveFilesMetaData())
            .filteredOn(file -> file.level() == 0)
            .hasSize(expectedLevel0FileCount);
      }
    }
  }

  private RocksDB openDatabase(RocksOptions options, List<ColumnFamilyHandle> families)
      throws Exception {
    return RocksDB.open(options.database, directory.toString(), options.families, families);
  }

  private static void writeRows(RocksDB database, RocksOptions options, int deletionsPerFile)
      throws Exception {
    var random = new SplittableRandom(1);
    var value = new byte[256];
    for (int index = 0; index < ROW_COUNT; index++) {
      random.nextBytes(value);
      database.put(options.write, encodeKey(index), value);
    }
    database.compactRange();
    for (int index = 0; index < DELETION_FILE_COUNT * deletionsPerFile; index++) {
      database.delete(options.write, encodeKey(index));
      if ((index + 1) % deletionsPerFile == 0) {
        database.flush(options.flush);
      }
    }
  }

  private static byte[] encodeKey(int index) {
    return ByteBuffer.allocate(Integer.BYTES).putInt(index).array();
  }
}
