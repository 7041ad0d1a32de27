package dev.mailrun.cli.common;

import dev.mailrun.protocol.PrintableText;
import java.io.PrintWriter;
import java.util.List;

/** Text output in which users' text cannot move the cursor, forge a line or reorder characters. */
public final class Terminal {
  private static final int COLUMN_GAP = 2;

  private Terminal() {}

  /** Prints rows of equal length in aligned columns, with every cell escaped. */
  public static void printTable(PrintWriter output, List<List<String>> rows) {
    if (rows.isEmpty()) {
      return;
    }
    int[] widths = new int[rows.getFirst().size()];
    for (List<String> row : rows) {
      for (int column = 0; column < widths.length; column++) {
        widths[column] = Math.max(widths[column], PrintableText.escape(row.get(column)).length());
      }
    }
    for (List<String> row : rows) {
      var line = new StringBuilder();
      for (int column = 0; column < widths.length; column++) {
        String cell = PrintableText.escape(row.get(column));
        line.append(cell).repeat(' ', widths[column] - cell.length() + COLUMN_GAP);
      }
      output.println(line.toString().stripTrailing());
    }
  }
}
