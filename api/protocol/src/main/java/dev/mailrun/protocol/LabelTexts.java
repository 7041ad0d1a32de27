package dev.mailrun.protocol;

import java.util.Collections;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;

/** The form of a label in messages, records and index keys: its name, a colon, and its value. */
public final class LabelTexts {
  public static final char SEPARATOR = ':';

  private LabelTexts() {}

  /** {@code name} must have no colon. */
  public static String formatLabel(String name, String value) {
    return name + SEPARATOR + value;
  }

  public static String getName(String label) {
    return label.substring(0, label.indexOf(SEPARATOR));
  }

  public static String getValue(String label) {
    return label.substring(label.indexOf(SEPARATOR) + 1);
  }

  /** Returns the values by name, in an unmodifiable map. */
  public static SortedMap<String, String> toMap(List<String> labels) {
    if (labels.isEmpty()) {
      return Collections.emptySortedMap();
    }
    SortedMap<String, String> valuesByName = new TreeMap<>();
    labels.forEach(label -> valuesByName.put(getName(label), getValue(label)));
    return Collections.unmodifiableSortedMap(valuesByName);
  }
}
