package dev.mailrun.server.partition;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import dev.mailrun.protocol.CommandBatch;
import dev.mailrun.protocol.Lz4;

/**
 * Compresses a log entry as a whole, which finds the repetitions between its commands. Only a
 * replica that executes an entry of another leadership decompresses it. See
 * journal/long-run-cost.md.
 */
public final class EntryCompression {
  private static final int MIN_ENTRY_BYTES = 2048;

  /** Replication limits the stored bytes of announced entries, so this bounds their heap. */
  private static final int MAX_RATIO = 8;

  private EntryCompression() {}

  /** Returns the data of an entry of state machine version 3 for a serialized {@code batch}. */
  static ByteString compressEntry(byte[] batch) {
    if (batch.length < MIN_ENTRY_BYTES) {
      return UnsafeByteOperations.unsafeWrap(batch);
    }
    ByteString compressed = Lz4.getFastest().compress(batch);
    byte[] padding = new byte[Math.max(batch.length / MAX_RATIO - compressed.size(), 0)];
    return CommandBatch.newBuilder()
        .setLz4Batch(compressed)
        .setBatchBytes(batch.length)
        .setPadding(UnsafeByteOperations.unsafeWrap(padding))
        .build()
        .toByteString();
  }

  public static CommandBatch parseEntry(ByteString data) {
    CommandBatch batch = EncodedCommands.parseMessage(CommandBatch.parser(), data);
    return batch.getBatchBytes() == 0
        ? batch
        : parseEntry(Lz4.getFastest().decompress(batch.getLz4Batch(), batch.getBatchBytes()));
  }
}
