package dev.mailrun.sdk;

import dev.mailrun.protocol.Keys;
import dev.mailrun.protocol.LabelTexts;
import dev.mailrun.protocol.Limits;
import java.util.List;
import java.util.Map;

/** Validates IDs and names before they are encoded. It is public for the SDK's other packages. */
public final class Names {
  private Names() {}

  /** Like {@link #requireValid}, but also accepts the ID under which a key has its dead letters. */
  static String requireValidRunId(String runId) {
    requireValid("runId", Keys.removePrefix(runId));
    return runId;
  }

  /**
   * Returns {@code value} if it is 1 to 512 bytes of UTF-8. An unpaired surrogate is rejected
   * because its encoding would be {@code ?}, which would merge distinct IDs.
   *
   * @throws IllegalArgumentException otherwise, with {@code parameterName} in the message
   */
  public static String requireValid(String parameterName, String value) {
    int byteCount = 0;
    for (int index = 0; index < value.length(); ) {
      int codePoint = value.codePointAt(index);
      if (codePoint >= Character.MIN_SURROGATE && codePoint <= Character.MAX_SURROGATE) {
        throw new IllegalArgumentException(
            parameterName + " has an unpaired surrogate at index " + index);
      }
      byteCount += codePoint < 0x80 ? 1 : codePoint < 0x800 ? 2 : codePoint < 0x10000 ? 3 : 4;
      index += Character.charCount(codePoint);
    }
    if (byteCount == 0 || byteCount > Limits.MAX_NAME_BYTES) {
      throw new IllegalArgumentException(
          "%s has %d bytes in UTF-8, expected 1 to %d"
              .formatted(parameterName, byteCount, Limits.MAX_NAME_BYTES));
    }
    return value;
  }

  /** Like {@link #requireValid}, but also rejects a colon. */
  public static String requireLabelName(String name) {
    if (requireValid("the label name", name).indexOf(LabelTexts.SEPARATOR) >= 0) {
      throw new IllegalArgumentException("the label name \"" + name + "\" contains a colon");
    }
    return name;
  }

  /** Validates a label, whose value may be empty, and returns it as name:value. */
  public static String encodeLabel(String name, String value) {
    return LabelTexts.formatLabel(
        requireLabelName(name),
        value.isEmpty() ? value : requireValid("the value of label \"" + name + "\"", value));
  }

  /** Validates and encodes the labels of a start, in the order of their names. */
  public static List<String> encodeLabels(Map<String, String> labels) {
    if (labels.isEmpty()) {
      return List.of();
    }
    requireLabelCount(labels.size());
    return labels.entrySet().stream()
        .sorted(Map.Entry.comparingByKey())
        .map(label -> encodeLabel(label.getKey(), label.getValue()))
        .toList();
  }

  static void requireLabelCount(int count) {
    if (count > Limits.MAX_LABEL_COUNT) {
      throw new IllegalArgumentException(
          "there are %d labels, expected at most %d".formatted(count, Limits.MAX_LABEL_COUNT));
    }
  }
}
