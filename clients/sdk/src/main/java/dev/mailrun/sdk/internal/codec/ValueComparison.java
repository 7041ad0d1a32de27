package dev.mailrun.sdk.internal.codec;

import com.fasterxml.jackson.annotation.JsonIgnore;
import com.fasterxml.jackson.databind.JavaType;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.introspect.AnnotatedMember;
import com.fasterxml.jackson.databind.node.NullNode;
import com.fasterxml.jackson.databind.node.NumericNode;
import com.fasterxml.jackson.databind.type.TypeFactory;
import dev.mailrun.sdk.EncodedValue;
import dev.mailrun.sdk.PayloadCodec;
import java.io.IOException;
import java.lang.reflect.Array;
import java.lang.reflect.Field;
import java.lang.reflect.Modifier;
import java.lang.reflect.Proxy;
import java.math.BigDecimal;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Calendar;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashSet;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.LinkedList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.PriorityQueue;
import java.util.SequencedMap;
import java.util.SequencedSet;
import java.util.Set;
import java.util.SortedMap;
import java.util.SortedSet;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;

/**
 * Compares a value with a copy of it, by their elements and fields. An {@code equals} method may
 * omit fields or compare identities, so it decides only where the mapped fields are unknown.
 */
public final class ValueComparison {
  /** Object IDs let flat JSON describe a chain of references that is longer than the stack. */
  private static final int MAX_DEPTH = 128;

  private static final Map<String, Comparator<?>> JDK_ORDERS_BY_GUAVA_CLASS_NAME =
      Map.of(
          "com.google.common.collect.NaturalOrdering", Comparator.naturalOrder(),
          "com.google.common.collect.ReverseNaturalOrdering", Comparator.reverseOrder());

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

  /** The pairs that are equal, unless a comparison that is in progress finds a difference. */
  private final SequencedSet<IdentityPair> visitedPairs = new LinkedHashSet<>();

  /** The pairs at {@link #MAX_DEPTH}, which count as equal until the recursion has ended. */
  private final List<IdentityPair> deferredPairs = new ArrayList<>();

  private int depth;

  /** The {@link FormatPrecision} of the innermost field that is being compared. */
  private Duration precision = Duration.ZERO;

  /** The property of that field. */
  private @Nullable PropertyMapping enclosingProperty;

  /** The class as which a transferred value was decoded, with bounds as its type arguments. */
  private Class<?> decodedClass = Object.class;

  /** The {@linkplain ElementTypes element type} of the transferred value or the innermost field. */
  private @Nullable JavaType elementType;

  private enum Mode {
    /** The copy was decoded as the declared type of the value. */
    RECORDED,
    /**
     * The reader selects the type, so only the application's own objects must keep their class.
     * What a property's annotation omits or converts is no change.
     */
    TRANSFERRED,
    /** The copy is from another execution. */
    STATE
  }

  private final Mode mode;

  /** Null in {@link Mode#STATE}. */
  private final @Nullable PayloadCodec codec;

  private final @Nullable MappedFields mappedFields;

  private ValueComparison(Mode mode, @Nullable PayloadCodec codec) {
    this.mode = mode;
    this.codec = codec;
    this.mappedFields = codec == null ? null : VersionedCodec.findMappedFields(codec);
  }

  /**
   * Describes the first difference by its path and classes, or returns null if there is none.
   *
   * @param actual what {@code codec} has decoded from the payload of {@code expected}
   */
  public static @Nullable String findDifference(
      PayloadCodec codec, @Nullable Object expected, @Nullable Object actual) {
    return new ValueComparison(Mode.RECORDED, codec).describeDifference(expected, actual);
  }

  /**
   * Does the same for a value whose reader's type is unknown. It finds an object in {@code value}
   * that decodes as its own class, but with other fields.
   */
  public static @Nullable String findTransferDifference(
      PayloadCodec codec, @Nullable Object value) {
    if (!(codec instanceof VersionedCodec)) {
      return null;
    }
    var comparison = new ValueComparison(Mode.TRANSFERRED, codec);
    return comparison.finishComparison(comparison.compareWithOwnCopy(value));
  }

