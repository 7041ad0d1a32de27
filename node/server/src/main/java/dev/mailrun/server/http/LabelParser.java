package dev.mailrun.server.http;

import dev.mailrun.protocol.LabelTexts;
import dev.mailrun.protocol.Limits;
import java.util.List;
import java.util.Map;

/** Validates the labels of a request, and converts them to the form name:value. */
final class LabelParser {
  private LabelParser() {}

  static List<String> parseLabels(Map<String, String> valuesByName) {
    checkCount(valuesByName.size());
    return valuesByName.entrySet().stream()
        .map(label -> formatLabel(label.getKey(), label.getValue()))
        .toList();
  }

  static List<String> parseLabels(List<String> labels) {
    checkCount(labels.size());
    for (String label : labels) {
      if (label.indexOf(LabelTexts.SEPARATOR) < 0) {
        throw Problem.invalidArgument("label is \"" + label + "\"; expected name:value");
      }
    }
    return labels.stream()
        .map(label -> formatLabel(LabelTexts.getName(label), LabelTexts.getValue(label)))
        .toList();
  }

  private static String formatLabel(String name, String value) {
    if (Utf8.checkName(name, "A label name").indexOf(LabelTexts.SEPARATOR) >= 0) {
      throw Problem.invalidArgument("The label name \"" + name + "\" contains a colon");
    }
    return LabelTexts.formatLabel(
        name, value.isEmpty() ? value : Utf8.checkName(value, "The value of label " + name));
  }

  private static void checkCount(int count) {
    if (count > Limits.MAX_LABEL_COUNT) {
      throw Problem.invalidArgument(
          "The request has " + count + " labels; the limit is " + Limits.MAX_LABEL_COUNT);
    }
  }
}
