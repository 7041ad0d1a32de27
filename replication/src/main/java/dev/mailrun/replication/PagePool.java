package dev.mailrun.replication;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A bounded amount of memory outside the heap, for bytes that live for seconds. On the heap they
 * would be promoted, and cause full collections. It is allocated on first use and then reused.
 */
final class PagePool {
  private static final int PAGE_BYTES = 4 << 10;
  private static final int SLAB_BYTES = 16 * PAGE_BYTES;

  /** Bytes in the pool, which are valid until {@link #release}. */
  record Block(List<ByteBuffer> pages, int sizeBytes) {
    ByteString copyToHeap() {
      byte[] bytes = new byte[sizeBytes];
      for (int offset = 0; offset < sizeBytes; offset += PAGE_BYTES) {
        int length = Math.min(PAGE_BYTES, sizeBytes - offset);
        pages.get(offset / PAGE_BYTES).get(0, bytes, offset, length);
      }
      return UnsafeByteOperations.unsafeWrap(bytes);
    }
  }

  private final ArrayDeque<ByteBuffer> freePages = new ArrayDeque<>();
  private final long capacityPageCount;
  private long availablePageCount;

  PagePool(long capacityBytes) {
    capacityPageCount = capacityBytes / PAGE_BYTES;
    availablePageCount = capacityPageCount;
  }

  /** Returns whether less than a sixteenth of the capacity is available. */
  boolean isNearlyFull() {
    return availablePageCount < capacityPageCount / 16;
  }

  /** Returns a copy of {@code data}, or null if it does not fit. */
  @Nullable Block store(ByteString data) {
    int pageCount = Math.ceilDiv(data.size(), PAGE_BYTES);
    if (pageCount > availablePageCount) {
      return null;
    }
    availablePageCount -= pageCount;
    List<ByteBuffer> pages = new ArrayList<>(pageCount);
    for (int offset = 0; offset < data.size(); offset += PAGE_BYTES) {
      ByteBuffer page = takePage();
      data.substring(offset, Math.min(data.size(), offset + PAGE_BYTES)).copyTo(page.clear());
      pages.add(page);
    }
    return new Block(pages, data.size());
  }

  void release(Block block) {
    availablePageCount += block.pages().size();
    freePages.addAll(block.pages());
  }

  private ByteBuffer takePage() {
    if (freePages.isEmpty()) {
      ByteBuffer slab = ByteBuffer.allocateDirect(SLAB_BYTES);
      for (int offset = 0; offset < SLAB_BYTES; offset += PAGE_BYTES) {
        freePages.add(slab.slice(offset, PAGE_BYTES));
      }
    }
    return freePages.removeLast();
  }
}