  /**
   * Does the same for the variables of two executions of a handler. It skips the SDK's own objects,
   * and those of the JDK that are not values, such as locks and exceptions.
   */
  public static @Nullable String findStateDifference(Object expected, Object actual) {
    return new ValueComparison(Mode.STATE, null).describeDifference(expected, actual);
  }

  private @Nullable String describeDifference(@Nullable Object expected, @Nullable Object actual) {
    return finishComparison(compare(expected, actual));
  }

  private @Nullable String finishComparison(@Nullable String difference) {
    String path = "value";
    while (difference == null && !deferredPairs.isEmpty()) {
      IdentityPair pair = deferredPairs.removeLast();
      path = "a nested " + describeClass(pair.expected());
      difference = compareFields(pair.expected(), pair.actual());
    }
    return difference == null ? null : path + difference;
  }

  @SuppressWarnings("ReferenceEquality")
  private @Nullable String compare(@Nullable Object expected, @Nullable Object actual) {
    if (expected == actual
        || (precision.isPositive() && FormatPrecision.isTruncation(expected, actual, precision))
        || (isEqualsConclusive(expected) && Objects.deepEquals(expected, actual))) {
      return null;
    }
    if (expected instanceof Optional<?> left && actual instanceof Optional<?> right) {
      return compare(left.orElse(null), right.orElse(null));
    }
    if (expected instanceof AtomicReference<?> left && actual instanceof AtomicReference<?> right) {
      return compare(left.get(), right.get());
    }
    if (expected instanceof Map.Entry<?, ?> left && actual instanceof Map.Entry<?, ?> right) {
      String difference = compare(left.getKey(), right.getKey());
      return difference != null ? difference : compare(left.getValue(), right.getValue());
    }
    if ((expected instanceof Map && actual instanceof Map)
        || (expected instanceof Collection && actual instanceof Collection)) {
      return compareContainers(expected, actual);
    }
    if (expected instanceof JsonNode left && actual instanceof JsonNode right) {
      return left.equals((first, second) -> hasSameJson(first, second) ? 0 : 1, right)
          ? null
          : compareText(expected, actual);
    }
    if (isJackson3Tree(expected) && isJackson3Tree(actual)) {
      return String.valueOf(expected).equals(String.valueOf(actual)) ? null : " changes its JSON";
    }
    if (mode == Mode.TRANSFERRED && isJsonNull(expected) && isJsonNull(actual)) {
      return null;
    }
    if (mode == Mode.TRANSFERRED
        && expected instanceof Calendar left
        && actual instanceof Calendar right
        && left.compareTo(right) == 0) {
      return left.getTimeZone().hasSameRules(right.getTimeZone()) ? null : " changes its time zone";
    }
    if (expected == null || actual == null || expected.getClass() != actual.getClass()) {
      // Unless a reader can declare its type, a decimal would become a double or an integer.
      boolean losesDecimal =
          expected instanceof BigDecimal
              && actual instanceof Number
              && mode == Mode.TRANSFERRED
              && !ElementTypes.isDeclaredByReader(elementType);
      return mode == Mode.TRANSFERRED && expected != null && !losesDecimal && isUntypedCopy(actual)
          ? compareWithOwnCopy(expected)
          : " changes from " + describeClass(expected) + " to " + describeClass(actual);
    }
    if (expected.getClass().isArray()) {
      return compareOrdered(listElements(expected), listElements(actual));
    }
    if ((mode == Mode.STATE && isOpaque(expected))
        || (mode == Mode.TRANSFERRED
            && mappedFields != null
            && (precision.isZero() || FormatPrecision.isSqlTime(expected.getClass()))
            && mappedFields.isSameTime(
                expected,
                actual,
                enclosingProperty == null ? null : enclosingProperty.timeZone()))) {
      return null;
    }
    String difference =
        InstanceFields.isAccessible(expected.getClass()) || expected.equals(actual)
            ? null
            : compareText(expected, actual);
    return difference != null ? difference : compareFields(expected, actual);
  }

