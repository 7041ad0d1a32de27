package dev.mailrun.engine.store;

import static java.util.Objects.requireNonNull;

import dev.mailrun.protocol.Slots;
import java.nio.ByteBuffer;

/** Tells a store that the rows which a batch replaces or deletes must also leave its files. */
public final class ErasureMark {
  private ErasureMark() {}

  /**
   * Marks {@code batch}, which has an erasure of {@code logTime} in the partition of {@code slot}.
   */
  public static void addMark(WriteBatch batch, int slot, long logTime) {
    byte[] value = ByteBuffer.allocate(Long.BYTES).putLong(logTime).array();
    batch.put(Table.ERASURES, Slots.encodeKeyPrefix(slot), value);
  }

  /** Returns the log time of a put of ERASURES. */
  public static long decodeTime(WriteBatch.Mutation mutation) {
    return ByteBuffer.wrap(requireNonNull(mutation.value())).getLong();
  }
}
