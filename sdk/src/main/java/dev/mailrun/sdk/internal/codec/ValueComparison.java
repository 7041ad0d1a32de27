package dev.mailrun.sdk.internal.codec;

import com.fasterxml.jackson.annotation.JsonIgnore;
import com.fasterxml.jackson.databind.JsonNode;
import java.lang.reflect.Array;
import java.lang.reflect.Field;
import java.lang.reflect.Proxy;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Iterator;
import java.util.LinkedList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;

/**
 * Compares a value with a copy of it. Values that are not {@code equals} are compared by their
 * elements or fields, because arrays and many classes compare by identity.
 */
public final class ValueComparison {
  private record IdentityPair(Object expected, Object actual) {
    @Override
    @SuppressWarnings("ReferenceEquality")
    public boolean equals(Object other) {
      return other instanceof IdentityPair pair
          && expected == pair.expected
          && actual == pair.actual;
    }

    @Override
    public int hashCode() {
      return System.identityHashCode(expected);
    }
  }

  /** The objects whose comparison is in progress, so that a back reference ends the recursion. */
  private final List<IdentityPair> ancestors = new ArrayList<>();

  private final boolean skipsOpaqueObjects;

  private ValueComparison(boolean skipsOpaqueObjects) {
    this.skipsOpaqueObjects = skipsOpaqueObjects;
  }

  /** Describes the first difference by its path and classes, or returns null if there is none. */
  public static @Nullable String findDifference(
      @Nullable Object expected, @Nullable Object actual) {
    return new ValueComparison(false).describeDifference(expected, actual);
  }

  /**
   * Does the same for the variables of two executions of a handler. It skips the SDK's own objects,
   * and those of the JDK that are not values, such as locks and exceptions.
   */
  public static @Nullable String findStateDifference(Object expected, Object actual) {
    return new ValueComparison(true).describeDifference(expected, actual);
  }

  private @Nullable String describeDifference(@Nullable Object expected, @Nullable Object actual) {
    String difference = compare(expected, actual);
    return difference == null ? null : "value" + difference;
  }

  private @Nullable String compare(@Nullable Object expected, @Nullable Object actual) {
    if (Objects.deepEquals(expected, actual)) {
      return null;
    }
    if (expected instanceof Optional<?> left && actual instanceof Optional<?> right) {
      return compare(left.orElse(null), right.orElse(null));
    }
    if (expected instanceof AtomicReference<?> left && actual instanceof AtomicReference<?> right) {
      return compare(left.get(), right.get());
    }
    if (expected instanceof Map<?, ?> left && actual instanceof Map<?, ?> right) {
      return compareMaps(left, right);
    }
    if (expected instanceof Map.Entry<?, ?> left && actual instanceof Map.Entry<?, ?> right) {
      String difference = compare(left.getKey(), right.getKey());
      return difference != null ? difference : compare(left.getValue(), right.getValue());
    }
    if (expected instanceof Set<?> left && actual instanceof Set<?> right) {
      return compareUnordered(left, right);
    }
    if (expected instanceof Collection<?> left && actual instanceof Collection<?> right) {
      return compareOrdered(left, right);
    }
    if (expected instanceof JsonNode && actual instanceof JsonNode) {
      return compareText(expected, actual);
    }
    if (expected == null || actual == null || expected.getClass() != actual.getClass()) {
      return " changes from " + describeClass(expected) + " to " + describeClass(actual);
    }
    if (expected.getClass().isArray()) {
      return compareOrdered(listElements(expected), listElements(actual));
    }
    if (skipsOpaqueObjects && isOpaque(expected)) {
      return null;
    }
    return InstanceFields.isAccessible(expected.getClass())
        ? compareFields(expected, actual)
        : compareText(expected, actual);
  }

  private @Nullable String compareMaps(Map<?, ?> expected, Map<?, ?> actual) {
    if (!expected.keySet().equals(actual.keySet())) {
      return compareUnordered(expected.entrySet(), actual.entrySet());
    }
    for (Map.Entry<?, ?> entry : expected.entrySet()) {
      String difference = compare(entry.getValue(), actual.get(entry.getKey()));
      if (difference != null) {
        return "[" + entry.getKey() + "]" + difference;
      }
    }
    return null;
  }

  private @Nullable String compareOrdered(Collection<?> expected, Collection<?> actual) {
    if (expected.size() != actual.size()) {
      return " changes its size from " + expected.size() + " to " + actual.size();
    }
    Iterator<?> actualElements = actual.iterator();
    int index = 0;
    for (Object element : expected) {
      String difference = compare(element, actualElements.next());
      if (difference != null) {
        return "[" + index + "]" + difference;
      }
      index++;
    }
    return null;
  }

  @SuppressWarnings("JdkObsolete") // Matches are removed through an iterator, mostly at the head.
  private @Nullable String compareUnordered(Set<?> expected, Set<?> actual) {
    List<?> unmatched = new LinkedList<>(actual);
    return expected.stream().allMatch(element -> removeMatch(element, unmatched))
            && unmatched.isEmpty()
        ? null
        : " changes its elements";
  }

  private boolean removeMatch(@Nullable Object expected, List<?> candidates) {
    for (Iterator<?> iterator = candidates.iterator(); iterator.hasNext(); ) {
      if (compare(expected, iterator.next()) == null) {
        iterator.remove();
        return true;
      }
    }
    return false;
  }

  private @Nullable String compareFields(Object expected, Object actual) {
    var pair = new IdentityPair(expected, actual);
    if (ancestors.contains(pair)) {
      return null;
    }
    ancestors.add(pair);
    try {
      for (Field field : InstanceFields.list(expected.getClass())) {
        if (!field.isAnnotationPresent(JsonIgnore.class)) {
          String difference = compare(field.get(expected), field.get(actual));
          if (difference != null) {
            return "." + field.getName() + difference;
          }
        }
      }
      return null;
    } catch (IllegalAccessException e) {
      throw new IllegalStateException(e);
    } finally {
      ancestors.removeLast();
    }
  }

  private static @Nullable String compareText(Object expected, Object actual) {
    boolean isComparableAsText =
        expected instanceof JsonNode || !InstanceFields.hasValueEquality(expected.getClass());
    return isComparableAsText && expected.toString().equals(actual.toString())
        ? null
        : " changes to another " + describeClass(actual);
  }

  private static boolean isOpaque(Object object) {
    Class<?> type = object.getClass();
    boolean isComparable =
        InstanceFields.isAccessible(type)
            || InstanceFields.hasValueEquality(type)
            || object instanceof Number
            || object instanceof CharSequence
            || object instanceof AtomicBoolean;
    return !isComparable
        || Proxy.isProxyClass(type)
        || type.getName().startsWith("dev.mailrun.sdk.internal.");
  }

  private static List<Object> listElements(Object array) {
    List<Object> elements = new ArrayList<>();
    for (int index = 0; index < Array.getLength(array); index++) {
      elements.add(Array.get(array, index));
    }
    return elements;
  }

  private static String describeClass(@Nullable Object value) {
    return value == null ? "null" : value.getClass().getTypeName();
  }
}
