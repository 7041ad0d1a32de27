package dev.mailrun.engine.store;

import static java.util.Objects.requireNonNull;

import dev.mailrun.protocol.SlotRange;
import dev.mailrun.protocol.Slots;
import java.nio.ByteBuffer;

/**
 * Deletes the {@link ArchiveRows} of {@code slots} whose time is at most the horizon of their
 * table. No later put has such a time, unless the slots are deleted first.
 *
 * @param historyHorizon that of ARCHIVED_HISTORIES and ARCHIVED_CHANGES
 * @param runHorizon that of the other tables
 */
public record ArchiveExpiry(SlotRange slots, long runHorizon, long historyHorizon) {
  /** Decodes a put of ARCHIVE_EXPIRY. */
  public static ArchiveExpiry decode(WriteBatch.Mutation mutation) {
    int firstSlot = ByteBuffer.wrap(mutation.key()).getChar();
    ByteBuffer value = ByteBuffer.wrap(requireNonNull(mutation.value()));
    return new ArchiveExpiry(
        new SlotRange(firstSlot, value.getChar()), value.getLong(), value.getLong());
  }

  public void addTo(WriteBatch batch) {
    ByteBuffer value = ByteBuffer.allocate(Character.BYTES + 2 * Long.BYTES);
    value.putChar((char) slots.endSlot()).putLong(runHorizon).putLong(historyHorizon);
    batch.put(Table.ARCHIVE_EXPIRY, Slots.encodeKeyPrefix(slots.firstSlot()), value.array());
  }

  public long getHorizon(Table table) {
    return ArchiveRows.expiresWithHistories(table) ? historyHorizon : runHorizon;
  }
}
