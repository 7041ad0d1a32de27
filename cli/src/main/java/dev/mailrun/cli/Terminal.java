package dev.mailrun.cli;

import java.io.PrintWriter;
import java.util.List;

/** Text output in which users' text cannot move the cursor, forge a line or reorder characters. */
public final class Terminal {
  private static final int COLUMN_GAP = 2;

  private Terminal() {}

  /** Replaces control characters, line separators and bidirectional controls by escapes. */
  public static String escape(String text) {
    var escaped = new StringBuilder(text.length());
    for (int index = 0; index < text.length(); index++) {
      char character = text.charAt(index);
      if (Character.isISOControl(character)
          || (character >= 0x2028 && character <= 0x202e)
          || (character >= 0x2066 && character <= 0x2069)) {
        escaped.append("\\u%04x".formatted((int) character));
      } else {
        escaped.append(character);
      }
    }
    return escaped.toString();
  }

  /** Prints rows of equal length in aligned columns, with every cell escaped. */
  public static void printTable(PrintWriter output, List<List<String>> rows) {
    if (rows.isEmpty()) {
      return;
    }
    int[] widths = new int[rows.getFirst().size()];
    for (List<String> row : rows) {
      for (int column = 0; column < widths.length; column++) {
        widths[column] = Math.max(widths[column], escape(row.get(column)).length());
      }
    }
    for (List<String> row : rows) {
      var line = new StringBuilder();
      for (int column = 0; column < widths.length; column++) {
        String cell = escape(row.get(column));
        line.append(cell).repeat(' ', widths[column] - cell.length() + COLUMN_GAP);
      }
      output.println(line.toString().stripTrailing());
    }
  }
}
