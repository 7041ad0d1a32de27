package dev.mailrun.verification.trace;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.Stream;

/**
 * The layout of a trace directory. Each process owns one subdirectory with one file per shard, and
 * all records of a run are in one shard, so the checker needs only a few shards in memory.
 *
 * <p>A file is a series of blocks. A block holds length-prefixed records, and then zeros. The
 * format version is part of the file name.
 */
public final class TraceFiles {
  public static final int SHARD_COUNT = 64;
  static final int BLOCK_BYTES = 16 << 20;

  private TraceFiles() {}

  public static int getShard(String runId) {
    return Math.floorMod(runId.hashCode(), SHARD_COUNT);
  }

  /** Passes the records that any process wrote to {@code shard} to {@code consumer}. */
  public static void readShard(Path traceDirectory, int shard, Consumer<TraceRecord> consumer)
      throws IOException {
    List<Path> files;
    try (Stream<Path> processes = Files.list(traceDirectory)) {
      files = processes.map(process -> getFile(process, shard)).filter(Files::exists).toList();
    }
    for (Path file : files) {
      try (FileChannel channel = FileChannel.open(file)) {
        for (long offset = 0; offset + BLOCK_BYTES <= channel.size(); offset += BLOCK_BYTES) {
          readBlock(channel.map(FileChannel.MapMode.READ_ONLY, offset, BLOCK_BYTES), consumer);
        }
      }
    }
  }

  static Path getFile(Path processDirectory, int shard) {
    return processDirectory.resolve("shard-" + shard + ".trace-v1");
  }

  private static void readBlock(ByteBuffer block, Consumer<TraceRecord> consumer)
      throws IOException {
    while (block.remaining() >= Integer.BYTES) {
      int length = block.getInt();
      if (length == 0) {
        return;
      }
      byte[] bytes = new byte[length];
      block.get(bytes);
      consumer.accept(TraceRecord.parseFrom(bytes));
    }
  }
}
