package dev.mailrun.protocol;

import com.google.protobuf.ByteString;
import com.google.protobuf.CodedInputStream;
import com.google.protobuf.InvalidProtocolBufferException;
import java.util.ArrayList;
import java.util.List;

/** Encodes and decodes {@link HistoryBlock}s, and measures the pages that contain them. */
public final class HistoryBlocks {
  private HistoryBlocks() {}

  /** Compresses the uncompressed {@code block} to the same bytes on every node. */
  public static HistoryBlock compressReproducibly(HistoryBlock block) {
    return block.toBuilder().setLz4Content(Lz4.PURE_JAVA.compress(block.getPlainContent())).build();
  }

  /** Returns one compressed block with the entries of all {@code blocks}. */
  public static HistoryBlock compressBlocks(List<HistoryBlock> blocks) {
    if (blocks.size() == 1 && blocks.getFirst().hasPlainContent()) {
      HistoryBlock block = blocks.getFirst();
      return block.toBuilder()
          .setLz4Content(Lz4.getFastest().compress(block.getPlainContent()))
          .build();
    }
    int entryCount = 0;
    int contentBytes = 0;
    for (HistoryBlock block : blocks) {
      entryCount += block.getEntryCount();
      contentBytes += block.getContentBytes();
    }
    byte[] content = new byte[contentBytes];
    int offset = 0;
    for (HistoryBlock block : blocks) {
      if (block.hasPlainContent()) {
        block.getPlainContent().copyTo(content, offset);
      } else {
        Lz4.getFastest()
            .decompress(block.getLz4Content(), content, offset, block.getContentBytes());
      }
      offset += block.getContentBytes();
    }
    return HistoryBlock.newBuilder()
        .setEntryCount(entryCount)
        .setContentBytes(contentBytes)
        .setLz4Content(Lz4.getFastest().compress(content))
        .build();
  }

  /**
   * Returns the entries of {@code block}.
   *
   * @throws IllegalStateException if the block is corrupt, or has an unknown encoding
   */
  public static List<HistoryEntry> decodeBlock(HistoryBlock block) {
    ByteString content = getContent(block, Lz4.PURE_JAVA);
    try {
      CodedInputStream input = content.newCodedInput();
      input.enableAliasing(true);
      return HistoryBlockContent.parser().parseFrom(input).getEntriesList();
    } catch (InvalidProtocolBufferException e) {
      throw new IllegalStateException(
          "A history block of " + block.getEntryCount() + " entries is corrupt", e);
    }
  }

  /** Returns {@code block} without compression. It must come from a node's own store. */
  public static HistoryBlock decompressBlock(HistoryBlock block) {
    return block.toBuilder().setPlainContent(getContent(block, Lz4.getFastest())).build();
  }

  private static ByteString getContent(HistoryBlock block, Lz4 lz4) {
    return switch (block.getEncodingCase()) {
      case PLAIN_CONTENT -> block.getPlainContent();
      case LZ4_CONTENT -> lz4.decompress(block.getLz4Content(), block.getContentBytes());
      case ENCODING_NOT_SET ->
          throw new IllegalStateException(
              "A history block has an encoding that this release lacks");
    };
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

  /** Joins two results of {@link #expand} without decoding a block. */
  public static List<HistoryEntry> concatenatePages(
      List<HistoryEntry> first, List<HistoryEntry> second) {
    List<HistoryEntry> elements = new ArrayList<>(getElements(first));
    elements.addAll(getElements(second));
    return first instanceof ExpandedHistoryPage prefix
        ? new ExpandedHistoryPage(elements, prefix)
        : expand(elements);
  }

  private static List<HistoryEntry> getElements(List<HistoryEntry> page) {
    return page instanceof ExpandedHistoryPage expanded ? expanded.getElements() : page;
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
      if (block.hasLz4Content()) {
        sizeBytes += Math.max(block.getContentBytes() - block.getLz4Content().size(), 0);
      }
    }
    return sizeBytes;
  }

  /** Returns the size of the entries of a result of {@link #expand}, without decoding a block. */
  public static long computeExpandedSize(List<HistoryEntry> page) {
    long sizeBytes = 0;
    for (HistoryEntry element : getElements(page)) {
      sizeBytes +=
          element.hasBlock() ? element.getBlock().getContentBytes() : element.getSerializedSize();
    }
    return sizeBytes;
  }

  /** Returns the number of history positions that an element of a page stands for. */
  public static int countPositions(HistoryEntry element) {
    return element.hasBlock() ? element.getBlock().getEntryCount() : 1;
  }
}
