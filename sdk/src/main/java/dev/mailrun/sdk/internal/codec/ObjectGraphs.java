package dev.mailrun.sdk.internal.codec;

import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Collection;
import java.util.IdentityHashMap;
import java.util.Iterator;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Compares object graphs without calling the application's getters, {@code equals} or {@code
 * hashCode}, which could change an object that a handler gets.
 */
public final class ObjectGraphs {
  private record Pair(@Nullable Object first, @Nullable Object second) {}

  private final Queue<Pair> pendingPairs = new ArrayDeque<>();
  private final IdentityHashMap<Object, Object> counterparts = new IdentityHashMap<>();

  private ObjectGraphs() {}

  /**
   * Returns true only if all classes, fields and iteration orders are the same. An object that
   * cannot be inspected counts as a difference.
   */
  public static boolean areIdentical(@Nullable Object first, @Nullable Object second) {
    var graphs = new ObjectGraphs();
    for (Pair pair = new Pair(first, second); pair != null; pair = graphs.pendingPairs.poll()) {
      if (!graphs.visitPair(pair.first(), pair.second())) {
        return false;
      }
    }
    return true;
  }

  /** Returns false for a difference, and otherwise queues what the two objects refer to. */
  @SuppressWarnings("ReferenceEquality")
  private boolean visitPair(@Nullable Object first, @Nullable Object second) {
    if (first == second) {
      return true;
    }
    if (first == null || second == null || first.getClass() != second.getClass()) {
      return false;
    }
    if (counterparts.containsKey(first)) {
      return counterparts.get(first) == second;
    }
    Collection<?> firstReferences = listReferences(first);
    Collection<?> secondReferences = listReferences(second);
    if (firstReferences == null || secondReferences == null) {
      return isOfJdkClass(first) && Objects.deepEquals(first, second);
    }
    if (firstReferences.size() != secondReferences.size()) {
      return false;
    }
    counterparts.put(first, second);
    Iterator<?> iterator = secondReferences.iterator();
    firstReferences.forEach(reference -> pendingPairs.add(new Pair(reference, iterator.next())));
    return true;
  }

  /** Returns null unless reflection or iteration shows the whole state of {@code object}. */
  private static @Nullable Collection<?> listReferences(Object object) {
    if (object.getClass().isArray()) {
      return object instanceof Object[] array ? Arrays.asList(array) : null;
    }
    if (InstanceFields.isAccessible(object.getClass())) {
      return InstanceFields.listWithTransient(object.getClass())
          .map(field -> InstanceFields.getValue(field, object))
          .toList();
    }
    if (!isOfJdkClass(object)) {
      return null;
    }
    return object instanceof Map<?, ?> map
        ? Stream.concat(map.keySet().stream(), map.values().stream()).toList()
        : ValueComparison.listContents(object);
  }

  static boolean isOfJdkClass(Object object) {
    return object.getClass().getPackageName().startsWith("java.");
  }
}
