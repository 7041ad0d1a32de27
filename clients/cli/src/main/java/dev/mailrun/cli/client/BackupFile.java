package dev.mailrun.cli.client;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.mailrun.engine.format.RunRecord;
import dev.mailrun.engine.item.RecordCodec;
import dev.mailrun.engine.restore.RunRowReader;
import dev.mailrun.protocol.BackupChunk;
import java.io.BufferedInputStream;
import java.io.BufferedOutputStream;
import java.io.Closeable;
import java.io.EOFException;
import java.io.IOException;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.HexFormat;
import java.util.function.Predicate;
import java.util.zip.Deflater;
import java.util.zip.ZipEntry;
import java.util.zip.ZipException;
import java.util.zip.ZipInputStream;
import java.util.zip.ZipOutputStream;
import org.jspecify.annotations.Nullable;

/**
 * The backup format: a ZIP archive with the entry {@code format}, the serialized chunks, and last
 * the manifest. ZIP checksums each entry, and the manifest has the SHA-256 of all chunks, so a file
 * that lacks any part is refused.
 */
final class BackupFile {
  private static final String FORMAT_ENTRY = "format";
  private static final String FORMAT = "mailrun-backup 1\n";
  private static final String MANIFEST_ENTRY = "manifest.json";

  private BackupFile() {}

  /** Reads the whole file, and returns its manifest. */
  static JsonNode verifyFile(Path file) throws IOException {
    try (var reader = new Reader(file)) {
      while (reader.readChunk() != null) {
        // Reading verifies the checksums.
      }
      return reader.manifest;
    }
  }

  /** Returns whether the record of any run matches {@code predicate}. */
  static boolean containsRecord(Path file, Predicate<RunRecord.Builder> predicate)
      throws IOException {
    try (var reader = new Reader(file)) {
      for (byte[] chunk = reader.readChunk(); chunk != null; chunk = reader.readChunk()) {
        if (BackupChunk.parseFrom(chunk).getRowsList().stream()
            .filter(row -> row.getItemKind() == 0)
            .map(row -> RecordCodec.decodeRecord(row.getValue().toByteArray()))
            .anyMatch(predicate)) {
          return true;
        }
      }
      return false;
    }
  }

  private static MessageDigest createDigest() {
    try {
      return MessageDigest.getInstance("SHA-256");
    } catch (NoSuchAlgorithmException e) {
      throw new IllegalStateException("Every JDK provides SHA-256", e);
    }
  }

  /** Writes a temporary file, which only its owner can read. It is thread-safe. */
  static final class Writer implements Closeable {
    private final Path file;
    private final Path temporaryFile;
    private final FileChannel channel;
    private final ZipOutputStream archive;
    private final MessageDigest digest = createDigest();
    private long chunkCount;
    private long runCount;

    Writer(Path file) throws IOException {
      this.file = file.toAbsolutePath();
      temporaryFile =
          Files.createTempFile(this.file.getParent(), file.getFileName() + ".", ".partial");
      temporaryFile.toFile().deleteOnExit();
      channel = FileChannel.open(temporaryFile, StandardOpenOption.WRITE);
      archive = new ZipOutputStream(new BufferedOutputStream(Channels.newOutputStream(channel)));
      archive.setLevel(Deflater.BEST_SPEED);
      writeEntry(FORMAT_ENTRY, FORMAT.getBytes(UTF_8));
    }

    void writeChunk(byte[] chunk) throws IOException {
      long recordCount = RunRowReader.countRuns(BackupChunk.parseFrom(chunk).getRowsList());
      synchronized (this) {
        writeEntry("chunks/" + chunkCount++, chunk);
        digest.update(chunk);
        runCount += recordCount;
      }
    }

    /** Completes {@code manifest}, and gives the file its name once it is durable. */
    synchronized void finish(ObjectNode manifest) throws IOException {
      manifest
          .put("runCount", runCount)
          .put("chunkCount", chunkCount)
          .put("sha256", HexFormat.of().formatHex(digest.digest()));
      writeEntry(MANIFEST_ENTRY, ApiClient.formatJson(manifest).getBytes(UTF_8));
      archive.finish();
      archive.flush();
      channel.force(true);
      Files.move(temporaryFile, file);
      try (FileChannel directory = FileChannel.open(file.getParent())) {
        directory.force(true);
      }
    }

    private void writeEntry(String name, byte[] content) throws IOException {
      archive.putNextEntry(new ZipEntry(name));
      archive.write(content);
      archive.closeEntry();
    }

    @Override
    public synchronized void close() throws IOException {
      try (channel) {
        Files.deleteIfExists(temporaryFile);
      }
    }
  }

  /** Reads the chunks in order. It is thread-safe. */
  static final class Reader implements Closeable {
    private final Path file;
    private final ZipInputStream archive;
    private final MessageDigest digest = createDigest();
    private JsonNode manifest = ApiClient.createObject();
    private boolean formatChecked;

    Reader(Path file) throws IOException {
      this.file = file;
      archive = new ZipInputStream(new BufferedInputStream(Files.newInputStream(file)));
    }

    /** Returns the next serialized chunk, or null once the manifest has confirmed all of them. */
    synchronized byte @Nullable [] readChunk() throws IOException {
      try {
        checkFormat();
        return manifest.isEmpty() ? readEntry() : null;
      } catch (ZipException | EOFException | IllegalArgumentException e) {
        throw new IOException(file + " is incomplete or corrupt: " + e.getMessage(), e);
      }
    }

    private void checkFormat() throws IOException {
      if (formatChecked) {
        return;
      }
      ZipEntry entry = archive.getNextEntry();
      if (entry == null || !entry.getName().equals(FORMAT_ENTRY)) {
        throw new IOException(file + " is not a Mailrun backup");
      }
      String format = new String(archive.readNBytes(2 * FORMAT.length()), UTF_8);
      if (!format.equals(FORMAT)) {
        throw new IOException(
            "%s has the format '%s'; expected '%s'"
                .formatted(file, format.strip(), FORMAT.strip()));
      }
      formatChecked = true;
    }

    private byte @Nullable [] readEntry() throws IOException {
      ZipEntry entry = archive.getNextEntry();
      if (entry == null) {
        throw new EOFException("it has no manifest");
      }
      byte[] content = archive.readNBytes(RunRowReader.MAX_CHUNK_BYTES + 1);
      if (content.length > RunRowReader.MAX_CHUNK_BYTES) {
        throw new ZipException("entry " + entry.getName() + " exceeds the size of a chunk");
      }
      if (!entry.getName().equals(MANIFEST_ENTRY)) {
        digest.update(content);
        return content;
      }
      JsonNode parsed = ApiClient.parseJson(content);
      if (!HexFormat.of().formatHex(digest.digest()).equals(parsed.path("sha256").asText())) {
        throw new ZipException("the chunks do not match the SHA-256 in the manifest");
      }
      manifest = parsed;
      return null;
    }

    @Override
    public void close() throws IOException {
      archive.close();
    }
  }
}
