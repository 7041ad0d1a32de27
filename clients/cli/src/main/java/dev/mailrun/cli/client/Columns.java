package dev.mailrun.cli.client;

import com.fasterxml.jackson.databind.JsonNode;
import dev.mailrun.cli.common.Terminal;
import java.io.PrintWriter;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import java.util.stream.Collectors;

/** A table whose rows are JSON objects. */
final class Columns {
  private final List<String> titles = new ArrayList<>();
  private final List<Function<JsonNode, String>> formatters = new ArrayList<>();

  Columns add(String title, Function<JsonNode, String> formatter) {
    titles.add(title);
    formatters.add(formatter);
    return this;
  }

  Columns addField(String title, String field) {
    return add(title, row -> formatValue(row.path(field)));
  }

  Columns addTime(String title, String field) {
    return add(title, row -> formatTime(row.path(field)));
  }

  void printRows(PrintWriter output, Iterable<JsonNode> rows) {
    var cells = new ArrayList<List<String>>(List.of(titles));
    for (JsonNode row : rows) {
      cells.add(formatters.stream().map(formatter -> formatter.apply(row)).toList());
    }
    Terminal.printTable(output, cells);
  }

  /** Prints one object with a line for each column that has a value. */
  void printRecord(PrintWriter output, JsonNode object) {
    var cells = new ArrayList<List<String>>();
    for (int index = 0; index < titles.size(); index++) {
      String value = formatters.get(index).apply(object);
      if (!value.isEmpty()) {
        cells.add(List.of(titles.get(index), value));
      }
    }
    Terminal.printTable(output, cells);
  }

  static String formatValue(JsonNode value) {
    if (value.isArray()) {
      return value.valueStream().map(JsonNode::asText).collect(Collectors.joining(","));
    }
    return value.isNull() ? "" : value.asText();
  }

  static String formatTime(JsonNode epochMillis) {
    return epochMillis.isNumber() ? Instant.ofEpochMilli(epochMillis.asLong()).toString() : "";
  }
}
