package dev.mailrun.storage.archive;

import static java.util.Objects.requireNonNull;

import dev.mailrun.storage.MemoryTree;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** Reads the rows that are in no file yet. */
final class StagedRows implements RowSource {
  private final @Nullable MemoryTree tree;
  private @Nullable MemoryTree node;

  StagedRows(@Nullable MemoryTree tree) {
    this.tree = tree;
  }

  @Override
  public void seek(byte[] storedKey) {
    node = MemoryTree.findCeiling(tree, storedKey);
  }

  @Override
  public void next() {
    byte[] key = requireNonNull(node).key;
    seek(Arrays.copyOf(key, key.length + 1));
  }

  @Override
  public byte @Nullable [] getKey() {
    return node == null ? null : node.key;
  }

  @Override
  public byte[] getValue() {
    return requireNonNull(node).value;
  }

  @Override
  public boolean mayContain(int slot, long hash) {
    return true;
  }
}
