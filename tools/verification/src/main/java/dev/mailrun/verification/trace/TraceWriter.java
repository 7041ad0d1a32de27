package dev.mailrun.verification.trace;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.invoke.VarHandle;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Appends records to memory-mapped, sparse files. A record is in the page cache when {@link
 * #append} returns, so it survives SIGKILL without a system call. Its length is written last, so a
 * kill leaves no partial record. Thread-safe.
 */
public final class TraceWriter {
  private final List<Shard> shards;

  /** Creates a new subdirectory of {@code traceDirectory} whose name starts with {@code role}. */
  public TraceWriter(Path traceDirectory, String role) throws IOException {
    Path directory = Files.createTempDirectory(Files.createDirectories(traceDirectory), role + "-");
    shards =
        IntStream.range(0, TraceFiles.SHARD_COUNT)
            .mapToObj(shard -> new Shard(TraceFiles.getFile(directory, shard)))
            .toList();
  }

  /** Stamps {@code record} with the current time, unless it has a time, and appends it. */
  public void append(TraceRecord.Builder record) {
    if (record.getTimeMicros() == 0) {
      record.setTimeMicros(TrueTime.getMicros());
    }
    shards.get(TraceFiles.getShard(record.getRunId())).append(record.build().toByteArray());
  }

  private static final class Shard {
    private final Path file;
    private ByteBuffer block = ByteBuffer.allocate(0);
    private long nextBlockOffset;

    Shard(Path file) {
      this.file = file;
    }

    synchronized void append(byte[] record) {
      if (block.remaining() < Integer.BYTES + record.length) {
        mapNextBlock();
      }
      int lengthOffset = block.position();
      block.position(lengthOffset + Integer.BYTES).put(record);
      VarHandle.storeStoreFence();
      block.putInt(lengthOffset, record.length);
    }

    private void mapNextBlock() {
      try (FileChannel channel = FileChannel.open(file, CREATE, READ, WRITE)) {
        block =
            channel.map(FileChannel.MapMode.READ_WRITE, nextBlockOffset, TraceFiles.BLOCK_BYTES);
        nextBlockOffset += TraceFiles.BLOCK_BYTES;
      } catch (IOException e) {
        throw new UncheckedIOException("Cannot extend " + file, e);
      }
    }
  }
}
