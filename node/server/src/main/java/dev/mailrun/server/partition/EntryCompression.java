package dev.mailrun.server.partition;

import com.google.protobuf.ByteString;
import com.google.protobuf.CodedOutputStream;
import com.google.protobuf.UnsafeByteOperations;
import dev.mailrun.protocol.CommandBatch;
import dev.mailrun.protocol.Lz4;
import dev.mailrun.replication.log.Records;
import java.io.IOException;
import java.io.UncheckedIOException;

/**
 * Compresses a log entry as a whole, which finds the repetitions between its commands. Only a
 * replica that executes an entry of another leadership decompresses it. See
 * journal/long-run-cost.md.
 */
public final class EntryCompression {
  private static final int MIN_ENTRY_BYTES = 2048;

  /** Replication limits the stored bytes of announced entries, so this bounds their heap. */
  private static final int MAX_RATIO = 8;

  private static final int BUFFER_BYTES = 256 << 10;
  private static final ThreadLocal<byte[]> BUFFERS =
      ThreadLocal.withInitial(() -> new byte[BUFFER_BYTES]);

  private EntryCompression() {}

  /** Returns the data of an entry of state machine version 3. */
  static ByteString compressEntry(CommandBatch batch) {
    int batchBytes = batch.getSerializedSize();
    if (batchBytes < MIN_ENTRY_BYTES) {
      return batch.toByteString();
    }
    byte[] buffer = batchBytes <= BUFFER_BYTES ? BUFFERS.get() : new byte[batchBytes];
    try {
      batch.writeTo(CodedOutputStream.newInstance(buffer, 0, batchBytes));
    } catch (IOException e) {
      throw new UncheckedIOException("A batch exceeds its computed size of " + batchBytes, e);
    }
    ByteString compressed =
        Lz4.getFastest().compress(UnsafeByteOperations.unsafeWrap(buffer, 0, batchBytes));
    byte[] padding = new byte[Math.max(batchBytes / MAX_RATIO - compressed.size(), 0)];
    return CommandBatch.newBuilder()
        .setLz4Batch(compressed)
        .setBatchBytes(batchBytes)
        .setPadding(UnsafeByteOperations.unsafeWrap(padding))
        .build()
        .toByteString();
  }

  public static CommandBatch parseEntry(ByteString data) {
    CommandBatch batch = Records.parseWithoutCopying(CommandBatch.parser(), data);
    return batch.getBatchBytes() == 0
        ? batch
        : parseEntry(Lz4.getFastest().decompress(batch.getLz4Batch(), batch.getBatchBytes()));
  }
}
