package dev.mailrun.server.partition;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import com.google.protobuf.ByteString;
import dev.mailrun.engine.item.RunKeys;
import dev.mailrun.engine.store.KeyValueReader;
import dev.mailrun.engine.store.Table;
import dev.mailrun.engine.store.WriteBatch;
import dev.mailrun.protocol.Keys;
import dev.mailrun.protocol.Slots;
import dev.mailrun.replication.log.Records;
import dev.mailrun.server.partition.format.ChangeRow;
import dev.mailrun.storage.StateStore;
import dev.mailrun.storage.archive.ArchiveStore;
import java.util.SortedSet;
import java.util.TreeSet;

/**
 * Removes from the {@link ChangeJournal} the storage keys of deleted REFERENCE items of events that
 * were sent to a key. Only those can have anything that an erasure removes. A backup cannot record
 * such a deletion without the storage key, so it copies that item's slot in full.
 */
public final class KeyNameDeletion implements ArchiveStore.PagedTask {
  private final StateStore store;
  private byte[] nextKey = {};

  public KeyNameDeletion(StateStore store) {
    this.store = store;
  }

  @Override
  public boolean executePage(long maxBytes) {
    var batch = new WriteBatch();
    boolean found;
    try (KeyValueReader.Cursor rows =
        store.openCursor(Table.BACKUP_CHANGES, Slots.encodeKeyPrefix(Slots.COUNT))) {
      found = rows.seek(nextKey);
      for (long readBytes = 0; found && readBytes < maxBytes; found = rows.next()) {
        byte[] value = rows.getValue();
        ChangeRow row = Records.parse(ChangeRow.parser(), ByteString.copyFrom(value));
        ChangeRow redacted = redactRow(row);
        if (redacted.getKeysCount() < row.getKeysCount()) {
          batch.put(Table.BACKUP_CHANGES, rows.getKey(), redacted.toByteArray());
        }
        readBytes += value.length;
      }
      if (found) {
        nextKey = rows.getKey();
      }
    }
    if (!batch.getMutations().isEmpty()) {
      store.write(batch);
    }
    return !found;
  }

  private ChangeRow redactRow(ChangeRow row) {
    ChangeRow.Builder redacted = row.toBuilder().clearEndSlot().clearKeys();
    SortedSet<Integer> slots = new TreeSet<>(row.getRedaction().getSlotsList());
    for (ByteString listed : row.getKeysList()) {
      byte[] key = listed.substring(1).toByteArray();
      if (listed.toString(ISO_8859_1).contains(Keys.REFERENCE_PREFIX)
          && store.get(ChangeJournal.decodeTable(listed.byteAt(0)), key) == null) {
        slots.add(RunKeys.decodeSlot(key));
      } else {
        redacted.addKeys(listed);
      }
    }
    return redacted
        .setRedaction(
            ChangeRow.Redaction.newBuilder()
                .setEndSlot(ChangeJournal.getEndSlot(row))
                .addAllSlots(slots))
        .build();
  }
}
