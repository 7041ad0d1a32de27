package dev.mailrun.storage;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * An immutable sorted map from bytes to bytes, where null is the empty map. An update shares all
 * but O(log n) nodes with its input, so a snapshot is a reference. It is a treap whose priorities
 * are hashes of the keys.
 */
final class MemoryTree {
  final byte[] key;
  final byte[] value;
  private final int priority;
  private final @Nullable MemoryTree left;
  private final @Nullable MemoryTree right;

  private MemoryTree(
      byte[] key,
      byte[] value,
      int priority,
      @Nullable MemoryTree left,
      @Nullable MemoryTree right) {
    this.key = key;
    this.value = value;
    this.priority = priority;
    this.left = left;
    this.right = right;
  }

  static MemoryTree put(@Nullable MemoryTree tree, byte[] key, byte[] value) {
    if (tree == null) {
      return new MemoryTree(key, value, computePriority(key), null, null);
    }
    int order = Arrays.compareUnsigned(key, tree.key);
    if (order == 0) {
      return new MemoryTree(key, value, tree.priority, tree.left, tree.right);
    }
    if (order < 0) {
      MemoryTree child = put(tree.left, key, value);
      return child.priority > tree.priority
          ? child.withChildren(child.left, tree.withChildren(child.right, tree.right))
          : tree.withChildren(child, tree.right);
    }
    MemoryTree child = put(tree.right, key, value);
    return child.priority > tree.priority
        ? child.withChildren(tree.withChildren(tree.left, child.left), child.right)
        : tree.withChildren(tree.left, child);
  }

  /** Removes the keys from {@code startKey} up to but excluding {@code endKey}. */
  static @Nullable MemoryTree removeRange(
      @Nullable MemoryTree tree, byte[] startKey, byte[] endKey) {
    if (tree == null) {
      return null;
    }
    if (Arrays.compareUnsigned(tree.key, startKey) < 0) {
      return tree.withChildren(tree.left, removeRange(tree.right, startKey, endKey));
    }
    if (Arrays.compareUnsigned(tree.key, endKey) >= 0) {
      return tree.withChildren(removeRange(tree.left, startKey, endKey), tree.right);
    }
    return merge(
        removeRange(tree.left, startKey, endKey), removeRange(tree.right, startKey, endKey));
  }

  static byte @Nullable [] findValue(@Nullable MemoryTree tree, byte[] key) {
    MemoryTree node = findCeiling(tree, key);
    return node != null && Arrays.equals(node.key, key) ? node.value : null;
  }

  /** Returns the node with the least key at or after {@code key}. */
  static @Nullable MemoryTree findCeiling(@Nullable MemoryTree tree, byte[] key) {
    MemoryTree ceiling = null;
    while (tree != null) {
      if (Arrays.compareUnsigned(tree.key, key) >= 0) {
        ceiling = tree;
        tree = tree.left;
      } else {
        tree = tree.right;
      }
    }
    return ceiling;
  }

  private static @Nullable MemoryTree merge(@Nullable MemoryTree low, @Nullable MemoryTree high) {
    if (low == null || high == null) {
      return low == null ? high : low;
    }
    return low.priority > high.priority
        ? low.withChildren(low.left, merge(low.right, high))
        : high.withChildren(merge(low, high.left), high.right);
  }

  private MemoryTree withChildren(@Nullable MemoryTree left, @Nullable MemoryTree right) {
    return new MemoryTree(key, value, priority, left, right);
  }

  private static int computePriority(byte[] key) {
    long hash = Arrays.hashCode(key) * 0x9E3779B97F4A7C15L;
    return (int) (((hash ^ (hash >>> 32)) * 0x9E3779B97F4A7C15L) >>> 32);
  }
}
