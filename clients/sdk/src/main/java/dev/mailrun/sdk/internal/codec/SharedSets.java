package dev.mailrun.sdk.internal.codec;

import com.fasterxml.jackson.databind.JavaType;
import java.util.Arrays;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Notes whether the application has itself decoded a set that 0.2.0 iterates in another order. Such
 * a set may be in a static field or a cache, where the replay of a run of 0.2.0 would read it.
 */
public final class SharedSets {
  private static final int MAX_INSPECTED_OBJECT_COUNT = 100_000;

  private static volatile boolean hasSetType;
  private static volatile @Nullable JavaType reorderedType;

  private SharedSets() {}

  /** Returns the type of the first value of this process with such a set, or null. */
  public static @Nullable JavaType findReorderedType() {
    return reorderedType;
  }

  static void clearReorderedType() {
    reorderedType = null;
  }

  /** Is called before any mapper decodes a set. Until then no value is inspected. */
  static void noteSetType() {
    hasSetType = true;
  }

  /** Is called with each root value that has the current rules. */
  static void inspectValue(JavaType type, @Nullable Object value) {
    if (hasSetType
        && reorderedType == null
        && ThreadRules.findFixedRules() == null
        && ObjectGraphs.containsMatch(value, MAX_INSPECTED_OBJECT_COUNT, SharedSets::isReordered)) {
      reorderedType = type;
    }
  }

  private static boolean isReordered(Object object) {
    if (!(object instanceof LinkedHashSet<?> set)) {
      return false;
    }
    // Jackson adds the elements one by one, which determines the capacity.
    Set<Object> hashed = new HashSet<>();
    hashed.addAll(set);
    return !Arrays.equals(hashed.toArray(), set.toArray());
  }
}
