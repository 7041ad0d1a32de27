package dev.mailrun.sdk.internal.codec;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.IdentityHashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Queue;
import java.util.function.Predicate;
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

  /**
   * Tests up to {@code maxCount} objects breadth-first, by their fields, elements and map values.
   */
  public static boolean containsMatch(
      @Nullable Object root, int maxCount, Predicate<Object> condition) {
    List<Object> objects = new ArrayList<>(Stream.ofNullable(root).toList());
    for (int index = 0; index < objects.size(); index++) {
      Object object = objects.get(index);
      if (condition.test(object)) {
        return true;
      }
      try {
        Collection<?> references =
            isOfJdkClass(object) ? listContents(object) : listReferences(object);
        if (references != null) {
          references.stream()
              .limit(maxCount - objects.size())
              .filter(Objects::nonNull)
              .forEach(objects::add);
        }
      } catch (RuntimeException | LinkageError ignored) {
        // Another thread is changing the collection, or the type of a field is not on the class
        // path.
      }
    }
    return false;
  }

  /** Returns false for a difference, and otherwise queues what the two objects refer to. */
  @SuppressWarnings("ReferenceEquality")
  private boolean visitPair(@Nullable Object first, @Nullable Object second) {
    if (first == second) {
      return true;
    }
    if (first == null
        || second == null
        || first.getClass() != second.getClass()
        || Constants.isConstant(first)) {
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
        : listContents(object);
  }

  static boolean isOfJdkClass(Object object) {
    return object.getClass().getPackageName().startsWith("java.");
  }

  /** Returns null unless {@code value} is one of the JDK's kinds of container. */
  static @Nullable Collection<?> listContents(Object value) {
    return switch (value) {
      case Collection<?> collection -> collection;
      case Map<?, ?> map -> map.values();
      case Map.Entry<?, ?> entry -> Arrays.asList(entry.getKey(), entry.getValue());
      case Optional<?> optional -> optional.stream().toList();
      case Object[] array -> Arrays.asList(array);
      default -> null;
    };
  }
}
