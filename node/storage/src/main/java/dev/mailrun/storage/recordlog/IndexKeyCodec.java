package dev.mailrun.storage.recordlog;

import com.google.protobuf.ByteString;
import dev.mailrun.engine.store.KeyValueReader;
import dev.mailrun.engine.store.Table;
import dev.mailrun.engine.store.WriteBatch;
import dev.mailrun.storage.StoreKeys;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CopyOnWriteArrayList;
import org.jspecify.annotations.Nullable;

/**
 * Packs a row of TIMERS, RETENTION or LISTING into 64 bits, given the key of its run.
 *
 * <p>The key of such a row is the slot, a prefix, a time and the run ID. The prefix is a
 * length-prefixed workflow, after a status in LISTING. The packed form has the table, the time, and
 * the number of the prefix and the row's value in a dictionary that only grows. A row that does not
 * fit is left to the ordered store. One thread may pack while others unpack.
 */
final class IndexKeyCodec {
  /** Stands for no row. */
  static final long NONE = 0;

  private static final List<Table> TABLES = List.of(Table.TIMERS, Table.RETENTION, Table.LISTING);
  private static final int TIME_BITS = 48;
  private static final int TEMPLATE_BITS = 14;
  private static final long TIME_MASK = (1L << TIME_BITS) - 1;

  private record Template(ByteString prefix, ByteString value) {}

  private final List<Template> templates = new CopyOnWriteArrayList<>();
  private final Map<Template, Integer> templateNumbers = new HashMap<>();

  IndexKeyCodec(KeyValueReader ordered) {
    for (ByteBuffer row : ManifestRow.KEY_TEMPLATE.readAll(ordered).values()) {
      addTemplate(new Template(ByteString.copyFrom(row, row.getInt()), ByteString.copyFrom(row)));
    }
  }

  static boolean canPack(Table table) {
    return getTableCode(table) != 0;
  }

  static boolean isKeyOf(Table table, long packedKey) {
    return packedKey >>> (TIME_BITS + TEMPLATE_BITS) == getTableCode(table);
  }

  /** Returns the key in RUNS that {@code key} refers to, or null if it cannot be packed. */
  static byte @Nullable [] findRunKey(Table table, byte[] key) {
    int lengthOffset = StoreKeys.SLOT_BYTES + (table == Table.LISTING ? 1 : 0);
    if (!canPack(table) || key.length < lengthOffset + Short.BYTES) {
      return null;
    }
    ByteBuffer buffer = ByteBuffer.wrap(key);
    int runIdOffset = lengthOffset + Short.BYTES + buffer.getChar(lengthOffset) + Long.BYTES;
    if (runIdOffset > key.length || buffer.getLong(runIdOffset - Long.BYTES) >>> TIME_BITS != 0) {
      return null;
    }
    byte[] runKey = Arrays.copyOfRange(key, runIdOffset - StoreKeys.SLOT_BYTES, key.length);
    System.arraycopy(key, 0, runKey, 0, StoreKeys.SLOT_BYTES);
    return runKey;
  }

  /** Returns {@link #NONE} if the dictionary is full. Adds its new rows to {@code manifest}. */
  long packRow(Table table, byte[] key, byte[] value, byte[] runKey, WriteBatch manifest) {
    int prefixBytes = key.length - runKey.length - Long.BYTES;
    var template =
        new Template(
            ByteString.copyFrom(key, StoreKeys.SLOT_BYTES, prefixBytes),
            ByteString.copyFrom(value));
    Integer number = templateNumbers.get(template);
    if (number == null) {
      if (templates.size() == 1 << TEMPLATE_BITS) {
        return NONE;
      }
      number = addTemplate(template);
      ByteBuffer row = ByteBuffer.allocate(Integer.BYTES + prefixBytes + value.length);
      row.putInt(prefixBytes).put(key, StoreKeys.SLOT_BYTES, prefixBytes).put(value);
      ManifestRow.KEY_TEMPLATE.putRow(manifest, number, row.array());
    }
    long time = ByteBuffer.wrap(key).getLong(StoreKeys.SLOT_BYTES + prefixBytes);
    return ((long) getTableCode(table) << TEMPLATE_BITS | number) << TIME_BITS | time;
  }

  byte[] unpackKey(long packedKey, byte[] runKey) {
    ByteString prefix = getTemplate(packedKey).prefix();
    ByteBuffer key = ByteBuffer.allocate(runKey.length + prefix.size() + Long.BYTES);
    prefix.copyTo(key.put(runKey, 0, StoreKeys.SLOT_BYTES));
    key.putLong(packedKey & TIME_MASK);
    return key.put(runKey, StoreKeys.SLOT_BYTES, key.remaining()).array();
  }

  byte[] unpackValue(long packedKey) {
    return getTemplate(packedKey).value().toByteArray();
  }

  /** Adds a put of the row of {@code packedKey} to {@code batch}, unless it is {@link #NONE}. */
  void unpackRow(long packedKey, byte[] runKey, WriteBatch batch) {
    for (Table table : TABLES) {
      if (isKeyOf(table, packedKey)) {
        batch.put(table, unpackKey(packedKey, runKey), unpackValue(packedKey));
      }
    }
  }

  /** Adds puts of a record and of the index rows of its entry to {@code batch}. */
  void unpackEntry(RecordEntry entry, byte[] value, WriteBatch batch) {
    unpackRow(entry.listingKey(), entry.key(), batch);
    unpackRow(entry.dueKey(), entry.key(), batch);
    batch.put(LogKeys.decodeTable(entry.key()), LogKeys.decodeKey(entry.key()), value);
  }

  private static int getTableCode(Table table) {
    return switch (table) {
      case TIMERS -> 1;
      case RETENTION -> 2;
      case LISTING -> 3;
      default -> 0;
    };
  }

  private Template getTemplate(long packedKey) {
    return templates.get((int) (packedKey >>> TIME_BITS) & ((1 << TEMPLATE_BITS) - 1));
  }

  private int addTemplate(Template template) {
    templateNumbers.put(template, templates.size());
    templates.add(template);
    return templates.size() - 1;
  }
}