  private static boolean isJsonNull(@Nullable Object value) {
    return value == null
        || value instanceof NullNode
        || (isJackson3Tree(value) && value.toString().equals("null"))
        || (value instanceof Optional<?> optional && optional.isEmpty());
  }

  private static boolean isJackson3Tree(@Nullable Object value) {
    return value != null && value.getClass().getPackageName().equals("tools.jackson.databind.node");
  }

  /** A double has an exponent where the decoded decimal has none. */
  private static boolean hasSameJson(JsonNode first, JsonNode second) {
    return (isFiniteNumber(first) && isFiniteNumber(second))
        ? new BigDecimal(first.asText()).compareTo(new BigDecimal(second.asText())) == 0
        : first.equals(second) || first.toString().equals(second.toString());
  }

  private static boolean isFiniteNumber(JsonNode node) {
    return node instanceof NumericNode number && !number.isNaN();
  }

  private boolean isEqualsConclusive(@Nullable Object value) {
    if (mappedFields == null || value == null || value instanceof JsonNode) {
      return true;
    }
    if (value instanceof Object[] || ObjectGraphs.listContents(value) != null) {
      return false;
    }
    MappedFields.Layout layout = mappedFields.getLayout(value.getClass());
    return layout.fields().isEmpty() || layout.hasOwnSerializer();
  }

  /** Returns whether {@code copy} can be of another class because its type is not declared. */
  private boolean isUntypedCopy(@Nullable Object copy) {
    return copy != null
        && (InstanceFields.listDeclared(copy.getClass()).isEmpty()
            || Arrays.stream(decodedClass.getTypeParameters())
                .anyMatch(
                    variable -> TypeFactory.rawClass(variable.getBounds()[0]) == copy.getClass()));
  }

  private @Nullable String compareWithOwnCopy(@Nullable Object value) {
    if (value == null
        || codec == null
        || value instanceof EncodedValue
        || value instanceof Enum
        || value instanceof JsonNode
        || isJackson3Tree(value)) {
      return null;
    }
    Collection<?> contents = ObjectGraphs.listContents(value);
    if (contents != null && !hasAddedFields(value.getClass())) {
      return contents.stream()
          .map(this::compareWithOwnCopy)
          .filter(Objects::nonNull)
          .findFirst()
          .map("[]"::concat)
          .orElse(null);
    }
    if (InstanceFields.listDeclared(value.getClass()).isEmpty()) {
      return null;
    }
    Object copy;
    try {
      copy = codec.decode(codec.encode(value, value.getClass()), value.getClass());
    } catch (IOException | RuntimeException e) {
      // A reader with this class gets the error, and one with another class may not.
      return null;
    }
    Class<?> outerClass = decodedClass;
    JavaType outerType = elementType;
    decodedClass = value.getClass();
    elementType = ElementTypes.resolveSentClass(decodedClass);
    String difference =
        copy != null && copy.getClass() == value.getClass() ? compare(value, copy) : null;
    decodedClass = outerClass;
    elementType = outerType;
    return difference;
  }

  /** A container class with an array implements its own storage, whose capacity may differ. */
  private static boolean hasAddedFields(Class<?> containerClass) {
    List<Field> fields = InstanceFields.listDeclared(containerClass);
    return !fields.isEmpty() && fields.stream().noneMatch(field -> field.getType().isArray());
  }

  private @Nullable String compareContainers(Object expected, Object actual) {
    String difference;
    if (expected instanceof Map<?, ?> left && actual instanceof Map<?, ?> right) {
      difference = compareMaps(left, right);
    } else if (expected instanceof Set<?> left && actual instanceof Set<?> right) {
      difference = compareSets(left, right, left instanceof SequencedSet);
    } else {
      difference = compareOrdered((Collection<?>) expected, (Collection<?>) actual);
    }
    if (difference != null || mode == Mode.STATE) {
      return difference;
    }
    if (mode == Mode.RECORDED && !hasSameComparator(expected, actual)) {
      return " changes its comparator";
    }
    return expected.getClass() == actual.getClass() && hasAddedFields(expected.getClass())
        ? compareFields(expected, actual)
        : null;
  }

