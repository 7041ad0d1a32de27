package dev.mailrun.engine.store;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** Mutations that a store applies atomically and in order. The batch keeps the arrays. */
public final class WriteBatch {

  private static final int SORT_PREFIX_BYTES = 3;
  private static final Comparator<Mutation> KEY_ORDER =
      (first, second) -> Arrays.compareUnsigned(first.key(), second.key());

  /**
   * A put of {@code length} bytes at {@code offset} of {@code array}, or a delete if that is null.
   */
  @SuppressWarnings("ArrayRecordComponent") // Copies would double the cost of a checkpoint.
  public record Mutation(Table table, byte[] key, byte @Nullable [] array, int offset, int length) {
    public Mutation(Table table, byte[] key, byte @Nullable [] value) {
      this(table, key, value, 0, value == null ? 0 : value.length);
    }

    public boolean isDelete() {
      return array == null;
    }

    /** Returns the value, or null for a delete. It copies a value that is a part of its array. */
    public byte @Nullable [] value() {
      return array == null || length == array.length
          ? array
          : Arrays.copyOfRange(array, offset, offset + length);
    }

    public Mutation withKey(byte[] newKey) {
      return new Mutation(table, newKey, array, offset, length);
    }
  }

  private final List<Mutation> mutations = new ArrayList<>();
  private long sizeBytes;
  private boolean compressionAllowed;
  private boolean fromScan;
  private boolean fromLeader;

  public void put(Table table, byte[] key, byte[] value) {
    add(new Mutation(table, key, value));
  }

  public void delete(Table table, byte[] key) {
    add(new Mutation(table, key, null));
  }

  public void add(Mutation mutation) {
    mutations.add(mutation);
    sizeBytes += mutation.key().length + mutation.length();
  }

  /** States that the rows are from a {@link RowScan}, so a run's index rows may arrive later. */
  public WriteBatch markFromScan() {
    fromScan = true;
    return this;
  }

  public boolean isFromScan() {
    return fromScan;
  }

  /** States that this replica follows, so it reads the rows only if it becomes the leader. */
  public WriteBatch markFromLeader() {
    fromLeader = true;
    return this;
  }

  public boolean isFromLeader() {
    return fromLeader;
  }

  /** States that every replica can read what {@link #compressRecords} produces. */
  public void allowCompression() {
    compressionAllowed = true;
  }

  /** Applies {@link RecordCompression} to the puts of RUNS, if that is allowed. */
  public void compressRecords() {
    if (!compressionAllowed) {
      return;
    }

    replaceValues(Table.RUNS::equals, RecordCompression::compressRecord);
  }

  /** Replaces the value of each put of {@code tables} by the result of {@code convert}. */
  public void replaceValues(Predicate<Table> tables, UnaryOperator<byte[]> convert) {
    for (int index = 0; index < mutations.size(); index++) {
      Mutation mutation = mutations.get(index);
      byte[] previous = tables.test(mutation.table()) ? mutation.value() : null;
      if (previous != null) {
        byte[] value = convert.apply(previous);
        mutations.set(index, new Mutation(mutation.table(), mutation.key(), value));
        sizeBytes += value.length - previous.length;
      }
    }
  }

  /** Returns a batch like this one that lacks some mutations. */
  public WriteBatch copyWithout(Predicate<Mutation> isExcluded) {
    var copy = new WriteBatch();
    copy.compressionAllowed = compressionAllowed;
    copy.fromScan = fromScan;
    copy.fromLeader = fromLeader;
    for (Mutation mutation : mutations) {
      if (!isExcluded.test(mutation)) {
        copy.add(mutation);
      }
    }
    return copy;
  }

  /** Orders the mutations by table and key. Those of one key keep their order. */
  public void sort() {
    // Most keys differ in their table or slot, which a primitive sort compares without cache
    // misses.
    long[] prefixes = new long[mutations.size()];
    for (int index = 0; index < prefixes.length; index++) {
      Mutation mutation = mutations.get(index);
      long prefix = mutation.table().getFormatId();
      for (int offset = 0; offset < SORT_PREFIX_BYTES; offset++) {
        prefix =
            prefix << Byte.SIZE
                | (offset < mutation.key().length ? mutation.key()[offset] & 0xff : 0);
      }
      prefixes[index] = prefix << Integer.SIZE | index;
    }
    Arrays.sort(prefixes);
    List<Mutation> unsorted = new ArrayList<>(mutations);
    int groupStart = 0;
    for (int index = 0; index < prefixes.length; index++) {
      mutations.set(index, unsorted.get((int) prefixes[index]));
      if (index + 1 == prefixes.length
          || (prefixes[index] ^ prefixes[index + 1]) >>> Integer.SIZE != 0) {
        if (groupStart < index) {
          mutations.subList(groupStart, index + 1).sort(KEY_ORDER);
        }
        groupStart = index + 1;
      }
    }
  }

  public List<Mutation> getMutations() {
    return mutations;
  }

  public long getSizeBytes() {
    return sizeBytes;
  }
}
