package dev.mailrun.cli.client;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import com.google.protobuf.ByteString;
import dev.mailrun.engine.format.KeyRecord;
import dev.mailrun.engine.format.RunRecord;
import dev.mailrun.engine.item.RecordCodec;
import dev.mailrun.protocol.BackupChunk;
import dev.mailrun.protocol.RunRow;
import java.io.IOException;
import java.net.URI;
import java.nio.file.FileSystem;
import java.nio.file.FileSystems;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class BackupFileTest {
  /** The signature of a central directory header, which follows the last entry. */
  private static final String CENTRAL_DIRECTORY_SIGNATURE = "PK\1\2";

  private static final List<byte[]> CHUNKS = List.of(createChunk("first"), createChunk("second"));

  @TempDir Path directory;
  private Path file;

  @BeforeEach
  void writeFile() throws IOException {
    file = directory.resolve("backup.zip");
    try (var writer = new BackupFile.Writer(file)) {
      for (byte[] chunk : CHUNKS) {
        writer.writeChunk(chunk);
      }
      writer.finish(ApiClient.createObject().put("backupId", "b1"));
    }
  }

  @Test
  void completeFileYieldsItsChunksAndIsPrivate() throws IOException {
    assertThat(readChunks()).containsExactlyElementsOf(CHUNKS);
    assertThat(BackupFile.verifyFile(file).path("runCount").asInt()).isEqualTo(2);
    assertThat(PosixFilePermissions.toString(Files.getPosixFilePermissions(file)))
        .isEqualTo("rw-------");
  }

  @Test
  void unfinishedBackupLeavesNoFile() throws IOException {
    try (var writer = new BackupFile.Writer(directory.resolve("other.zip"))) {
      writer.writeChunk(CHUNKS.getFirst());
    }
    try (var files = Files.list(directory)) {
      assertThat(files).containsExactly(file);
    }
  }

  @Test
  void everyTruncationOfTheEntriesIsRefused() throws IOException {
    byte[] content = Files.readAllBytes(file);
    int entriesEnd = new String(content, ISO_8859_1).indexOf(CENTRAL_DIRECTORY_SIGNATURE);
    assertThat(entriesEnd).isPositive();
    for (int length = 0; length < entriesEnd; length++) {
      Files.write(file, Arrays.copyOf(content, length));
      assertThatIOException().as("length %d", length).isThrownBy(this::readChunks);
    }
  }

  @Test
  void noChangedByteAltersTheRestoredData() throws IOException {
    byte[] content = Files.readAllBytes(file);
    var manifest = BackupFile.verifyFile(file);
    int refusalCount = 0;
    for (int index = 0; index < content.length; index++) {
      byte[] changed = content.clone();
      changed[index] ^= 0x10;
      Files.write(file, changed);
      try {
        assertThat(readChunks()).containsExactlyElementsOf(CHUNKS);
        assertThat((Object) BackupFile.verifyFile(file)).isEqualTo(manifest);
      } catch (IOException e) {
        refusalCount++;
      }
    }
    assertThat(refusalCount).isPositive();
  }

  @Test
  void archiveWithoutOneChunkIsRefused() throws IOException {
    try (FileSystem archive = openArchive()) {
      Files.delete(archive.getPath("chunks/0"));
    }
    assertThatIOException().isThrownBy(this::readChunks).withMessageContaining("SHA-256");
  }

  @Test
  void laterFormatVersionIsRefused() throws IOException {
    try (FileSystem archive = openArchive()) {
      Files.writeString(archive.getPath("format"), "mailrun-backup 2\n", UTF_8);
    }
    assertThatIOException()
        .isThrownBy(this::readChunks)
        .withMessageContaining("'mailrun-backup 2'; expected 'mailrun-backup 1'");
  }

  private FileSystem openArchive() throws IOException {
    return FileSystems.newFileSystem(URI.create("jar:" + file.toUri()), Map.of());
  }

  private List<byte[]> readChunks() throws IOException {
    var chunks = new ArrayList<byte[]>();
    try (var reader = new BackupFile.Reader(file)) {
      for (byte[] chunk = reader.readChunk(); chunk != null; chunk = reader.readChunk()) {
        chunks.add(chunk);
      }
    }
    return chunks;
  }

  private static RunRow.Builder createRow(String runId, RunRecord.Builder record) {
    return RunRow.newBuilder()
        .setRunId(runId)
        .setValue(
            ByteString.copyFrom(
                RecordCodec.encodeRecord(record.setFormatVersion(RecordCodec.INITIAL_FORMAT))));
  }

  private static byte[] createChunk(String runId) {
    return BackupChunk.newBuilder()
        .addRows(createRow(runId, RunRecord.newBuilder()))
        .addRows(
            createRow(
                "key-of-" + runId,
                RunRecord.newBuilder().setKeyRecord(KeyRecord.getDefaultInstance())))
        .addRows(RunRow.newBuilder().setRunId(runId).setItemKind(1))
        .build()
        .toByteArray();
  }
}