  /**
   * A copy that is not sorted, but in the same order, can replace either direction of natural
   * order.
   */
  private static boolean hasSameComparator(Object expected, Object actual) {
    Comparator<?> expectedComparator = getComparator(expected);
    Comparator<?> actualComparator = getComparator(actual);
    return actualComparator == null
        ? expectedComparator == null
            || isComparatorOfClass(expectedComparator, Comparator.naturalOrder())
            || isComparatorOfClass(expectedComparator, Comparator.reverseOrder())
        : isComparatorOfClass(
            Objects.requireNonNullElse(expectedComparator, actualComparator), actualComparator);
  }

  /** Most comparators are lambdas, whose instances are never equal. */
  private static boolean isComparatorOfClass(Comparator<?> comparator, Comparator<?> other) {
    return comparator.getClass() == other.getClass();
  }

  /** Returns null for a container that is not sorted. */
  private static @Nullable Comparator<?> getComparator(Object container) {
    return switch (container) {
      case SortedSet<?> set -> normalizeComparator(set.comparator());
      case SortedMap<?, ?> map -> normalizeComparator(map.comparator());
      case PriorityQueue<?> queue -> normalizeComparator(queue.comparator());
      default -> null;
    };
  }

  private static Comparator<?> normalizeComparator(@Nullable Comparator<?> comparator) {
    return comparator == null
        ? Comparator.naturalOrder()
        : JDK_ORDERS_BY_GUAVA_CLASS_NAME.getOrDefault(comparator.getClass().getName(), comparator);
  }

  private @Nullable String compareMaps(Map<?, ?> expected, Map<?, ?> actual) {
    if (!new HashSet<>(expected.keySet()).equals(new HashSet<>(actual.keySet()))) {
      return mode == Mode.TRANSFERRED && actual.keySet().stream().allMatch(String.class::isInstance)
          ? compareWithOwnCopy(expected.values())
          : compareUnordered(expected.entrySet(), actual.entrySet());
    }
    for (Map.Entry<?, ?> entry : expected.entrySet()) {
      String difference = compare(entry.getValue(), actual.get(entry.getKey()));
      if (difference != null) {
        return "[" + entry.getKey() + "]" + difference;
      }
    }
    return compareSets(expected.keySet(), actual.keySet(), expected instanceof SequencedMap);
  }

  private @Nullable String compareSets(Set<?> expected, Set<?> actual, boolean isSequenced) {
    if (compareOrdered(expected, actual) == null) {
      return null;
    }
    String difference = compareUnordered(expected, actual);
    return difference == null && isSequenced && mode == Mode.RECORDED
        ? " changes its order"
        : difference;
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
    Map<Object, Object> elementsByValue = new LinkedHashMap<>();
    actual.forEach(element -> elementsByValue.put(element, element));
    List<Object> unmatchedExpected = new ArrayList<>();
    for (Object element : expected) {
      if (elementsByValue.containsKey(element)
          && compare(element, elementsByValue.get(element)) == null) {
        elementsByValue.remove(element);
      } else {
        unmatchedExpected.add(element);
      }
    }
    List<?> unmatched = new LinkedList<>(elementsByValue.values());
    return unmatchedExpected.stream().allMatch(element -> removeMatch(element, unmatched))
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
    if (depth == MAX_DEPTH) {
      deferredPairs.add(new IdentityPair(expected, actual));
      return null;
    }
    int visitedCount = visitedPairs.size();
    int deferredCount = deferredPairs.size();
    if (!visitedPairs.add(new IdentityPair(expected, actual))) {
      return null;
    }
    depth++;
    Duration outerPrecision = precision;
    PropertyMapping outerProperty = enclosingProperty;
    Class<?> outerClass = decodedClass;
    JavaType outerType = elementType;
    try {
      for (Field field : listComparedFields(expected.getClass())) {
        if ((isHashCodeCache(field, expected)
                && isHashCodeCache(field, actual)
                && expected.equals(actual))
            || isEmptyCache(field, actual)) {
          continue;
        }
        // No type variable reaches a field of a plain class.
        decodedClass = field.getGenericType() instanceof Class ? Object.class : outerClass;
        elementType = ElementTypes.resolveField(outerType, expected.getClass(), field);
        String difference = compareField(field, expected, actual);
        if (difference != null && !mayOmitField(field, outerProperty, expected, actual)) {
          // Later pairs may have assumed that this one is equal, and a set tries other matches.
          while (visitedPairs.size() > visitedCount) {
            visitedPairs.removeLast();
          }
          deferredPairs.subList(deferredCount, deferredPairs.size()).clear();
          return "." + field.getName() + difference;
        }
      }
      return null;
    } catch (IllegalAccessException e) {
      throw new IllegalStateException(e);
    } finally {
      depth--;
      precision = outerPrecision;
      enclosingProperty = outerProperty;
      decodedClass = outerClass;
      elementType = outerType;
    }
  }

