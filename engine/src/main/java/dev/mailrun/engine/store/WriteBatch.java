package dev.mailrun.engine.store;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Puts and deletes that a store applies atomically and in order. The batch keeps the arrays. */
public final class WriteBatch {
  /** A put, or a delete if {@code value} is null. */
  @SuppressWarnings("ArrayRecordComponent") // Copies would double the cost of a checkpoint.
  public record Mutation(Table table, byte[] key, byte @Nullable [] value) {}

  private final List<Mutation> mutations = new ArrayList<>();
  private long sizeBytes;

  public void put(Table table, byte[] key, byte[] value) {
    mutations.add(new Mutation(table, key, value));
    sizeBytes += key.length + value.length;
  }

  public void delete(Table table, byte[] key) {
    mutations.add(new Mutation(table, key, null));
    sizeBytes += key.length;
  }

  public List<Mutation> getMutations() {
    return mutations;
  }

  public long getSizeBytes() {
    return sizeBytes;
  }
}
