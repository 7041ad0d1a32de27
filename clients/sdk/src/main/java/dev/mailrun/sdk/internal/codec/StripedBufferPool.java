package dev.mailrun.sdk.internal.codec;

import com.fasterxml.jackson.core.util.BufferRecycler;
import com.fasterxml.jackson.core.util.RecyclerPool;
import java.util.concurrent.atomic.AtomicReferenceArray;

/**
 * A bounded pool of Jackson's buffers that takes no lock. Jackson's bounded pool has one lock, on
 * which all handlers wait whenever its holder is preempted.
 */
final class StripedBufferPool implements RecyclerPool<BufferRecycler> {
  static final int SLOT_COUNT = 64;

  private static final long serialVersionUID = 1;

  private final AtomicReferenceArray<BufferRecycler> slots = new AtomicReferenceArray<>(SLOT_COUNT);

  @Override
  public BufferRecycler acquirePooled() {
    for (int offset = 0; offset < SLOT_COUNT; offset++) {
      int index = computeSlotIndex(offset);
      BufferRecycler buffers = slots.get(index);
      if (buffers != null && slots.compareAndSet(index, buffers, null)) {
        return buffers;
      }
    }
    return new BufferRecycler();
  }

  /** Drops {@code buffers} if every slot is occupied. */
  @Override
  public void releasePooled(BufferRecycler buffers) {
    for (int offset = 0; offset < SLOT_COUNT; offset++) {
      int index = computeSlotIndex(offset);
      if (slots.get(index) == null && slots.compareAndSet(index, null, buffers)) {
        return;
      }
    }
  }

  /** Threads begin their searches at different slots, so that they rarely contend for one. */
  private static int computeSlotIndex(int offset) {
    return Math.floorMod(Thread.currentThread().threadId() + offset, SLOT_COUNT);
  }
}