  private @Nullable String compareField(Field field, Object expectedOwner, Object actualOwner)
      throws IllegalAccessException {
    Object expected = field.get(expectedOwner);
    Object actual = field.get(actualOwner);
    if (mappedFields == null) {
      return compare(expected, actual);
    }
    boolean isTransferred = mode == Mode.TRANSFERRED;
    MappedFields.Layout layout = mappedFields.getLayout(expectedOwner.getClass());
    if (isTransferred && layout.oneWayFields().contains(field)) {
      return null;
    }
    PropertyMapping property = layout.mappings().get(field);
    precision = isTransferred && property != null ? property.precision() : Duration.ZERO;
    enclosingProperty = property;
    String difference = compare(expected, actual);
    if (difference == null || property == null) {
      return difference;
    }
    try {
      if (isTransferred
          && (property.isConverted() || (property.mayBeOmitted() && actual == null))
          && mappedFields.hasSameJson(property, expectedOwner, actualOwner)) {
        return null;
      }
      if (expected == null && (isTransferred || expectedOwner.equals(actualOwner))) {
        // The copy's field holds the default that the getter returns for null.
        AnnotatedMember getter = property.accessor();
        getter.fixAccess(false);
        return compare(getter.getValue(expectedOwner), getter.getValue(actualOwner));
      }
      return difference;
    } catch (IllegalArgumentException getterFailure) {
      return difference;
    }
  }

  /**
   * Returns whether an annotation omits {@code field}. A recorded object must also equal its copy.
   */
  private boolean mayOmitField(
      Field field,
      @Nullable PropertyMapping outerProperty,
      Object expectedOwner,
      Object actualOwner) {
    PropertyMapping property =
        mappedFields == null
            ? null
            : mappedFields.getLayout(expectedOwner.getClass()).mappings().get(field);
    return property != null
        && (property.isOmitted()
            || (outerProperty != null && outerProperty.omittedNames().test(property.name())))
        && (mode == Mode.TRANSFERRED || expectedOwner.equals(actualOwner));
  }

  /** A builder or creator may leave a stored transient field for its getter to compute. */
  private static boolean isEmptyCache(Field field, Object owner) throws IllegalAccessException {
    return Modifier.isTransient(field.getModifiers()) && field.get(owner) == null;
  }

  private List<Field> listComparedFields(Class<?> type) {
    return mappedFields != null
        ? mappedFields.getLayout(type).fields()
        : InstanceFields.list(type).stream()
            .filter(field -> !field.isAnnotationPresent(JsonIgnore.class))
            .toList();
  }

  /** Calls {@code hashCode} before it reads {@code field}, because that fills a lazy cache. */
  private static boolean isHashCodeCache(Field field, Object owner) throws IllegalAccessException {
    return field.getType() == int.class
        && field.getName().toLowerCase(Locale.ROOT).contains("hash")
        && owner.hashCode() == field.getInt(owner);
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
