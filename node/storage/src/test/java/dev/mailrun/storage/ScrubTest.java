package dev.mailrun.storage;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import dev.mailrun.engine.store.Table;
import dev.mailrun.engine.store.WriteBatch;
import dev.mailrun.storage.recordlog.RecordLogStore;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Scrubs the real files of the record log and RocksDB. */
class ScrubTest {
  private final SplittableRandom random = new SplittableRandom(1);
  private final String keyMarker = drawText(16);
  private final String blobMarker = drawText(16);
  private final String recordMarker = drawText(16);
  private final String keptMarker = drawText(16);

  @TempDir private Path directory;

  @Test
  void removesDeletedKeysAndValuesFromEveryFileOnceNoSnapshotHasThem() throws IOException {
    try (var store = RecordLogStore.openOnRocksDb(directory, StoreSettings.DEFAULT)) {
      var batch = new WriteBatch();
      batch.put(Table.LABELS, encodeKey(keyMarker), new byte[0]);
      // Only a value that exceeds a record of the log reaches a blob file.
      batch.put(Table.PAYLOADS, encodeKey("erased"), createValue(blobMarker, 600_000));
      batch.put(Table.PAYLOADS, encodeKey("kept"), createValue(keptMarker, 600_000));
      batch.put(Table.RUNS, encodeKey("erased"), createValue(recordMarker, 100));
      batch.put(Table.RUNS, encodeKey("kept"), createValue(keptMarker, 100));
      store.write(batch);
      store.beginScrub();
      finishScrub(store);
      assertThat(findFiles(keyMarker))
          .anyMatch(name -> name.endsWith(".sst"))
          .anyMatch(name -> name.startsWith("MANIFEST"));
      assertThat(findFiles(blobMarker)).anyMatch(name -> name.endsWith(".blob"));
      assertThat(findFiles(recordMarker)).anyMatch(name -> name.endsWith(".segment"));

      try (StateStore.Snapshot snapshot = store.openSnapshot()) {
        var deletions = new WriteBatch();
        deletions.delete(Table.LABELS, encodeKey(keyMarker));
        deletions.delete(Table.PAYLOADS, encodeKey("erased"));
        deletions.put(Table.RUNS, encodeKey("erased"), createValue("", 10));
        store.write(deletions);
        store.beginScrub();
        IntStream.range(0, 5).forEach(_ -> store.flush());
        assertThat(store.isScrubbing()).isTrue();
        assertThat(new String(snapshot.get(Table.RUNS, encodeKey("erased")), ISO_8859_1))
            .contains(recordMarker);
      }
      finishScrub(store);

      for (String marker : List.of(keyMarker, blobMarker, recordMarker)) {
        assertThat(findFiles(marker)).isEmpty();
      }
    }
    try (var store = RecordLogStore.openOnRocksDb(directory, StoreSettings.DEFAULT)) {
      for (Table table : List.of(Table.RUNS, Table.PAYLOADS)) {
        assertThat(new String(store.get(table, encodeKey("kept")), ISO_8859_1))
            .contains(keptMarker);
      }
    }
  }

  private static void finishScrub(StateStore store) {
    for (int count = 0; store.isScrubbing(); count++) {
      assertThat(count).isLessThan(10_000);
      store.flush();
      LockSupport.parkNanos(TimeUnit.MILLISECONDS.toNanos(10));
    }
  }

  private String drawText(int length) {
    return random
        .ints(length, 'a', 'z')
        .collect(StringBuilder::new, StringBuilder::appendCodePoint, StringBuilder::append)
        .toString();
  }

  private static byte[] encodeKey(String text) {
    return ("\0\1" + text).getBytes(ISO_8859_1);
  }

  private byte[] createValue(String marker, int paddingBytes) {
    return ("\b" + marker + drawText(paddingBytes)).getBytes(ISO_8859_1);
  }

  private List<String> findFiles(String marker) throws IOException {
    List<String> names = new ArrayList<>();
    try (Stream<Path> files = Files.walk(directory)) {
      for (Path file : files.filter(Files::isRegularFile).toList()) {
        if (Files.readString(file, ISO_8859_1).contains(marker)) {
          names.add(file.getFileName().toString());
        }
      }
    }
    return names;
  }
}
