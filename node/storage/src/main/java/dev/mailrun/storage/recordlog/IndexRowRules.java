package dev.mailrun.storage.recordlog;

import dev.mailrun.engine.store.KeyValueReader;
import dev.mailrun.engine.store.Table;
import dev.mailrun.engine.store.WriteBatch;
import dev.mailrun.engine.store.WriteBatch.Mutation;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** Checks what {@code StateStore.write} requires of index rows. It reads too much for a node. */
public final class IndexRowRules {
  private record RowKey(Table table, ByteBuffer key) {}

  private IndexRowRules() {}

  /**
   * Throws {@link IllegalArgumentException} unless {@code batch} may be written to {@code store}.
   */
  public static void checkBatch(KeyValueReader store, WriteBatch batch) {
    Map<RowKey, Boolean> existenceByRow = new HashMap<>();
    List<byte[]> listedRunKeys = new ArrayList<>();
    Set<ByteBuffer> changedRunKeys = new HashSet<>();
    Set<ByteBuffer> runKeysWithDeletion = new HashSet<>();
    for (Mutation mutation : batch.getMutations()) {
      Table table = mutation.table();
      byte[] runKey = IndexKeyCodec.findRunKey(table, mutation.key());
      if (table == Table.RUNS) {
        changedRunKeys.add(ByteBuffer.wrap(mutation.key()));
      }
      if (runKey == null) {
        continue;
      }
      boolean isPut = mutation.value() != null;
      Boolean existed =
          existenceByRow.put(new RowKey(table, ByteBuffer.wrap(mutation.key())), isPut);
      if (isPut && (existed == null ? store.get(table, mutation.key()) != null : existed)) {
        throw new IllegalArgumentException("a put overwrites a row of " + table);
      }
      if (isPut && table == Table.LISTING) {
        listedRunKeys.add(runKey);
      } else if (!isPut && table != Table.TIMERS) {
        runKeysWithDeletion.add(ByteBuffer.wrap(runKey));
      }
    }
    changedRunKeys.removeAll(runKeysWithDeletion);
    for (byte[] runKey : listedRunKeys) {
      if (changedRunKeys.contains(ByteBuffer.wrap(runKey))
          && store.get(Table.RUNS, runKey) != null) {
        throw new IllegalArgumentException("a stored run gets a LISTING row, but loses no row");
      }
    }
  }
}
