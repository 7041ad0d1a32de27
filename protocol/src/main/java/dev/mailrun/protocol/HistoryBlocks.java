package dev.mailrun.protocol;

import com.google.protobuf.ByteString;
import com.google.protobuf.CodedInputStream;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.UnsafeByteOperations;
import java.util.List;
import net.jpountz.lz4.LZ4Compressor;
import net.jpountz.lz4.LZ4Exception;
import net.jpountz.lz4.LZ4Factory;

/** Encodes and decodes {@link HistoryBlock}s, and measures the pages that contain them. */
public final class HistoryBlocks {
  /** The other instances need a native library or {@code sun.misc.Unsafe} in every worker. */
  private static final LZ4Factory LZ4 = LZ4Factory.safeInstance();

  private HistoryBlocks() {}

  public static HistoryBlock encodeBlock(List<HistoryEntry> entries) {
    byte[] content = HistoryBlockContent.newBuilder().addAllEntries(entries).build().toByteArray();
    LZ4Compressor compressor = LZ4.fastCompressor();
    byte[] compressed = new byte[compressor.maxCompressedLength(content.length)];
    int compressedBytes = compressor.compress(content, compressed);
    return HistoryBlock.newBuilder()
        .setEntryCount(entries.size())
        .setContentBytes(content.length)
        .setLz4Content(ByteString.copyFrom(compressed, 0, compressedBytes))
        .build();
  }

  /**
   * Returns the entries of {@code block}.
   *
   * @throws IllegalStateException if the block is corrupt, or has an unknown encoding
   */
  public static List<HistoryEntry> decodeBlock(HistoryBlock block) {
    if (!block.hasLz4Content()) {
      throw new IllegalStateException("A history block has an encoding that this release lacks");
    }
    byte[] content = new byte[block.getContentBytes()];
    try {
      LZ4.safeDecompressor().decompress(block.getLz4Content().toByteArray(), content);
      CodedInputStream input = UnsafeByteOperations.unsafeWrap(content).newCodedInput();
      input.enableAliasing(true);
      return HistoryBlockContent.parser().parseFrom(input).getEntriesList();
    } catch (InvalidProtocolBufferException | LZ4Exception e) {
      throw new IllegalStateException(
          "A history block of " + block.getEntryCount() + " entries is corrupt", e);
    }
  }

  /**
   * Returns {@code page} with each block replaced by its entries. A block is decoded by the thread
   * that first reads one of them.
   */
  public static List<HistoryEntry> expand(List<HistoryEntry> page) {
    for (int index = 0; index < page.size(); index++) {
      if (page.get(index).hasBlock()) {
        return new ExpandedHistoryPage(page);
      }
    }
    return page;
  }

  /** Replaces the blocks of {@code task} by their entries. */
  public static Task.Builder expandTask(Task.Builder task) {
    List<HistoryEntry> entries = List.copyOf(expand(task.getHistoryList()));
    return task.clearHistory().addAllHistory(entries);
  }

  /** Returns the size of {@code task} after decompression, which is what it costs in credit. */
  public static int computeExpandedSize(Task task) {
    int sizeBytes = task.getSerializedSize();
    for (int index = 0; index < task.getHistoryCount(); index++) {
      HistoryBlock block = task.getHistory(index).getBlock();
      sizeBytes += Math.max(block.getContentBytes() - block.getLz4Content().size(), 0);
    }
    return sizeBytes;
  }

  /** Returns the number of history positions that an element of a page stands for. */
  public static int countPositions(HistoryEntry element) {
    return element.hasBlock() ? element.getBlock().getEntryCount() : 1;
  }
}
