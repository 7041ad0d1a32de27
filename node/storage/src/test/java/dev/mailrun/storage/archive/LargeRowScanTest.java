package dev.mailrun.storage.archive;

import static org.assertj.core.api.Assertions.assertThat;

import dev.mailrun.engine.store.ArchiveRows;
import dev.mailrun.engine.store.Table;
import dev.mailrun.storage.ChildProcess;
import dev.mailrun.storage.StoreKeys;
import dev.mailrun.storage.disk.FileSystemDisk;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Scans and merges files whose blocks together take several times the heap. */
class LargeRowScanTest {
  private static final int FILE_COUNT = 100;
  private static final int VALUE_BYTES = 1_500_000;

  @Test
  void scansAndWaitingMergesOfManyFilesFitInASmallHeap(@TempDir Path directory) throws IOException {
    try (var child = ChildProcess.start(LargeRowScanTest.class, directory, "-Xmx48m")) {
      assertThat(child.process().onExit().join().exitValue()).isZero();
    }
  }

  public static void main(String[] arguments) {
    var disk = new FileSystemDisk(Path.of(arguments[0]));
    List<LiveFile> files = new ArrayList<>();
    for (int index = 0; index < FILE_COUNT; index++) {
      ArchiveFileWriter writer = createWriter(disk, index);
      writer.addRow(
          StoreKeys.encodeKey(Table.ARCHIVED_HISTORIES, createKey(index)), createValue(index));
      files.add(new LiveFile(writer.finishFile(), index, new BitSet()));
    }
    var set = FileSet.createForFiles(files, Horizons.NONE);

    List<Merge> merges = new ArrayList<>();
    for (int index = 0; index < FILE_COUNT; index += 2) {
      merges.add(
          new Merge(set, files.subList(index, index + 2), createWriter(disk, FILE_COUNT + index)));
    }
    MergingCursor rows = set.openCursor(ArchiveKeys.END, /* keepsTombstones= */ true);
    int rowCount = 0;
    for (boolean found = rows.seek(new byte[1]); found; found = rows.next()) {
      assertThat(Arrays.equals(rows.getValue(), createValue(rowCount++))).isTrue();
    }
    assertThat(rowCount).isEqualTo(FILE_COUNT);
    var scan = new GarbageScan(new ArchiveVersion(1, set.withFiles(List.of()), set));
    scan.scanRows(Long.MAX_VALUE);
    assertThat(scan.files).hasSize(FILE_COUNT).allMatch(file -> file.garbageRows.isEmpty());
    assertThat(merges.getLast().copyRows(Long.MAX_VALUE)).isGreaterThan(2L * VALUE_BYTES);
    ChildProcess.signalReady();
  }

  private static ArchiveFileWriter createWriter(FileSystemDisk disk, long fileId) {
    return new ArchiveFileWriter(
        disk, FileKind.HISTORIES, fileId, 2, ArchiveSettings.DEFAULT.blockBytes(), false);
  }

  private static byte[] createKey(int index) {
    return new byte[] {0, (byte) index, 'r'};
  }

  private static byte[] createValue(int index) {
    var body = new byte[VALUE_BYTES];
    Arrays.fill(body, (byte) index);
    return ArchiveRows.encodeValue(1, body);
  }
}
