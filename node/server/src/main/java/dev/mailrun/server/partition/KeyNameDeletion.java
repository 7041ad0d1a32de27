package dev.mailrun.server.partition;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import dev.mailrun.engine.store.KeyValueReader;
import dev.mailrun.engine.store.Table;
import dev.mailrun.engine.store.WriteBatch;
import dev.mailrun.protocol.Keys;
import dev.mailrun.protocol.Slots;
import dev.mailrun.storage.StateStore;
import dev.mailrun.storage.archive.ArchiveStore;

/**
 * Deletes the rows of the {@link ChangeJournal} that name the REFERENCE item of an event that was
 * sent to a key. Only those can have anything that an erasure removes.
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
        if (new String(value, ISO_8859_1).contains(Keys.REFERENCE_PREFIX)) {
          batch.delete(Table.BACKUP_CHANGES, rows.getKey());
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
}
